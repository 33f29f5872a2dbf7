package segmentstore

import (
	"slices"
	"testing"
	"time"

	"ration/internal/bucket"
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

func TestAShardsCopiesMakeWayForARewrite(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]bucket.Kind{"an erasure": bucket.Erase, "a large load": bucket.Replace} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, 1, func(c *cluster) {
				c.fill()
				n := c.node(c.view().Placement[catalog.ShardGroup(0)][0])
				all, load := n.store.Status().Segments, must(c.put(n.id, allDays, kind))
				n.roomBytes.Store(n.usedBytes() * 21 / 20) // it keeps a fifth of the rows
				c.must(c.finish(n.id, load))
				c.settle()
				c.scanEverywhere(c.view(), allDays)
				n.roomBytes.Store(0)
				time.Sleep(10 * time.Minute)
				c.eventually("the copies are back", func() bool { return n.store.Status().Segments == all })
			})
		})
	}
}
