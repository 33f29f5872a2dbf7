package integer

import (
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/scan"
)

// A Code is a column as a scan sees it. A number from 0 to Size−1 is a declared code, and NULL is the code Size.
// Any other number is in no span and no group.
type Code struct {
	number Int
	size   int64
	stored bool // whether −1 stands for NULL, so that number is just a stored column's bits
}

// Coded returns the Code of a number. That of a day is the day less the scan's first, with the number of days as its size.
func Coded(x Int, size int64) Code { return Code{number: x, size: size} }

// Stored returns the Code of a stored column's value numbers, which are 0 for NULL and otherwise the code plus 1.
// None passes most. That is over the size if codes were declared after the program's revision of the schema.
func Stored(numbers circuit.Value, size, most int64) Code {
	return Code{number: FromBits(numbers, -1, most-1), size: size, stored: true}
}

// Read returns what a cohort.Read yields for a stored column: its code, or NULL, or Size for a code that was declared later.
func (c *Calculator) Read(code Code) Int {
	x := c.Clamp(c.narrowed(code.number, 0, max(0, code.number.Most)), 0, code.size)
	if x.Null = c.isNull(code); code.stored && x.origin != nil {
		marked := *x.origin
		marked.null, x.origin = x.Null, &marked
	}
	return x
}

func (c *Calculator) isNull(code Code) circuit.Value {
	if code.stored {
		return c.Within(code.number, -1, -1)
	}
	return code.number.Null
}

// declared is a declared code, and otherwise NULL.
func (c *Calculator) declared(code Code) sum {
	s := sumOf(c.OnlyIf(c.Within(code.number, 0, code.size-1), code.number))
	return s.narrowed(cohort.Range{Most: max(0, code.size-1)})
}

// Declared is a declared code, and otherwise NULL. It is what a sum adds.
func (c *Calculator) Declared(code Code) Int { return c.settle(c.declared(code)) }

// Filter is whether a row passes a checked filter, as one bit. Nil passes every row.
// A stored code that was declared after the program's revision passes neither a test of its column nor that test's negation.
func (c *Calculator) Filter(f *scan.Filter, column func(position int) Code) circuit.Value {
	return (&filtering{Calculator: c, column: column}).filter(f, false)
}

type filtering struct {
	*Calculator
	column func(position int) Code
	done   map[placedFilter]circuit.Value // of the filters with children, since parents may share them
}

// A placedFilter is a filter, and whether an odd number of negations lie above it.
type placedFilter struct {
	*scan.Filter
	negated bool
}

func (c *filtering) filter(f *scan.Filter, negated bool) circuit.Value {
	switch {
	case f == nil:
		return circuit.Yes
	case f.Op == scan.OpIn:
		return c.orLater(c.in(f, c.column(f.Column)), f.Column, negated)
	case f.Op == scan.OpAtMost:
		passes := c.atMost(f)
		for _, t := range f.Terms {
			passes = c.orLater(passes, t.Column, negated)
		}
		return passes
	case f.Op == scan.OpNot:
		return c.filter(f.Children[0], !negated).Not()
	case f.Op == scan.OpTrue || f.Op == scan.OpFalse || len(f.Children) == 0:
		return bitOf(f.Op == scan.OpTrue || f.Op == scan.OpAnd)
	}
	placed := placedFilter{f, negated}
	if passes, found := c.done[placed]; found {
		return passes
	} else if c.done == nil {
		c.done = map[placedFilter]circuit.Value{}
	}
	children, join := make([]circuit.Value, len(f.Children)), c.b.Or
	for i, child := range f.Children {
		children[i] = c.filter(child, negated)
	}
	if f.Op == scan.OpAnd {
		join = c.b.And
	}
	c.done[placed] = join(children[0], children[1:]...)
	return c.done[placed]
}

// orLater makes a test that will be negated true for the stored codes that were declared later.
func (c *filtering) orLater(passes circuit.Value, position int, negated bool) circuit.Value {
	if !negated {
		return passes
	} else if code := c.column(position); code.stored {
		return c.either(passes, c.Within(code.number, code.size, cohort.MaxValue))
	}
	return passes
}

// codeTable names a table that was made from a filter or a key, for one kind of Code.
type codeTable struct {
	source      any
	size, width int64
	stored      bool
}

