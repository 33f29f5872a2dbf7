package planes

import "ration/internal/scan"

// A list of codes takes a few gates for each span. A page is 256 consecutive codes,
// and one with several spans is quicker to look up, in registers.

const (
	pageBits = 8
	// pageFetches is how many planes a lookup fetches as it goes.
	pageFetches = 8
	// gatesPerSpan is what a span in a page adds to a decision diagram, on average.
	gatesPerSpan = 3
)

// page has a bit for each of its codes, where byte shuffles can find it.
type page [1 << pageBits / 8]byte

func pagePlace(code uint32) (at, bit uint32) { return code>>7<<4 | code&15, code >> 4 & 7 }

// newPage holds the codes from first to last that are in spans.
func newPage(spans []scan.Span, first, last uint32) *page {
	var p page
	for _, span := range spans {
		for code := uint64(max(span.First, first)); code <= uint64(min(span.Last, last)); code++ {
			at, bit := pagePlace(uint32(code) - first)
			p[at] |= 1 << bit
		}
	}
	return &p
}

// suitsPage reports whether the spans that start by last are enough for a lookup to pay.
func (c *compiler) suitsPage(column int, spans []scan.Span, last uint32) bool {
	needed := c.costs.page / max(1, gatesPerSpan*c.costs.gate)
	return column != scan.DayColumn && needed < len(spans) && spans[needed].First <= last
}

// lookUpPage sets an input to the rows of the tile that are in its page.
func (w *worker) lookUpPage(in *input) {
	planes := w.planes(w.lists[0][:0], in.column, w.tile)[:in.bit]
	for len(planes) < pageBits {
		planes = append(planes, &constants[operandLow])
	}
	w.lists[0] = planes
	w.kernels.lookUpPage((*[pageBits]*vector)(planes), in.page, w.operands[in.operand], w.takeAhead(w.perPage))
}
