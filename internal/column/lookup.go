package column

import "math/bits"

// Gates for a list of codes grow with the list and with the column's width.
// Past these sizes, looking each row's code up in a bitmap is cheaper.
const (
	leastLookupSpans = 128
	leastLookupBits  = 13
	mostLookupBits   = 24
	// Once a program's bitmaps take this much, further lists get gates.
	mostLookupBytes = 24 << 20
	// A scan of periods keeps narrow bitmaps warm. So many of them fit the core's cache.
	mostWarmLookupBits, mostWarmLookups = 17, 16
)

func (d domains) looksUp(column, spans int) bool {
	width := bits.Len32(d.null(column))
	return column != DayColumn && spans >= leastLookupSpans && leastLookupBits <= width && width <= mostLookupBits
}

// newLookup returns a bit for every number that a column's planes can spell.
func newLookup(spans []Span, null uint32) []uint64 {
	members := resident[uint64](1 << bits.Len32(null) / 64)
	for _, span := range spans {
		for code, last := span.First, min(span.Last, null); code <= last; {
			count := min(64-code%64, last-code+1)
			members[code/64] |= (1<<count - 1) << (code % 64)
			code += count
		}
	}
	return members
}

// lookUp sets the rows of the tile whose code is a member.
func (w *worker) lookUp(v *vector, column int, members []uint64) {
	planes := w.planes(w.lists[0][:0], column, w.tile)
	w.lists[0] = planes
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		w.kernels.lookUp(members, w.decodeStep(planes, w.present, first, w.lanes), v[first/64:])
	}
}
