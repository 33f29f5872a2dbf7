package circuit

import (
	"math/bits"
	"slices"
	"sort"
	"sync"
)

// A Span gives the numbers from First to Last, both included, a Value.
type Span struct{ First, Last, Value uint64 }

// A Lookup is a public function of a number. Make it once for a job, and use it in any builders, at once if need be.
// A set has the Value 1 in each span, and several sets of one code are cheapest as the bits of one Lookup.
type Lookup struct {
	spans []Span
	width int

	mutex    sync.Mutex
	programs map[int]*lookupProgram // by the width of the number
}

// NewLookup returns the function that is 0 outside some spans, which must ascend and be disjoint.
// Its results have the given width, of at most 64 bits.
func NewLookup(spans []Span, width int) *Lookup {
	for i, s := range spans {
		if s.First > s.Last || i > 0 && s.First <= spans[i-1].Last || bits.Len64(s.Value) > width {
			panic("circuit: a lookup's spans are out of order, or a value is too wide")
		}
	}
	return &Lookup{spans: spans, width: width, programs: map[int]*lookupProgram{}}
}

// A function with at most fewSpans spans, or of at most fewBits bits, is cheapest as plain gates.
const (
	fewSpans = 12
	fewBits  = 6
)

// Look applies a public function to x, which has at most 64 bits.
func (b *Builder) Look(l *Lookup, x Value) Value {
	x = x.Trimmed()
	if _, constant := x.Constant(); constant || len(l.spans) <= fewSpans || x.Width() <= fewBits {
		return b.decide(l.spans, x, 0, x.Width()).Bits(0, l.width).Broadcast(x.rows)
	}
	program := l.program(x.Width())
	ref := slices.Index(b.lookups, program)
	if ref < 0 {
		ref, b.lookups = len(b.lookups), append(b.lookups, program)
	}
	rows := 1
	if slices.ContainsFunc(x.wires, func(w wire) bool { return w.step != 0 }) {
		rows = x.rows
	}
	all := b.shared(node{op: opLookup, rows: rows, ref: int32(ref)}, x.wires...)
	return makeValue(rows, l.width, func(bit int) wire {
		if index, used := slices.BinarySearch(program.results, bit); used {
			return b.shared(node{op: opLooked, rows: rows, index: int32(index)}, all)
		}
		return zero
	}).Broadcast(x.rows)
}

func (l *Lookup) program(width int) *lookupProgram {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.programs[width] == nil {
		l.programs[width] = planLookup(l.spans, width, l.width)
	}
	return l.programs[width]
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
