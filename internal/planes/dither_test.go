package planes

import (
	"math"
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// meanWork adds up what the kernels are given for a day, over every draw of
// a tile's and a chunk's rounding, and returns the mean of each kind of work.
func meanWork(k kernels, spec *scan.Scan, stored *storedDay) (mean [4]float64) {
	const draws = 64
	k.execute = func([]instruction, []*vector, []*vector) { mean[0] += 1.0 / draws }
	k.countPairs = func(_ []quad, _ []*vector, chunks int, _ []uint64, _ []*vector) {
		mean[1] += float64(chunks) / tileChunks / draws
	}
	k.weighRows = func(_ []*vector, _ *vector, lastRows []uint32, _ []uint64, _ []*vector) {
		mean[2] += float64(len(lastRows)) / tileChunks / draws
	}
	k.decode = func(_ []*vector, _ *vector, _ int, lanes []uint32) {
		clear(lanes)
		mean[3] += float64(len(lanes)) / tileRows / draws
	}
	k.deal = func(_ *maskedPlanes, _ int, lanes []uint32) { k.decode(nil, nil, 0, lanes) }
	scanner, program := scannerOf(stepTable, spec, &k, stored)
	for draw := range draws {
		program.dither = func(limit int) int { return limit / draws * draw }
		addDays(scanner, program.NewPartial(), stored)
	}
	return mean
}

var stepTable = scantest.TableOf(-520, 111, 1000)

func TestOneMoreRowTakesNoStepOfWork(t *testing.T) {
	for _, count := range []int{0, chunkRows - 1, chunkRows, stepRows, tileRows - 1, tileRows} {
		// The last row has an outlying code.
		code := func(row, column int) uint32 { return uint32([]int{200 + row/count*300, 5, 7}[column]) }
		if count == 0 {
			code = func(int, int) uint32 { return 0 }
		}
		stored := store(stepTable, scantest.RowsOf(stepTable, count, code), scantest.RowsOf(stepTable, count+1, code))
		for _, k := range everyPlan()[:5] {
			for _, key := range []scan.Key{{Column: 0, Groups: 520}, {Column: 1, Groups: 8}} {
				spec := &scan.Scan{Keys: []scan.Key{key}, Measures: moments(2)[:2]}
				before, after := meanWork(*k, spec, stored[0]), meanWork(*k, spec, stored[1])
				for kind := range before {
					// With 64 draws, one of them may fall on the other side of the row.
					if math.Abs(after[kind]-before[kind]) > 2.1/64 {
						t.Errorf("row %d, costs %v: the work in tiles goes from %v to %v", count+1, k.costs, before, after)
					}
				}
			}
		}
	}
}
