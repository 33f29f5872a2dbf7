package blockstore

import (
	"runtime"
	"testing"

	"ration/internal/day"
)

func TestNewestBlocksGetTheMemory(t *testing.T) {
	const rows = 16 << 10
	block := testBlock(t, testSchema(t), 1, rows)
	c := newCluster(t, 1, 1, func(c *cluster) { c.memoryBytes = int64(len(block)) * 7 / 2 })
	store := c.stores[1]
	for d := range day.Day(6) {
		c.must(store.Put(t.Context(), c.dataset(), Draft{ID: uint64(d + 1)}, map[day.Day][]byte{d: block}))
		c.commit(uint64(d+1), day.Range{First: d, Last: d})
	}
	days := day.Range{First: 0, Last: 5}
	keys, _ := currentKeys(c.dataset(), days)
	c.eventually("the three newest days are in memory", func() bool {
		runtime.GC()
		copies, _ := store.shelf.find(keys)
		for _, each := range copies {
			if (each.image.Load() != nil) != (each.key.day >= 3) {
				return false
			}
		}
		return store.memory.HasRoom(0)
	})
	partial, err := store.Scan(t.Context(), c.dataset(), sumByDay(days))
	c.must(err)
	for d, cell := range partial.Cells(0) {
		if cell.Low != rows {
			t.Errorf("day %d sums to %d", d, cell.Low)
		}
	}
}
