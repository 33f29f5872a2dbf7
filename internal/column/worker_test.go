package column

import (
	"fmt"
	"slices"
	"testing"
)

// traced returns kernels that write down how much work they are given, and for
// a scatter, which slots it touches.
func traced(k kernels, trace *[]string) *kernels {
	note := func(what ...any) { *trace = append(*trace, fmt.Sprintln(what...)) }
	noteSlots := func(lanes []uint32, shift uint) {
		slots := slices.Clone(lanes)
		for i := range slots {
			slots[i] >>= shift
		}
		note("scatter", slots)
	}
	k.execute = func(code []instruction, operands, _ []*vector) { note("execute", code); execute(code, operands, nil) }
	k.countPairs = func(quads []quad, _ []*vector, chunks int, _ []uint64, _ []*vector) { note("pairs", quads, chunks) }
	k.weighRows = func(planes []*vector, _ *vector, lastRows []uint32, _ []uint64, _ []*vector) {
		note("weigh", len(planes), lastRows)
	}
	k.scatterCounts = func(_, lanes []uint32, _ *packing, _ []*vector) { noteSlots(lanes, 1) }
	k.scatterSums = func(_ []uint64, slots, _ []uint32, p *packing, _ []*vector) { noteSlots(slots, p.slotShift) }
	k.scatterMoments = k.scatterSums
	return &k
}

func TestTheWorkIsTheSameWhicheverRowsMatch(t *testing.T) {
	const rowCount = 10_000
	s := tableOf(2, -40, 111, 21, -6)
	var blocks []*Block
	for _, matching := range []int{0, 1, rowCount} {
		rows := randomRows(s, rowCount)
		clear(rows.Codes[0])
		copy(rows.Codes[0], slices.Repeat([]uint32{1}, matching))
		blocks = append(blocks, mustBlock(s, rows))
	}
	for _, k := range everyPlan()[:5] {
		for _, key := range []Key{{Column: 1, Groups: 40}, {Column: 2, Groups: 111}, {Column: 4, Groups: 6}} {
			scan := &Scan{Where: In(0, Span{1, 1}), Keys: []Key{key}, Measures: append(moments(3)[:2], Measure{Kind: Count})}
			traces := make([][]string, len(blocks))
			for i, block := range blocks {
				program := must(compile(s, scan, traced(*k, &traces[i])))
				program.dither = func(int) int { return 0 }
				program.Add(program.NewPartial(), 0, block)
				if len(traces[i]) == 0 || !slices.Equal(traces[i], traces[0]) {
					t.Fatalf("costs %v, key %d: the work on block %d differs", k.costs, key.Column, i)
				}
			}
		}
	}
}

func TestTotalsFollowTheDaysGroup(t *testing.T) {
	s := tableOf(5, 100)
	var days []Rows
	for i := range 12 {
		days = append(days, randomRows(s, 100*(i%5)))
	}
	weeks := Key{Column: DayColumn, Groups: 3, Bands: []Band{{0, 2, 2, 0}, {5, 10, 0, 3}}}
	checkScan(t, s, Scan{Keys: []Key{{Groups: 5}, weeks}, Measures: append(moments(1), Measure{Kind: Distinct})}, days...)
}
