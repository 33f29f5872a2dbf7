package column

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"ration/internal/day"
)

// A total holds a scan's measures over some days, with no filter, in a cell for every
// combination of codes in the columns that its filters and keys read. It answers any scan
// that has those measures and reads those columns, whatever its constants are.
//
// A cell counts the rows whose codes are at most its own in every column. A scan cuts
// each column into a few intervals, whose codes it treats alike, and needs only the cells
// at their ends: the corners. "age >= 41 AND wait < 91" reads 9 cells of 67,000. Which
// they are follows from the scan and the schema, so the time does not depend on the rows.

const (
	// A word of a cell adds up limbBits of each row's value. It cannot overflow in
	// mostTotalDays of MaxRows each, so a wider value takes several words.
	limbBits, mostTotalDays = 24, 1 << 13

	// A total takes at most 64 MiB, and two words for each row that it is expected to have.
	mostTotalWords, mostWordsPerRow = 1 << 23, 2
	// mostCornerWords keeps the work on one total's corners near 100 µs, since it cannot pause.
	mostCornerWords = 1 << 16
	// mostTotalTests bounds the filters that are evaluated for each corner.
	mostTotalTests = 64

	// Measured times, which only choose between totals and rows. For each row:
	planePicoseconds   = 11     // reading one plane
	scatterPicoseconds = 200    // the least that squares or a histogram add to that
	digitPicoseconds   = 800    // an axis or a word of a cell, while a total is built
	missPicoseconds    = 10_000 // and reaching that cell, if the total has over cachedWords
	cachedWords        = 1 << 17

	cornerTime = 2 * time.Nanosecond  // one word of a corner, or one test of it
	wordTime   = 10 * time.Nanosecond // a word of fresh memory, and its running sums
)

// Totals answers one scan from totals. It is safe for concurrent use.
type Totals struct {
	// Name is the same for the scans of a schema that the same totals answer.
	Name string
	// Words is the length of one total.
	Words int

	checked   *Checked
	axes      []axis    // the widest first, so that the cells of narrow keys lie together
	measures  []Measure // with no filter, unless it is that a column is not NULL
	cellWords int
	corners   int
	dayKeys   []digit
	dayRows   int64         // an estimate
	dayTime   time.Duration // of scanning those rows instead
}

// axis is one of a total's columns.
type axis struct {
	column, codes int
	ends          []uint32 // the last code of each interval
}

// Totals returns nil if the scan reads too many combinations of codes, counts
// patients, or tests the day. dayRows is an estimate, which must not tell of the rows.
func (c *Checked) Totals(dayRows int64) *Totals {
	t := &Totals{checked: c, corners: 1, dayKeys: c.dayKeys(), dayRows: dayRows}
	r := reads{domains: c.domains, columns: make([]bool, len(c.schema.Columns))}
	c.visitGrid(r.filter, r.key)
	for _, m := range c.scan.Measures {
		total := Measure{Kind: Count, Column: noColumn}
		switch m.Kind {
		case Distinct:
			return nil
		case Sum, SumOfSquares:
			total.Kind, total.Column = m.Kind, m.Column
		}
		if c.isDeclared(m.Where) {
			total.Where = m.Where
		}
		t.measures, t.cellWords = append(t.measures, total), t.cellWords+c.limbs(total)
	}
	if r.day || r.tests > mostTotalTests || c.days > mostTotalDays || !t.chooseAxes(r.columns) {
		return nil
	}
	t.cutAxes()
	picoseconds := max(1, t.planes()) * planePicoseconds
	for _, m := range c.scan.Measures {
		if m.Kind == SumOfSquares || m.Bins != nil {
			picoseconds += scatterPicoseconds
		}
	}
	t.dayTime = Cost{rowPicoseconds: int64(picoseconds)}.Time(dayRows)
	routing := time.Duration(t.corners*(r.tests+len(t.axes)*t.cellWords)) * cornerTime
	if t.corners*t.cellWords > mostCornerWords || routing > t.ScanTime(c.days) {
		return nil
	}
	t.Name = t.name()
	return t
}

func (t *Totals) planes() int {
	return (&reads{domains: t.checked.domains, columns: t.checked.reads}).planes()
}

// visitGrid visits the filters and keys that are evaluated on a total's cells. A filter may be nil.
func (c *Checked) visitGrid(filter func(*Filter), key func(*Key)) {
	filter(c.scan.Where)
	for i := range c.scan.Keys {
		if k := &c.scan.Keys[i]; !k.reads(DayColumn) {
			key(k)
		}
	}
	for _, m := range c.scan.Measures {
		if m.Bins != nil {
			key(m.Bins)
		}
		if !c.isDeclared(m.Where) {
			filter(m.Where)
		}
	}
}

