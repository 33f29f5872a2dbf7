package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

// The largest code in every row of one group fills a slot's words soonest.
func TestScatterFlushesBeforeItOverflows(t *testing.T) {
	for _, c := range []struct{ codeBits, measures int }{{24, 3}, {31, 2}} {
		size := uint32(1)<<c.codeBits - 1
		s := scantest.TableOf(int64(size), 3)
		rows := scantest.RowsOf(s, 3<<scan.LeastSpareBits, func(_, column int) uint32 { return s.Columns[column].Size() - 1 })
		checkScan(t, s, scan.Scan{Keys: []scan.Key{{Column: 1, Groups: 3}}, Measures: moments(0)[:c.measures]}, rows)
	}
}