func (c *Calculator) in(f *scan.Filter, code Code) circuit.Value {
	holdsNull := scan.Holds(f.Spans, uint32(code.size))
	found := c.inSet(codeTable{source: f, size: code.size, stored: code.stored}, sumOf(code.number), func() []cohort.Span {
		spans := make([]cohort.Span, 0, len(f.Spans)+1)
		if holdsNull && code.stored {
			spans = append(spans, cohort.Span{First: -1, Last: -1})
		}
		for _, s := range f.Spans {
			spans = append(spans, cohort.Span{First: int64(s.First), Last: min(int64(s.Last), code.size-1)})
		}
		return spans
	})
	return c.b.Choose(code.number.Null, bitOf(holdsNull), found)
}

func (c *filtering) atMost(f *scan.Filter) circuit.Value {
	total := sumOf(Constant(0))
	for _, t := range f.Terms {
		total = c.add(total, c.declared(c.column(t.Column)).times(t.Factor))
	}
	return c.b.AndNot(c.within(total, total.least, min(f.Bound, total.most)), total.null)
}

// Key returns a row's group by a checked key, or NULL if it has none.
func (c *Calculator) Key(k *scan.Key, column func(position int) Code) Int {
	var tests []circuit.Value
	var arms []Int
	if len(k.Cases) > 0 {
		filters := &filtering{Calculator: c, column: column}
		for _, arm := range k.Cases {
			tests, arms = append(tests, filters.filter(arm.When, false)), append(arms, Constant(int64(arm.Group)))
		}
		return c.firstOf(tests, append(arms, Constant(cohort.Null)))
	}
	code, bands := column(k.Column), k.Bands
	if len(bands) == 0 {
		bands = []scan.Band{{Last: uint32(k.Groups) - 1, Width: 1}}
	}
	if group := (scan.Digit{Key: k, Stride: 1}).Offset(uint32(code.size)); group != scan.NoCell && !never(c.isNull(code)) {
		tests, arms = append(tests, c.isNull(code)), append(arms, Constant(int64(group)))
	}
	widths := map[uint32]bool{}
	for _, band := range bands {
		widths[stepOf(band)] = true
	}
	for _, width := range slices.Sorted(maps.Keys(widths)) {
		group := c.banded(k, bands, width, code)
		tests, arms = append(tests, group.Null.Not()), append(arms, group)
	}
	return c.firstOf(tests[:len(tests)-1], arms)
}

// mostListedSteps is the most groups of a band that are cheaper to look up than to divide for.
const mostListedSteps = 4

// stepOf returns what a band's codes are divided by, or 0 if its groups are looked up.
func stepOf(band scan.Band) uint32 {
	if band.Width == 0 || band.Width > 1 && (band.Last-band.First)/band.Width < mostListedSteps || band.First == band.Last {
		return 0
	}
	return band.Width
}

// banded returns the group of a declared code whose band has some step, and otherwise NULL.
func (c *Calculator) banded(k *scan.Key, bands []scan.Band, step uint32, code Code) Int {
	looked := c.look(codeTable{source: k, size: code.size, width: int64(step)}, sumOf(code.number), func() (spans []cohort.Span) {
		for _, band := range bands {
			first, last, group, width := int64(band.First), min(int64(band.Last), code.size-1), int64(band.Group), int64(band.Width)
			switch {
			case stepOf(band) != step:
			case step != 0: // the group is the code plus this value, divided by the step
				spans = append(spans, cohort.Span{First: first, Last: last, Value: group*width - first})
			case width == 0:
				spans = append(spans, cohort.Span{First: first, Last: last, Value: group})
			default:
				for ; first <= last; first, group = first+width, group+1 {
					spans = append(spans, cohort.Span{First: first, Last: min(first+width-1, last), Value: group})
				}
			}
		}
		return spans
	})
	if step == 0 || looked.AlwaysNull() {
		return looked
	}
	moved := c.add(sumOf(code.number), sumOf(looked)).narrowed(cohort.Range{Most: int64(k.Groups)*int64(step) - 1})
	group, _ := c.floorDivide(moved, int64(step))
	group.null = looked.Null
	return c.settle(group)
}
