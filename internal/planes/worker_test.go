package planes

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// traced returns kernels that write down how much work they are given. Scatters only count their lanes.
func traced(k kernels, trace *[]string, scattered *int) *kernels {
	note := func(what ...any) { *trace = append(*trace, fmt.Sprintln(what...)) }
	k.keep = func(kept, lanes, flags []uint32, bit uint, _ []*vector) int {
		note("keep", len(lanes))
		return keep(kept, lanes, flags, bit, nil)
	}
	k.execute = func(code []instruction, operands, _ []*vector) { note("execute", code); execute(code, operands, nil) }
	k.countPairs = func(quads []quad, _ []*vector, chunks int, _ []uint64, _ []*vector) { note("pairs", quads, chunks) }
	k.weighRows = func(planes []*vector, _ *vector, lastRows []uint32, _ []uint64, _ []*vector) {
		note("weigh", len(planes), lastRows)
	}
	k.scatterCounts = func(_, lanes []uint32, _ *packing, _ []*vector) { *scattered += len(lanes) }
	k.scatterSums = func(_ []uint64, slots, _ []uint32, _ *packing, _ []*vector) { *scattered += len(slots) }
	k.scatterMoments = k.scatterSums
	return &k
}

func TestARowThatMatchesAddsOnlyOneLaneToEachScatter(t *testing.T) {
	const rowCount = 10_000
	matches := []int{0, 1, fetchRows, rowCount}
	s := scantest.TableOf(2, -40, 111, 21, -6)
	var days []*storedDay
	for _, matching := range matches {
		rows := scantest.RandomRows(s, rowCount)
		clear(rows.Codes[0])
		for _, codes := range rows.Codes[1:] {
			for row := range codes {
				codes[row] %= 6 // so that none is NULL or outside its key
			}
		}
		copy(rows.Codes[0], slices.Repeat([]uint32{1}, matching))
		days = append(days, store(s, rows)...)
	}
	for _, k := range everyPlan()[:5] {
		for _, key := range []scan.Key{{Column: 1, Groups: 40}, {Column: 2, Groups: 111}, {Column: 4, Groups: 6}} {
			spec := &scan.Scan{Where: scan.In(0, scan.Span{First: 1, Last: 1}), Keys: []scan.Key{key}, Measures: append(moments(3)[:2], scan.Measure{Kind: scan.Count})}
			traces, lanes := make([][]string, len(days)), make([]int, len(days))
			for i, stored := range days {
				scanner, program := scannerOf(s, spec, traced(*k, &traces[i], &lanes[i]), stored)
				queues := 0
				for _, tally := range program.tallies {
					if _, scatters := tally.counter.(interface{ drain(*totals) }); scatters {
						queues++
					}
				}
				// The two draws of a queue's start add up to each remainder once.
				for draw := range fetchRows {
					calls, partial := 0, program.NewPartial()
					program.dither = func(limit int) int {
						if limit != fetchRows {
							return 0
						}
						calls++
						return calls % 2 * draw
					}
					traces[i] = nil
					addDays(scanner, partial, stored)
				}
				if len(traces[i]) == 0 || !slices.Equal(traces[i], traces[0]) || lanes[i] != queues*fetchRows*(fetchRows+matches[i]) {
					t.Fatalf("costs %v, key %d: the work on day %d differs, with %d lanes in %d queues", k.costs, key.Column, i, lanes[i], queues)
				}
			}
		}
	}
}

func TestTotalsFollowTheDaysGroup(t *testing.T) {
	s := scantest.TableOf(5, 100)
	var days []column.Rows
	for i := range 12 {
		days = append(days, scantest.RandomRows(s, 100*(i%5)))
	}
	weeks := scan.Key{Column: scan.DayColumn, Groups: 3, Bands: []scan.Band{{First: 0, Last: 2, Group: 2, Width: 0}, {First: 5, Last: 10, Group: 0, Width: 3}}}
	checkScan(t, s, scan.Scan{Keys: []scan.Key{{Groups: 5}, weeks}, Measures: append(moments(1), scan.Measure{Kind: scan.Distinct})}, days...)
}
