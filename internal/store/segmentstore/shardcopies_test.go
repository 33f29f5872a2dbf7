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
		before := len(n.store.localFiles.list())
		n.diskIsNearlyFull.Store(true)
		c.eventually("the node made room", func() bool { return len(n.store.localFiles.list()) < before })
		c.settle()
	})
}

func TestAShardsCopiesLeaveRoomForAnErasure(t *testing.T) {
	simulate(t, 5, 1, func(c *cluster) {
		c.fill()
		n := c.node(c.view().Placement[catalog.ShardGroup(0)][0])
		load := must(c.put(n.id, allDays, bucket.Erase))
		n.roomBytes.Store(n.usedBytes() * 21 / 20) // it keeps a fifth of the rows
		time.Sleep(time.Minute)
		c.must(c.finish(n.id, load))
	})
}
