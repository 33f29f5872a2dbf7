package segmentstore

import (
	"testing"
	"time"

	"ration/internal/bucket"
)

func TestAScanOfANewLoadPassesItsOwnNodesHungWrites(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		hung := c.node(3)
		hung.writesHang.Store(true)
		defer time.AfterFunc(10*time.Minute, func() { hung.writesHang.Store(false) }).Stop()
		c.must(c.load(1, newDays, bucket.Replace))
		c.must(c.scan(3, c.view(), allDays))
		if !hung.writesHang.Load() {
			c.t.Error("the scan waited for the disk")
		}
		c.eventually("the node reports its disk", hung.store.DiskHangs)
		hung.writesHang.Store(false)
		c.settle()
		c.eventually("the disk counts as working again", func() bool { return !hung.store.DiskHangs() })
	})
}
