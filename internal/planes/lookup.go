package planes

import (
	"math/bits"

	"ration/internal/scan"
)

// Once a program's bitmaps take mostLookupBytes, further lists get gates.
const mostLookupBytes = 24 << 20

// newLookup returns a bit for every number that a column's planes can spell.
func newLookup(spans []scan.Span, null uint32) []uint64 {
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

// lookUp sets the rows of the tile whose code, cut to its last bits, is a member.
func (w *worker) lookUp(v *vector, column, bits int, members []uint64) {
	planes := w.planes(w.lists[0][:0], column, w.tile)[:bits]
	w.lists[0] = planes
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		w.kernels.lookUp(members, w.decodeStep(planes, w.present, first, w.lanes), v[first/64:])
	}
}
