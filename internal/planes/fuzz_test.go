package planes

import (
	"testing"

	"ration/internal/column"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// FuzzScan checks that whatever is read and compiled also runs, and agrees with the naive evaluator.
func FuzzScan(f *testing.F) {
	m := scantest.NewMaker(3)
	m.Table, m.Days = scantest.TableOf(-40, 7, 601, 5_000_001), 1
	rows := m.Rows(600)
	stored := store(m.Table, rows)
	for range 20 {
		m.Filters = nil
		f.Add(must(m.Scan().MarshalBinary()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var spec scan.Scan
		if spec.UnmarshalBinary(data) != nil {
			return
		}
		if Weigh(m.Table, &spec, scan.MaxProgramBytes) == nil {
			scantest.CompareCells(t, 0, scanOnAnotherNode(m.Table, &spec, stored, fastest), scantest.NaiveScan(m.Table, &spec, []column.Rows{rows}))
		}
	})
}
