package planes

import (
	"math/rand/v2"
)

// A scan works in tiles and chunks, so the 8,193rd row of a scan would cost as
// much as thousands of others, and an analyst could time whether it exists. Each
// such step is therefore rounded at random. The mean work then rises evenly with
// the rows, and one row moves the chance of a step by at most one over its size.

// enterDays places the window over its days, which come after so many others of a period, and
// returns how many tiles to run. The window starts a random number of rows early. Its length
// follows from that number and from its own days' rows, and never from where earlier days end.
// Further tiles read on into later days or into the planes' tail, so they cost what a real tile's planes do.
func (w *worker) enterDays(earlierDays int) (tiles int) {
	first, end, lead := int(w.dayStarts[0]), int(w.dayStarts[w.days]), w.dither(chunkRows)
	start := max(0, first-lead) / chunkRows * chunkRows
	w.start, w.first, w.end = uint32(start), first-start, end-start
	w.length = end - first + lead + min(1, earlierDays)*(chunkRows-1)
	return (w.length+w.dither(tileRows))/tileRows + 1
}

// enterTile sets the tile's rows and chunks.
func (w *worker) enterTile() {
	before := w.tile * tileRows
	w.rows = min(max(0, w.length-before), tileRows)
	w.chunks = min(tileChunks, 1+w.rows/chunkRows)
	switch first, end := max(0, w.first-before), w.end-before; {
	case first == 0 && end >= tileRows:
		w.present = w.operands[operandHigh]
	case end < 0:
		w.present = w.operands[operandLow]
	default:
		w.present, end = w.lastTile, min(end, tileRows)
		clear(w.lastTile[copy(w.lastTile[:end/64], constants[operandHigh][:]):])
		w.lastTile[end/64%tileWords] |= 1<<(end%64) - 1
		clear(w.lastTile[:first/64])
		w.lastTile[first/64] &^= 1<<(first%64) - 1
	}
}

// dithered returns from one to two times a capacity.
func dithered(capacity int) int { return capacity + rand.IntN(capacity+1) }

// resized returns a slice of some length, in the same memory if that will do.
func resized[T any](scratch []T, length int) []T {
	if cap(scratch) < length {
		return make([]T, length, dithered(length))
	}
	return scratch[:length]
}

// isZero returns 1 or 0, without a branch.
func isZero(word uint64) uint64 { return (word - 1) &^ word >> 63 }

// resident makes a slice whose pages are all in memory. A fresh page costs a
// microsecond, which would otherwise be paid only if some row led to it.
func resident[T any](length int) []T {
	values := make([]T, length)
	clear(values)
	return values
}

// warmer keeps a table in the cache. Planes stream through the cache, and would
// push out the parts of the table that few rows reach, making those rows slow.
type warmer struct {
	next int
	sum  uint64 // of what was read, so that the compiler keeps the reads
}

// keepWarm reads the next quarter of the table. It is called for each tile.
func (w *warmer) keepWarm(table []uint64) { w.keepPartWarm(table, 4) }

// keepPartWarm reads the next of so many parts.
func (w *warmer) keepPartWarm(table []uint64, parts int) {
	const lineWords = chunkBytes / 8
	next, sum := w.next, w.sum
	for range ceilingDivide(len(table), parts*lineWords) {
		if next >= len(table) {
			next = 0
		}
		next, sum = next+lineWords, sum+table[next]
	}
	w.next, w.sum = next, sum
}
