package planes

import (
	"cmp"
	"slices"
	"unsafe"

	"ration/internal/scan"
)

const (
	chunkBytes = 64 // a cache line, and a vector register
	chunkRows  = 8 * chunkBytes
	tileChunks = 16
	tileRows   = tileChunks * chunkRows
	tileBytes  = tileChunks * chunkBytes
	tileWords  = tileBytes / 8
)

// vector holds one bit for each row of a tile, row r at bit r%64 of word r/64.
// A plane is the vector of one bit of a column's codes.
type vector [tileWords]uint64

func ceilingDivide(a, b int) int { return (a + b - 1) / b }

// While a tile is counted, the next one's planes are fetched from memory. That takes about as
// long as the counting, so each stage of a tile fetches a part of them that suits its own time.

// storedPlane is a plane of a period that a program reads.
type storedPlane struct {
	column, bit int
	operand     operand // operandLow if the plane is only looked up
}

// fetchPlan lists a program's planes, and says which stage fetches how many. The tallies fetch the rest.
type fetchPlan struct {
	// stored is in the order of a segment, which lets the processor see where the reads are going.
	stored             []storedPlane
	perPage, inMachine int
}

func (c *compiler) planFetches(m machine, tallies []tally) fetchPlan {
	plan := fetchPlan{stored: make([]storedPlane, 0, len(c.needed))}
	machineCost := len(m.code) * c.costs.gate
	tileCost := 1 + machineCost
	for _, in := range c.needed {
		switch {
		case in.kind == inputPlane && in.column != scan.DayColumn:
			plan.stored = append(plan.stored, storedPlane{in.column, in.bit, in.operand})
		case in.kind == inputLookup || in.kind == inputPage:
			tileCost += c.costs.page
			for bit := range c.coding(in.column).planes {
				plan.stored = append(plan.stored, storedPlane{in.column, bit, operandLow})
			}
		}
	}
	slices.SortFunc(plan.stored, func(a, b storedPlane) int {
		return cmp.Or(a.column-b.column, a.bit-b.bit, int(b.operand)-int(a.operand))
	})
	plan.stored = slices.CompactFunc(plan.stored, func(a, b storedPlane) bool { return a.column == b.column && a.bit == b.bit })
	for i := range tallies {
		tileCost += tallies[i].cost
	}
	plan.perPage = min(pageFetches, ceilingDivide(len(plan.stored)*c.costs.page, tileCost))
	plan.inMachine = min(len(m.code)/2, ceilingDivide(len(plan.stored)*machineCost, tileCost))
	return plan
}

// find sets planes to those of a tile.
func (f *fetchPlan) find(planes []*vector, v *window, tile int) {
	var first unsafe.Pointer
	column, step := noColumn, 0
	for i, p := range f.stored {
		if p.column != column {
			column = p.column
			first, step = v.planeRow(column, tile)
		}
		planes[i] = (*vector)(unsafe.Add(first, p.bit*step))
	}
}

// takeAhead returns planes for the caller to fetch.
func (w *worker) takeAhead(most int) (planes []*vector) {
	most = min(most, len(w.ahead))
	planes, w.ahead = w.ahead[:most], w.ahead[most:]
	return planes
}

// takeShare is takeAhead for a step, which shares the planes evenly with the tile's later steps.
func (w *worker) takeShare(firstRow int) []*vector {
	rowsLeft := w.chunks*chunkRows - firstRow
	return w.takeAhead(min(ceilingDivide(len(w.ahead), ceilingDivide(rowsLeft, stepRows)), min(rowsLeft, stepRows)/fetchRows))
}

// whileFetching calls work for every fetchRows rows of a step, and fetches the step's share of planes in between.
func (w *worker) whileFetching(firstRow, rows int, work func(row int)) {
	ahead := w.takeShare(firstRow)
	for row := 0; row < rows; row += fetchRows {
		if len(ahead) > 0 {
			w.kernels.prefetch(ahead[:1])
			ahead = ahead[1:]
		}
		work(row)
	}
}
