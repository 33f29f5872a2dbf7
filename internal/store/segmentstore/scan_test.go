package segmentstore

import (
	"testing"

	"ration/internal/scan"
)

func TestAHolderLeavesAResultThatItHasNoMemoryForToTheCaller(t *testing.T) {
	simulate(t, 2, 1, func(c *cluster) {
		c.fill()
		key := scan.Key{Groups: scan.MaxCells030 + 1, Bands: []scan.Band{{Last: 6, Width: 1}}}
		spec := &scan.Scan{Days: oldDays, Keys: []scan.Key{key}, Measures: []scan.Measure{{Kind: scan.Count}}}
		small, rows := c.node(2).store, uint64(0)
		small.progress.Advanced()
		for _, cell := range must(c.node(1).store.Scan(c.t.Context(), c.dataset(), 0, spec)).Cells(0) {
			rows += cell.Low
		}
		if want := c.model.totals(c.dataset(), oldDays)[0]; rows != want || c.scanCalls.Load() == 0 || small.progress.Advanced() {
			c.t.Errorf("%d of %d rows were counted in %d calls, or the small node has scanned", rows, want, c.scanCalls.Load())
		}
	}, func(c *cluster) { c.onlyLarge = 1 })
}