// isDeclared reports whether a filter passes just the rows in which one column is not NULL.
func (d domains) isDeclared(f *Filter) bool {
	return f != nil && f.Op == OpIn && f.Column != DayColumn && len(f.Spans) == 1 && f.Spans[0] == Span{0, d.null(f.Column) - 1}
}

// limbs returns the words that a total's measure takes in each cell.
func (d domains) limbs(m Measure) int {
	switch m.Kind {
	case Sum:
		return ceilingDivide(bits.Len32(d.null(m.Column)), limbBits)
	case SumOfSquares:
		return ceilingDivide(2*bits.Len32(d.null(m.Column)), limbBits)
	}
	return 1
}

// chooseAxes reports whether a total of these columns is small enough for the scan's days.
func (t *Totals) chooseAxes(columns []bool) bool {
	t.Words = t.cellWords
	for column, read := range columns {
		if !read {
			continue
		}
		codes := int(t.checked.null(column)) + 1
		t.axes, t.Words = append(t.axes, axis{column: column, codes: codes}), t.Words*codes
		if codes > mostCornerWords || !t.fits(t.checked.days) {
			return false
		}
	}
	slices.SortStableFunc(t.axes, func(a, b axis) int { return cmp.Compare(b.codes, a.codes) })
	return t.Words > 0
}

func (t *Totals) fits(days int) bool {
	return int64(t.Words) <= min(mostTotalWords, int64(days)*t.dayRows*mostWordsPerRow)
}

func (t *Totals) cutAxes() {
	ends := cuts{}
	for _, a := range t.axes {
		ends[a.column] = make([]bool, a.codes)
	}
	t.checked.visitGrid(ends.filter, ends.key)
	for i := range t.axes {
		a := &t.axes[i]
		for code, ends := range ends[a.column] {
			if ends || code == a.codes-1 {
				a.ends = append(a.ends, uint32(code))
			}
		}
		t.corners *= len(a.ends)
	}
}

func (t *Totals) name() string {
	name := binary.AppendVarint(make([]byte, 0, 32), int64(len(t.axes)))
	for _, a := range t.axes {
		name = binary.AppendVarint(name, int64(a.column))
	}
	for _, m := range t.measures {
		declared := noColumn
		if m.Where != nil {
			declared = m.Where.Column
		}
		name = binary.AppendVarint(binary.AppendVarint(append(name, byte(m.Kind)), int64(m.Column)), int64(declared))
	}
	return string(name)
}

// ScanTime estimates the time that a total saves, in place of the rows of this many days.
func (t *Totals) ScanTime(days int) time.Duration { return time.Duration(days) * t.dayTime }

// BuildTime estimates the time that a total of this many days costs.
func (t *Totals) BuildTime(days int) time.Duration {
	row := Cost{rowPicoseconds: int64(len(t.axes)+t.cellWords) * digitPicoseconds}
	if t.Words > cachedWords {
		row.rowPicoseconds += missPicoseconds
	}
	return row.Time(int64(days)*t.dayRows) + time.Duration(t.Words)*wordTime
}

// Suits reports whether a total of these days is of use: the scan has them all, in
// one group, and its corners are quicker to read than the rows.
func (t *Totals) Suits(days day.Range) bool {
	scanned, reading := t.checked.scan.Days, time.Duration(t.corners*t.cellWords)*cornerTime
	if t.dayKeys != nil {
		reading *= time.Duration(2 + len(t.axes)) // each total may be routed by itself
	}
	if !scanned.Contains(days.First) || !scanned.Contains(days.Last) || !t.fits(days.Len()) || reading > t.ScanTime(days.Len()) {
		return false
	}
	group := t.groupOf(days.First)
	for d := days.First; t.dayKeys != nil && d <= days.Last; d++ {
		if t.groupOf(d) != group {
			return false
		}
	}
	return true
}

// groupOf returns what a day adds to a group's number, or noCell.
func (t *Totals) groupOf(d day.Day) int {
	return sumOffsets(t.dayKeys, uint32(d-t.checked.scan.Days.First))
}

// digits returns the scan's keys, with their strides in groups.
func (c *Checked) digits() (digits []digit) {
	stride := c.groups
	for i := range c.scan.Keys {
		stride /= c.scan.Keys[i].Groups
		digits = append(digits, digit{&c.scan.Keys[i], stride})
	}
	return digits
}

func (c *Checked) dayKeys() (digits []digit) {
	for _, d := range c.digits() {
		if d.reads(DayColumn) {
			digits = append(digits, d)
		}
	}
	return digits
}
