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

// A tableName has what a table was made from, and the range of its argument.
type tableName struct {
	source      any
	least, most int64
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
		t = newTable(spans(), name.least, name.most)
		s.tables[name] = t
	}
	return t
}

func newTable(all []cohort.Span, least, most int64) *table {
	t, next := &table{least: cohort.MaxValue, most: -cohort.MaxValue}, least
	for _, s := range all {
		first, last := max(s.First, least), min(s.Last, most)
		if first > last || s.Value == cohort.Null {
			continue
		}
		if end := len(t.spans) - 1; end >= 0 && first == next && t.spans[end].Value == uint64(s.Value) {
			t.spans[end].Last = uint64(last - least)
			next = last + 1
			continue
		}
		t.spans = append(t.spans, circuit.Span{First: uint64(first - least), Last: uint64(last - least), Value: uint64(s.Value)})
		t.least, t.most, t.gaps, next = min(t.least, s.Value), max(t.most, s.Value), t.gaps || first > next, last+1
	}
	if len(t.spans) == 0 {
		return t
	}
	if next > most { // no slot that matters is past the range, and a span to the end of the bits needs no test there
		t.spans[len(t.spans)-1].Last = 1<<Width(least, most) - 1
	} else {
		t.gaps = true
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
func (c *Calculator) look(source any, x Int, spans func() []cohort.Span) Int {
	t := c.shared.table(tableName{source, x.Least, x.Most}, spans)
	if len(t.spans) == 0 {
		return Constant(cohort.Null)
	}
	result, found := Int{Bits: circuit.Zero, Null: x.Null, Least: t.least, Most: t.most}, circuit.No
	if t.lookup == nil {
		for _, s := range t.spans {
			found = c.either(found, c.b.Within(x.Bits, s.First, s.Last))
		}
	} else {
		looked, width := c.b.Look(t.lookup, x.Bits), Width(t.least, t.most)
		result.Bits, found = looked.Bits(0, width), looked.Bit(width)
	}
	if t.gaps {
		return c.OnlyIf(found, result)
	}
	return result
}

// inSet is whether x lies in some spans, whose Values must all be 0. It may be anything where x is NULL.
func (c *Calculator) inSet(source any, x Int, spans func() []cohort.Span) circuit.Value {
	x.Null = circuit.No
	return c.look(source, x, spans).Null.Not()
}
