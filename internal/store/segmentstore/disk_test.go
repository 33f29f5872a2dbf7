package segmentstore

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/day"
)

func (n *simulatedNode) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for n.writesHang.Load() && sleep(n.ctx, time.Second) == nil {
	}
	if n.diskIsFull.Load() {
		return nil, syscall.ENOSPC
	}
	return n.MemFS.Create(name, category)
}

func TestLoadsPassAKeeperWhoseWritesHang(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		hung := c.node(c.placement().keepers(firstBucket)[0])
		for _, days := range []day.Range{newDays, allDays} {
			hung.writesHang.Store(true)
			mend := time.AfterFunc(30*time.Second, func() { hung.writesHang.Store(false) })
			c.must(c.load(c.outsider(firstBucket), days, bucket.Replace))
			c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
			if !mend.Stop() {
				c.t.Errorf("a load of %s waited for the disk", days)
			}
			hung.writesHang.Store(false)
			c.settle()
			c.scanEverywhere(c.view(), allDays)
		}
	})
}

func TestTheStatusTellsAFullDiskFromAMerge(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		full, sound := c.node(3), c.node(2)
		full.diskIsFull.Store(true)
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("a node waits only for the merge", func() bool { return sound.store.Status().AwaitsMerge })
		c.eventually("the disk is reported", func() bool { return errors.Is(full.store.Status().Fault, syscall.ENOSPC) })
		full.diskIsFull.Store(false)
		if c.settle(); full.store.Status().Fault != nil || sound.store.Status().AwaitsMerge {
			c.t.Error("a report has outlasted its cause")
		}
	})
}
