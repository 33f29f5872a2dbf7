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
	stored := store(s, randomRows(s, 1000))[0]
	scanner, program := scannerOf(s, &Scan{Measures: []Measure{{Kind: Count}}}, fastest, stored)
	partial := program.NewPartial()
	for round := range uint64(3) {
		if got := partial.Cells(0)[0]; got != (Cell{Low: 1000 * round}) {
			t.Fatalf("after %d passes: %v", round, got)
		}
		addDays(scanner, partial, stored)
	}
}

func TestDecodePartialRefusesWhatDoesNotFit(t *testing.T) {
	s := tableOf(10)
	stored := store(s, randomRows(s, 20))[0]
	scanner, program := scannerOf(s, &Scan{Measures: append(moments(0), Measure{Kind: Distinct})}, fastest, stored)
	data := must(addDays(scanner, program.NewPartial(), stored).MarshalBinary())
	for size := range data {
		if _, err := program.DecodePartial(data[:size]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", size, len(data))
		}
	}
	if _, err := program.DecodePartial(append(data, 0)); err == nil {
		t.Error("an extra byte was accepted")
	}
}
