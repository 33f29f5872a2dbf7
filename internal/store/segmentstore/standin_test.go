package segmentstore

import (
	"slices"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// withAbsentBucket fills a vaulted cluster, and finds a bucket whose holders can all go while the shard keeps its majority.
func withAbsentBucket(t *testing.T, test func(c *cluster, holders, others []transport.NodeID)) {
	simulate(t, 9, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		p, shard := c.placement(), c.view().Placement[catalog.ShardGroup(0)]
		at := slices.IndexFunc(bucketsOf(c.dataset()), func(b bucketID) bool {
			return len(those(shard, func(node transport.NodeID) bool { return p.isKeeper(node, b) })) < 2
		})
		b := bucketsOf(c.dataset())[at]
		test(c, p.holders(b), p.ranking(b)[p.Holders:])
	}, withoutShardCopies)
}

func (c *cluster) countFiles(nodes []transport.NodeID) (counts []int) {
	for _, id := range nodes {
		counts = append(counts, len(c.node(id).store.localFiles.list()))
	}
	return counts
}

func TestOneStandInFetchesABucketWhoseHoldersStayAway(t *testing.T) {
	withAbsentBucket(t, func(c *cluster, holders, others []transport.NodeID) {
		before, asker := c.countFiles(others), others[len(others)-1]
		for _, id := range holders {
			c.cutOff(id, true)
		}
		if time.Sleep(c.limits.standIn / 2); c.node(asker).store.Reachable(c.dataset(), allDays) || !slices.Equal(c.countFiles(others), before) {
			c.t.Fatal("a short absence has had files fetched")
		}
		if time.Sleep(c.limits.standIn); !c.node(asker).store.Reachable(c.dataset(), allDays) {
			c.t.Fatal("no job would be charged")
		}
		time.Sleep(10 * c.limits.standIn)
		c.must(c.scan(asker, c.view(), allDays))
		if after := c.countFiles(others); !slices.Equal(after[1:], before[1:]) {
			c.t.Errorf("nodes that had %v files have %v, though only the first should fetch any", before, after)
		}
		for _, id := range holders {
			c.cutOff(id, false)
		}
		c.eventually("the stand-in dropped its copies", func() bool { return slices.Equal(c.countFiles(others), before) })
	})
}

func TestTheNextStandInStepsInForOneWithNoRoom(t *testing.T) {
	withAbsentBucket(t, func(c *cluster, holders, others []transport.NodeID) {
		c.node(others[0]).diskIsNearlyFull.Store(true)
		for _, id := range holders {
			c.cutOff(id, true)
		}
		asker := others[len(others)-1]
		if time.Sleep(3 * c.limits.standIn); !c.node(asker).store.Reachable(c.dataset(), allDays) {
			c.t.Fatal("no job would be charged")
		}
		c.must(c.scan(asker, c.view(), allDays))
	})
}

func TestANodeThatIsCutOffStandsInForNobody(t *testing.T) {
	withAbsentBucket(t, func(c *cluster, _, others []transport.NodeID) {
		before := c.countFiles(others[:1])
		c.cutOff(others[0], true)
		if time.Sleep(10 * c.limits.standIn); !slices.Equal(c.countFiles(others[:1]), before) {
			c.t.Error("it has fetched files that no job could read there")
		}
	})
}
