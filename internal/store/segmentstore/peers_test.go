package segmentstore

import (
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/day"
)

func TestFurtherHoldersTakeMostOfALargeLoadFromEachOther(t *testing.T) {
	simulate(t, 60, 3, func(c *cluster) {
		c.must(c.load(1, day.Range{First: 0, Last: 24*day.RunDays - 1}, bucket.ReplaceAll))
		c.settle()
		var ofKeepers, ofOthers int64
		for _, id := range c.ids() {
			n := c.node(id)
			if slices.ContainsFunc(bucketsOf(c.dataset()), func(b bucketID) bool { return c.placement().isKeeper(id, b) }) {
				ofKeepers += n.readBytes.Load()
			} else {
				ofOthers += n.readBytes.Load()
			}
		}
		if ofOthers < ofKeepers {
			t.Errorf("the keepers read %d bytes to send, and the others only %d", ofKeepers, ofOthers)
		}
	})
}
