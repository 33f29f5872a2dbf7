package segmentstore

import (
	"slices"
	"testing"
	"time"

	"ration/internal/catalog"
)

// withoutShardCopies places a dataset's rows as those of a large one.
func withoutShardCopies(c *cluster) { c.limits.classesOnShards = 0 }

func TestAMajorityOfTheShardIsEnoughToScanASmallDataset(t *testing.T) {
	simulate(t, 9, 3, func(c *cluster) {
		c.fill()
		majority := c.view().Placement[catalog.ShardGroup(0)][:2]
		if c.must(c.scan(majority[0], c.view(), allDays)); c.scanCalls.Load() == 0 {
			c.t.Error("the shard's node scanned all buckets while their holders were up")
		}
		for _, id := range c.ids() {
			c.cutOff(id, !slices.Contains(majority, id))
		}
		time.Sleep(time.Minute)
		if c.must(c.scan(majority[0], c.view(), allDays)); !c.node(majority[0]).store.Reachable(c.dataset(), allDays) {
			c.t.Error("no job would be charged")
		}
	})
}

func TestAShardsNodeDropsItsCopiesWhenItsDiskFills(t *testing.T) {
	simulate(t, 9, 3, func(c *cluster) {
		c.fill()
		n := c.node(c.view().Placement[catalog.ShardGroup(0)][0])
		before := len(n.store.shelf.list())
		n.diskIsNearlyFull.Store(true)
		c.eventually("the node made room", func() bool { return len(n.store.shelf.list()) < before })
		c.settle()
	})
}
