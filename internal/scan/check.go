package scan

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"ration/internal/schema"
)

// Domains knows the codes that each column of a scan can hold.
type Domains struct {
	Table *schema.Schema
	Days  int // in the scan's range
}

// Null returns the code of NULL, which is one more than the largest declared.
func (d Domains) Null(column int) uint32 {
	if column == DayColumn {
		return uint32(d.Days)
	}
	return d.Table.Columns[column].Null()
}

// Checked is a scan that has a meaning and is within the limits. That is enough to hold, merge and decode
// its results, and only adding rows takes an engine. It must not change, and is safe for concurrent use.
type Checked struct {
	Domains
	Scan   *Scan
	Groups int
	Reads  []bool // by column
}

// Planes returns the bits of the columns that the scan reads.
func (c *Checked) Planes() int { return (&Usage{Domains: c.Domains, Columns: c.Reads}).Planes() }

// Check checks a scan, which must not change afterwards.
func Check(s *schema.Schema, scan *Scan) (*Checked, error) {
	c := checker{Domains{s, scan.Days.Len()}, map[*Filter]int{}, make([]bool, len(s.Columns))}
	if err := c.scan(scan); err != nil {
		return nil, fmt.Errorf("compile scan: %w", err)
	}
	return &Checked{c.Domains, scan, scan.Groups(), c.reads}, nil
}

// checker refuses a Scan that has no meaning or is past a limit.
type checker struct {
	Domains
	heights map[*Filter]int // of the filters with children that were found sound
	reads   []bool          // by column
}

func (c *checker) scan(s *Scan) error {
	if c.Days == 0 || c.Days > math.MaxInt32 {
		return errors.New("the range of days is empty or too long")
	}
	if err := c.optionalFilter(s.Where); err != nil {
		return err
	}
	errCells := fmt.Errorf("the result has more than %d cells", MaxCells)
	groups, cells := 1, 0
	for i := range s.Keys {
		if err := c.key(&s.Keys[i]); err != nil {
			return err
		}
		if s.Keys[i].Groups > MaxCells/groups {
			return errCells
		}
		groups *= s.Keys[i].Groups
	}
	for i := range s.Measures {
		m := &s.Measures[i]
		if err := c.measure(m); err != nil {
			return err
		}
		if m.BinCount() > (MaxCells-cells)/groups {
			return errCells
		}
		cells += groups * m.BinCount()
	}
	return nil
}

// BinCount returns the number of cells that the measure has for each group.
func (m *Measure) BinCount() int {
	if m.Bins != nil {
		return m.Bins.Groups
	}
	return 1
}

func (c *checker) measure(m *Measure) error {
	if err := c.optionalFilter(m.Where); err != nil {
		return err
	}
	if m.Bins != nil {
		if err := c.key(m.Bins); err != nil {
			return err
		}
	}
	switch m.Kind {
	case Count, Distinct:
		if m.Bins != nil {
			return errors.New("a count has bins")
		}
		return nil
	case Sum, SumOfSquares:
		if m.Column == DayColumn {
			return errors.New("days cannot be summed")
		}
		return c.column(m.Column)
	case Histogram:
		if m.Bins == nil {
			return errors.New("a histogram has no bins")
		}
		return nil
	}
	return fmt.Errorf("unknown kind of measure %d", m.Kind)
}

func (c *checker) column(column int) error {
	if column < DayColumn || column >= len(c.Table.Columns) {
		return fmt.Errorf("the schema has no column %d", column)
	}
	if column != DayColumn {
		c.reads[column] = true
	}
	return nil
}

func (c *checker) key(k *Key) error {
	if k.Groups < 1 || k.Groups > MaxCells {
		return fmt.Errorf("a key has %d groups, and must have 1 to %d", k.Groups, MaxCells)
	}
	errGroup := fmt.Errorf("a key names a group past its %d", k.Groups)
	for _, kase := range k.Cases {
		if _, err := c.filter(kase.When, 1); err != nil {
			return err
		}
		if kase.Group >= uint32(k.Groups) {
			return errGroup
		}
	}
	if len(k.Cases) > 0 {
		return nil
	}
	for i, band := range k.Bands {
		if band.First > band.Last || i > 0 && band.First <= k.Bands[i-1].Last {
			return errors.New("a key's bands are not ascending and disjoint")
		}
		if last := band.GroupOf(band.Last); last >= uint32(k.Groups) || last < band.Group {
			return errGroup
		}
	}
	return c.column(k.Column)
}

func (c *checker) optionalFilter(f *Filter) error {
	if f == nil {
		return nil
	}
	_, err := c.filter(f, 1)
	return err
}

// filter checks a filter found at some depth, and returns its height.
func (c *checker) filter(f *Filter, depth int) (int, error) {
	height := max(1, c.heights[f])
	switch {
	case f == nil:
		return 0, errors.New("a filter is missing")
	case depth+height-1 > MaxFilterDepth:
		return 0, fmt.Errorf("filters are nested more than %d deep", MaxFilterDepth)
	case height > 1, f.Op == OpTrue, f.Op == OpFalse:
		return height, nil
	case f.Op == OpIn:
		return height, c.spans(f)
	case f.Op == OpAtMost:
		return height, c.terms(f.Terms)
	case f.Op > OpAtMost:
		return 0, fmt.Errorf("unknown filter operation %d", f.Op)
	case f.Op == OpNot && len(f.Children) != 1:
		return 0, errors.New("a negation needs exactly one filter")
	}
	for _, child := range f.Children {
		below, err := c.filter(child, depth+1)
		if err != nil {
			return 0, err
		}
		height = max(height, below+1)
	}
	c.heights[f] = height
	return height, nil
}

func (c *checker) spans(f *Filter) error {
	for i, span := range f.Spans {
		if span.First > span.Last || i > 0 && span.First <= f.Spans[i-1].Last {
			return errors.New("a filter's spans are not ascending and disjoint")
		}
	}
	return c.column(f.Column)
}

func (c *checker) terms(terms []Term) error {
	room := uint64(1) << 62
	for _, term := range terms {
		if err := c.column(term.Column); err != nil {
			return err
		}
		high, largest := bits.Mul64(Magnitude(term.Factor), uint64(c.Null(term.Column)))
		if high != 0 || largest >= room {
			return errors.New("a comparison's terms can overflow")
		}
		room -= largest
	}
	return nil
}

// Magnitude returns a number's absolute value, even for the least.
func Magnitude(factor int64) uint64 {
	if factor < 0 {
		return -uint64(factor)
	}
	return uint64(factor)
}
