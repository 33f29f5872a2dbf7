package column

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
)

// A scan works in tiles and chunks, so the 8,193rd row of a block would cost as
// much as thousands of others, and an analyst could time whether it exists. Each
// such step is therefore rounded at random. The mean work then rises evenly with
// the rows, and one row moves the chance of a step by at most one over its size.

// tilesFor returns how many tiles to run for a block. The one after the whole tiles
// is always run, even for an empty day. The rows in it are owed, and an empty tile is
// run for every tileRows that are owed. A worker starts by owing the sum of two
// draws, which leaves no number of tiles likely with a row and impossible without.
func (w *worker) tilesFor(block *DayBlock) int {
	w.owedRows += block.rows % tileRows
	empty := w.owedRows / tileRows
	w.owedRows %= tileRows
	return block.wholeTiles + 1 + empty
}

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
	extra := 0
	if w.block != nil && w.tile == w.block.wholeTiles { // a period's length is random already
		extra = w.dither(chunkRows)
	}
	w.chunks = min(tileChunks, 1+(w.rows+extra)/chunkRows)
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

// noPatients has the hashes and tags of entries that count for nothing.
var noPatients = sync.OnceValues(func() (hashes []byte, tags []uint32) {
	for range 2 * chunkRows {
		hashes = binary.LittleEndian.AppendUint64(hashes, rand.Uint64())
	}
	return hashes, make([]uint32, 2*chunkRows)
})

// pad adds a random number of them to a set. Allocating and sending it take steps
// at certain sizes, and the first entry is the dearest.
func (w *worker) pad(set *patientSet) {
	hashes, tags := noPatients()
	set.add(hashes, tags[:w.dither(chunkRows)+w.dither(chunkRows)])
}

// dithered returns from one to two times a capacity.
func dithered(capacity int) int { return capacity + rand.IntN(capacity+1) }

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
func (w *warmer) keepWarm(table []uint64) {
	const lineWords = chunkBytes / 8
	next, sum := w.next, w.sum
	for range ceilingDivide(len(table), 4*lineWords) {
		if next >= len(table) {
			next = 0
		}
		next, sum = next+lineWords, sum+table[next]
	}
	w.next, w.sum = next, sum
}
