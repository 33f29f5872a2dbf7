package column

import "testing"

// The largest code in every row of one group fills a slot's words soonest.
func TestScatterFlushesBeforeItOverflows(t *testing.T) {
	for _, c := range []struct{ codeBits, measures int }{{24, 3}, {31, 2}} {
		size := uint32(1)<<c.codeBits - 1
		s := tableOf(int64(size), 3)
		rows := rowsOf(s, 3<<leastSpareBits, func(_, column int) uint32 { return s.Columns[column].Size() - 1 })
		checkScan(t, s, Scan{Keys: []Key{{Column: 1, Groups: 3}}, Measures: moments(0)[:c.measures]}, rows)
	}
}
