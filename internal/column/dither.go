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
func (w *worker) tilesFor(block *Block) int {
	w.owedRows += block.rows % tileRows
	empty := w.owedRows / tileRows
	w.owedRows %= tileRows
	return block.wholeTiles + 1 + empty
}

// enterTile sets the tile's rows and chunks. Every block has just one tile that takes the long way.
func (w *worker) enterTile() {
	switch {
	case w.tile < w.block.wholeTiles:
		w.rows, w.chunks, w.present = tileRows, tileChunks, w.operands[operandHigh]
	case w.tile > w.block.wholeTiles:
		w.rows, w.chunks, w.present = 0, 1, w.operands[operandLow]
	default:
		w.rows, w.present = w.block.rows%tileRows, w.lastTile
		w.chunks = min(tileChunks, 1+(w.rows+w.dither(chunkRows))/chunkRows)
		clear(w.lastTile[copy(w.lastTile[:w.rows/64], constants[operandHigh][:]):])
		w.lastTile[w.rows/64] = 1<<(w.rows%64) - 1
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

// keepWarm reads the next quarter of a table. Planes stream through the cache,
// and would push out the slots that few rows have, making those rows slow.
func (w *worker) keepWarm(t *totals) {
	const lineWords = chunkBytes / 8
	for range ceilingDivide(len(t.words), 4*lineWords) {
		if t.warmed >= len(t.words) {
			t.warmed = 0
		}
		w.warmth += t.words[t.warmed]
		t.warmed += lineWords
	}
}
