package column

import (
	"testing"

	"ration/internal/schema"
)

func TestCellsCarryPastOneWord(t *testing.T) {
	s := tableOf(schema.MaxSize)
	largest := rowsOf(s, 100, func(int, int) uint32 { return schema.MaxSize - 1 })
	checkScan(t, s, Scan{Measures: moments(0)}, largest, largest, largest)
}

func TestAPartialCanBeReadAndThenGrow(t *testing.T) {
	s := tableOf(10)
	block := mustBlock(s, randomRows(s, 1000))
	program := must(Compile(s, &Scan{Measures: []Measure{{Kind: Count}}}))
	partial := program.NewPartial()
	for round := range uint64(3) {
		if got := partial.Cells(0)[0]; got != (Cell{Low: 1000 * round}) {
			t.Fatalf("after %d blocks: %v", round, got)
		}
		program.Add(partial, 0, block)
	}
}

func TestDecodePartialRefusesWhatDoesNotFit(t *testing.T) {
	s := tableOf(10)
	program := must(Compile(s, &Scan{Measures: append(moments(0), Measure{Kind: Distinct})}))
	partial := program.NewPartial()
	program.Add(partial, 0, mustBlock(s, randomRows(s, 20)))
	data := must(partial.MarshalBinary())
	for size := range data {
		if _, err := program.DecodePartial(data[:size]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", size, len(data))
		}
	}
	if _, err := program.DecodePartial(append(data, 0)); err == nil {
		t.Error("an extra byte was accepted")
	}
}
