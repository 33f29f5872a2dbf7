package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

func TestCellsCarryPastOneWord(t *testing.T) {
	s := scantest.TableOf(schema.MaxSize)
	largest := scantest.RowsOf(s, 100, func(int, int) uint32 { return schema.MaxSize - 1 })
	checkScan(t, s, scan.Scan{Measures: moments(0)}, largest, largest, largest)
}

func TestAPartialCanBeReadAndThenGrow(t *testing.T) {
	s := scantest.TableOf(10)
	stored := store(s, scantest.RandomRows(s, 1000))[0]
	scanner, program := scannerOf(s, &scan.Scan{Measures: []scan.Measure{{Kind: scan.Count}}}, fastest, stored)
	partial := program.NewPartial()
	for round := range uint64(3) {
		if got := partial.Cells(0)[0]; got != (scan.Cell{Low: 1000 * round}) {
			t.Fatalf("after %d passes: %v", round, got)
		}
		addDays(scanner, partial, stored)
	}
}

func TestDecodePartialRefusesWhatDoesNotFit(t *testing.T) {
	s := scantest.TableOf(10)
	stored := store(s, scantest.RandomRows(s, 20))[0]
	scanner, program := scannerOf(s, &scan.Scan{Measures: append(moments(0), scan.Measure{Kind: scan.Distinct})}, fastest, stored)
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
