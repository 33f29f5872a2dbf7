package planes

import (
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

func TestRunsThatEndOnAndAroundTheEdges(t *testing.T) {
	s := scantest.TableOf(-40, 1000)
	spec := scan.Scan{
		Where:    scantest.Not(scan.In(0, scan.Span{First: 2, Last: 2}, scan.Span{First: 6, Last: 6})),
		Keys:     []scan.Key{{Column: 0, Groups: 41}},
		Measures: moments(1)[:2],
	}
	for _, length := range []int{63, 64, chunkRows, tileRows - 1, tileRows, tileRows + 1, 3 * tileRows} {
		// Every second code has no rows.
		checkScan(t, s, spec, scantest.RowsOf(s, 3*tileRows, func(row, column int) uint32 {
			return uint32([]int{min(40, 2*(row/length)), row % 1001}[column])
		}))
	}
}
