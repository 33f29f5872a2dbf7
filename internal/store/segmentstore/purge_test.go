package segmentstore

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
)

func (c *cluster) expectPurged(want bool, when string) {
	c.t.Helper()
	if s := c.node(1).store; s.Purge(s.ctx, 1).Complete != want {
		c.t.Errorf("%s, the status is %+v", when, s.Purge(s.ctx, 1))
	}
}

func TestAnErasureWaitsForDayBlocksAndEarlierTasks(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		n := c.node(2)
		c.must(c.load(1, allDays, bucket.Erase))
		c.settle()
		end := n.store.localFiles.beginTask()
		c.expectPurged(false, "while a task may write old rows")
		block := n.PathJoin(n.store.config.Dir, "1_0_0000000000000001.block")
		c.must(must(n.Create(block, vfs.WriteCategoryUnspecified)).Close())
		end()
		c.expectPurged(false, "while a node has a day block")
		c.must(n.Remove(block))
		c.expectPurged(true, "at last")
	})
}

func TestADiscardedLoadDoesNotHoldUpAnErasure(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx)))
		s.Discard(c.dataset(), must(c.put(1, oldDays, bucket.Replace)))
		c.must(c.load(1, allDays, bucket.Erase))
		c.settle()
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(true, "after a dry run")
	})
}

func TestAnErasureGivesEverySegmentANewFile(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		filled := c.dataset().Storage.Newest.Number
		c.must(c.load(1, allDays, bucket.Erase))
		c.settle()
		s, dataset := c.node(1).store, c.dataset()
		for _, b := range bucketsOf(dataset) {
			segments := those(must(s.manifestOf(s.ctx, dataset, dataset.Storage.Newest, b)).files, func(file liveFile) bool { return file.isSegment })
			old := those(segments, func(file liveFile) bool { return file.born <= filled })
			if len(segments) == 0 || len(old) > 0 {
				c.t.Errorf("of a bucket's %d segments, %d have kept their files", len(segments), len(old))
			}
		}
	})
}

func TestAnErasureEndsAKilledLoadAndSparesARunningOne(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: &catalogpb.RaiseRelease{Release: uint32(catalog.Release050), BaseVersion: c.view().Arranged}}}))
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx)))
		must(c.put(1, oldDays, bucket.Replace))
		running := must(c.put(1, oldDays, bucket.Replace))
		end := c.node(3).store.BeginStep(1, running.ID)
		c.must(c.load(1, allDays, bucket.Erase))
		time.Sleep(4 * idleTime)
		c.must(c.finish(1, running))
		end()
		c.settle()
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(true, "though nobody has asked before")

		must(c.put(1, oldDays, bucket.Replace))
		other := c.node(2).store // which has yet to list the vault
		other.Purge(s.ctx, 1)
		time.Sleep(2 * idleTime)
		if status := other.Purge(s.ctx, 1); !status.Complete {
			c.t.Errorf("after a later load was killed, the status is %+v", status)
		}
	})
}
