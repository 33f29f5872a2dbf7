package column

import "testing"

func TestRunsThatEndOnAndAroundTheEdges(t *testing.T) {
	s := tableOf(-40, 1000)
	scan := Scan{
		Where:    Not(In(0, Span{2, 2}, Span{6, 6})),
		Keys:     []Key{{Column: 0, Groups: 41}},
		Measures: moments(1)[:2],
	}
	for _, length := range []int{63, 64, chunkRows, tileRows - 1, tileRows, tileRows + 1, 3 * tileRows} {
		// Every second code has no rows.
		checkScan(t, s, scan, rowsOf(s, 3*tileRows, func(row, column int) uint32 {
			return uint32([]int{min(40, 2*(row/length)), row % 1001}[column])
		}))
	}
}
