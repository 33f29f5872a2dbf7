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
// A set has the Value 1 in each span. All lookups of one number in a circuit share the work of decoding it.
type Lookup struct {
	spans   []Span
	width   int
	used    uint64 // the bits that some span's value has
	setBits int    // in the values of all spans

	mutex    sync.Mutex
	programs []*lookupProgram // those whose first result is a bit of this function
}

// NewLookup returns the function that is 0 outside some spans, which must ascend and be disjoint.
// Its results have the given width, of at most 64 bits.
func NewLookup(spans []Span, width int) *Lookup {
	l := &Lookup{spans: spans, width: width}
	for i, s := range spans {
		l.used, l.setBits = l.used|s.Value, l.setBits+bits.OnesCount64(s.Value)
		if s.First > s.Last || i > 0 && s.First <= spans[i-1].Last || bits.Len64(s.Value) > width {
			panic("circuit: a lookup's spans are out of order, or a value is too wide")
		}
	}
	return l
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
	ref := slices.Index(b.lookups, l)
	if ref < 0 {
		ref, b.lookups = len(b.lookups), append(b.lookups, l)
	}
	rows := 1
	if slices.ContainsFunc(x.wires, func(w wire) bool { return w.step != 0 }) {
		rows = x.rows
	}
	before := len(b.nodes)
	all := b.shared(node{op: opLookup, rows: rows}, x.wires...)
	result := makeValue(rows, l.width, func(bit int) wire {
		if l.used>>bit&1 == 1 {
			return b.shared(node{op: opLooked, rows: rows, ref: int32(ref), index: int32(bit)}, all)
		}
		return zero
	})
	if len(b.nodes) > before {
		b.take(l.size(x.Width()))
	}
	return result.Broadcast(x.rows)
}

// size is what planning the function counts for in a record. Each set bit of a span is two thresholds, and each
// span needs vectors of its own for the bits of the number that few others share.
func (l *Lookup) size(width int) int {
	return l.setBits/2 + len(l.spans)*max(0, width-bits.Len(uint(len(l.spans))))/8
}

// A lookupBit is one bit of a function's results.
type lookupBit struct {
	lookup *Lookup
	bit    int32
}

// programFor plans a program, unless the circuit of another class has needed the same one.
func programFor(results []lookupBit, width int) *lookupProgram {
	l := results[0].lookup
	l.mutex.Lock()
	defer l.mutex.Unlock()
	at := slices.IndexFunc(l.programs, func(p *lookupProgram) bool { return p.width == width && slices.Equal(p.results, results) })
	if at < 0 {
		at, l.programs = len(l.programs), append(l.programs, planLookup(results, width))
	}
	return l.programs[at]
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
