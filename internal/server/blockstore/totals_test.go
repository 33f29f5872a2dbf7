package blockstore

import (
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
)

// buildTotals scans until that has built more totals, which takes at most as many
// scans as building costs.
func (c *cluster) buildTotals(dataset *catalog.Dataset, days day.Range) (scans int) {
	for before := c.stores[1].totals.usedBytes(); c.stores[1].totals.usedBytes() == before; scans++ {
		if scans > 1000 {
			c.t.Fatalf("no total is built for %s", days)
		}
		c.must(c.scanSums(1, dataset, days))
	}
	return scans
}

func TestTotalsAreOfTheLoadsThatAScanNames(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.load(1, allDays)
	old := c.dataset()
	if scans := c.buildTotals(old, allDays); scans < 4 {
		t.Errorf("a total was built for %d scans", scans)
	}
	for range 100 {
		c.must(c.scanSums(1, old, allDays))
	}
	c.load(2, day.Range{First: 40, Last: 41})
	for range 100 {
		c.must(c.scanSums(1, c.dataset(), allDays))
		c.must(c.scanSums(1, old, allDays))
		c.must(c.scanSums(1, c.dataset(), day.Range{First: 27, Last: 112}))
	}
}

func TestTotalsStayWithinTheirMemoryAndGoWhenIdle(t *testing.T) {
	const limit = 3000 // three totals
	c := newCluster(t, 1, 1, func(c *cluster) { c.memoryBytes = limit * totalsParts })
	c.load(1, allDays)
	c.buildTotals(c.dataset(), allDays)
	for range 20 {
		c.must(c.scanSums(1, c.dataset(), allDays))
	}
	totals := &c.stores[1].totals
	if used := totals.usedBytes(); used > limit {
		t.Errorf("totals take %d of %d bytes", used, limit)
	}
	for range idleSweeps + 1 {
		totals.sweep()
	}
	totals.mutex.Lock()
	defer totals.mutex.Unlock()
	if totals.bytes != 0 || totals.periods != 0 || len(totals.kinds) != 0 {
		t.Errorf("%d bytes and %d periods are left", totals.bytes, totals.periods)
	}
}

func TestATotalThatLacksABlockIsNotKept(t *testing.T) {
	c := newCluster(t, 1, 1)
	run := day.Run(1).Days()
	c.load(1, run)
	store := c.stores[1]
	keys, _ := currentKeys(c.dataset(), run)
	keys[3].load++
	checked, err := checkScan(c.dataset().Schema, sums(run))
	c.must(err)
	for range 100 {
		result, err := store.scanHeld(t.Context(), c.dataset(), checked, keys)
		c.must(err)
		if len(result.skipped) != 1 || store.totals.usedBytes() != 0 {
			t.Fatalf("skipped %v, and kept %d bytes", result.skipped, store.totals.usedBytes())
		}
	}
}

func sums(days day.Range) *column.Scan {
	return &column.Scan{Days: days, Where: column.In(0, column.Span{First: 1, Last: 50}), Measures: []column.Measure{{Kind: column.Sum}}}
}

// scanSums checks a filtered sum over all the days, which totals can give.
func (c *cluster) scanSums(node transport.NodeID, dataset *catalog.Dataset, days day.Range) error {
	partial, err := c.stores[node].Scan(c.t.Context(), dataset, sums(days))
	if err != nil {
		return err
	}
	keys, _ := currentKeys(dataset, days)
	want := uint64(0)
	for _, k := range keys {
		want += k.load * uint64(rowsOn(k.day))
	}
	if got := partial.Cells(0)[0].Low; got != want {
		c.t.Errorf("%s sums to %d, want %d", days, got, want)
	}
	return nil
}
