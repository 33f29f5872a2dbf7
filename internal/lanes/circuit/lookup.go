package circuit

import (
	"math/bits"
	"sort"
)

// A Span gives the numbers from First to Last, both included, a Value.
type Span struct{ First, Last, Value uint64 }

// A Lookup is a public function of a number. Make it once for a job, and use it in any builders, at once if need be.
// A set has the Value 1 in each span, and several sets of one code are cheapest as the bits of one Lookup.
type Lookup struct {
	spans []Span
	width int
}

// NewLookup returns the function that is 0 outside some spans, which must ascend and be disjoint.
// Its results have the given width, of at most 64 bits.
func NewLookup(spans []Span, width int) *Lookup {
	for i, s := range spans {
		if s.First > s.Last || i > 0 && s.First <= spans[i-1].Last || bits.Len64(s.Value) > width {
			panic("circuit: a lookup's spans are out of order, or a value is too wide")
		}
	}
	return &Lookup{spans, width}
}

// Look applies a public function to x, which has at most 64 bits.
func (b *Builder) Look(l *Lookup, x Value) Value {
	return b.decide(l.spans, x, 0, x.Width()).Bits(0, l.width).Broadcast(x.rows)
}

// decide looks up the numbers that differ from base only in their low bits.
func (b *Builder) decide(spans []Span, x Value, base uint64, low int) Value {
	last := base | (1<<low - 1)
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].Last >= base }):]
	spans = spans[:sort.Search(len(spans), func(i int) bool { return spans[i].First > last })]
	if len(spans) == 0 {
		return Zero
	} else if spans[0].First <= base && spans[0].Last >= last {
		return Number(spans[0].Value)
	}
	low--
	return b.Choose(x.Bit(low), b.decide(spans, x, base|1<<low, low), b.decide(spans, x, base, low))
}
