package integer

import (
	"sync"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
)

// Shared keeps the tables that all circuits of one job need, so that each is made once. The expressions, filters and
// keys that it has seen must not change. The zero value is empty, and it is safe for concurrent use.
type Shared struct {
	mu     sync.Mutex
	tables map[tableName]*table
}

// A tableName has what a table was made from, and the form of its argument: base plus so many bits, within a range.
type tableName struct {
	source            any
	least, most, base int64
	width             int
}

// A table is a Map that is cut to its argument's range. An In is a Map with one value.
type table struct {
	least, most int64 // of the values
	// spans are of the argument's bits. A Value has the distance from least, and above it one set bit if there are gaps.
	spans  []circuit.Span
	gaps   bool
	lookup *circuit.Lookup // nil if comparisons are cheaper
}

// mostComparedSpans is the most spans of a set that are tested one by one.
const mostComparedSpans = 2

func (s *Shared) table(name tableName, spans func() []cohort.Span) *table {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tables == nil {
		s.tables = map[tableName]*table{}
	}
	t := s.tables[name]
	if t == nil {
		t = newTable(spans(), name)
		s.tables[name] = t
	}
	return t
}

func newTable(all []cohort.Span, name tableName) *table {
	least, most, base := max(name.least, name.base), min(name.most, name.base+1<<name.width-1), name.base
	t, next := &table{least: cohort.MaxValue, most: -cohort.MaxValue}, least
	for _, s := range all {
		first, last := max(s.First, least), min(s.Last, most)
		if first > last || s.Value == cohort.Null {
			continue
		}
		if end := len(t.spans) - 1; end >= 0 && first == next && t.spans[end].Value == uint64(s.Value) {
			t.spans[end].Last = uint64(last - base)
			next = last + 1
			continue
		}
		t.spans = append(t.spans, circuit.Span{First: uint64(first - base), Last: uint64(last - base), Value: uint64(s.Value)})
		t.least, t.most, t.gaps, next = min(t.least, s.Value), max(t.most, s.Value), t.gaps || first > next, last+1
	}
	if len(t.spans) == 0 {
		return t
	}
	// No slot that matters is outside the range, and a span that reaches an end of the bits needs no test there.
	if t.spans[0].First == uint64(least-base) {
		t.spans[0].First = 0
	}
	if t.gaps = t.gaps || next <= most; next > most {
		t.spans[len(t.spans)-1].Last = 1<<name.width - 1
	}
	width, found := Width(t.least, t.most), uint64(0)
	compared := width == 0 && len(t.spans) <= mostComparedSpans
	if t.gaps {
		width, found = width+1, 1<<width
	}
	for i := range t.spans {
		t.spans[i].Value = t.spans[i].Value - uint64(t.least) | found
	}
	if !compared {
		t.lookup = circuit.NewLookup(t.spans, width)
	}
	return t
}

// look computes a Map. Its source names the spans, which are asked for only once in a job for each range of x.
func (c *Calculator) look(source any, x sum, spans func() []cohort.Span) Int {
	var argument circuit.Value
	base := x.least
	if x = c.shifted(x); x.isShifted() && x.terms[0].bits.Width() <= Width(x.least, x.most)+1 {
		argument, base = x.terms[0].bits, x.constant
	} else {
		argument = c.settle(x).Bits
	}
	t := c.shared.table(tableName{source, x.least, x.most, base, argument.Width()}, spans)
	if len(t.spans) == 0 {
		return Constant(cohort.Null)
	}
	result, found := Int{Bits: circuit.Zero, Null: x.null, Least: t.least, Most: t.most}, circuit.No
	if t.lookup == nil {
		for _, s := range t.spans {
			found = c.either(found, c.b.Within(argument, s.First, s.Last))
		}
	} else {
		looked, width := c.b.Look(t.lookup, argument), Width(t.least, t.most)
		result.Bits, found = looked.Bits(0, width), looked.Bit(width)
	}
	if t.gaps {
		return c.OnlyIf(found, result)
	}
	return result
}

// inSet is whether x lies in some spans, whose Values must all be 0. It may be anything where x is NULL.
func (c *Calculator) inSet(source any, x sum, spans func() []cohort.Span) circuit.Value {
	x.null = circuit.No
	return c.look(source, x, spans).Null.Not()
}
