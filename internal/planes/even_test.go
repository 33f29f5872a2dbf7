package planes

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// traceOf returns all that an even scan of a day asks of its kernels, and its pauses. A kernel that takes an address from a row is nil.
func traceOf(k *kernels, table *scantest.Maker, spec *scan.Scan, stored *storedDay) (trace []string, isEven bool) {
	note := func(what ...any) { trace = append(trace, fmt.Sprintln(what...)) }
	traced := kernels{
		isEven: true, costs: k.costs,
		execute: func(code []instruction, _, ahead []*vector) { note("gates", code, len(ahead)) },
		countPairs: func(quads []quad, _ []*vector, chunks int, sums []uint64, ahead []*vector) {
			note("pairs", quads, chunks, len(sums), len(ahead))
		},
		lookUpPage: func(_ *[pageBits]*vector, members *page, _ *vector, ahead []*vector) {
			note("page", *members, len(ahead))
		},
		prefetch: func(vectors []*vector) { note("fetch", len(vectors)) },
	}
	scanner, program := scannerOf(table.Table, spec, &traced, stored)
	if _, isEven = scanner.Evenness(&stored.Period); !isEven {
		return nil, false
	}
	program.dither = func(int) int { return 0 }
	pass := scanner.Start(program.NewPartial(), stored.Period.Patients, func() bool { note("pause"); return true })
	pass.pacer.worked = 0
	must(0, pass.Add(stored.DayAs(0, spec.Days.First), stored))
	return trace, pass.Finish() == nil
}

func TestAnEvenScansWorkFollowsFromItsNumberOfTilesAlone(t *testing.T) {
	even := 0
	for seed := range 5 * *seeds {
		m := scantest.NewMaker(seed)
		tiles, spec := m.IntN(6), m.Scan()
		days := store(m.Table, m.Rows(tiles*tileRows), m.Rows(tiles*tileRows+1+m.IntN(tileRows-1)))
		for _, k := range availableKernels() {
			fewest, isEven := traceOf(k, m, spec, days[0])
			if more, isToo := traceOf(k, m, spec, days[1]); isEven != isToo || !slices.Equal(fewest, more) {
				t.Errorf("seed %d: other rows in as many tiles change the work", seed)
			}
			if isEven {
				even++
			}
		}
	}
	if even == 0 {
		t.Error("no scan was even")
	}
}

func TestAnEvenWindowMasksJustTheRowsOfOtherDays(t *testing.T) {
	w := &worker{Program: &Program{}, operands: []*vector{&constants[operandLow], &constants[operandHigh]}, lastTile: new(vector)}
	for _, rows := range []int{0, 1, 63, tileRows - stepRows, tileRows - 1, tileRows, 5*tileRows - stepRows + 1, 5*tileRows + 1} {
		for _, earlier := range []int{0, 1, chunkRows - 1, tileRows + 1} {
			for _, draw := range []int{0, chunkRows - 1, math.MaxInt} {
				w.dayStarts, w.days, w.dither = []uint32{uint32(earlier), uint32(earlier + rows)}, 1, func(limit int) int { return min(draw, limit-1) }
				tiles := w.enterDays(1)
				for w.tile = range tiles {
					w.enterEvenTile(tiles)
					for row := range tileRows {
						at := int(w.start) + w.tile*tileRows + row
						if isPresent := w.present[row/64]>>(row%64)&1 == 1; isPresent != (earlier <= at && at < earlier+rows) {
							t.Fatalf("of %d rows after %d, row %d is present: %t", rows, earlier, at, isPresent)
						}
					}
				}
			}
		}
	}
}
