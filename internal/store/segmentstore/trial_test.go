package segmentstore

import (
	"testing"
	"testing/synctest"

	"ration/internal/bucket"
)

func TestASlowKeeperSkipsTheTrialsOfLoadsThatAreCommitted(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		slow := c.node(3).store
		l := slow.states.line(1, firstBucket, c.dataset().Storage.Newest)
		release := must(hold(slow.ctx, l.trying)) // as an earlier trial would
		c.must(c.load(1, allDays, bucket.Replace))
		c.must(c.node(3).Await(slow.ctx, c.view().Version))
		release()
		synctest.Wait()
		slow.states.mutex.Lock()
		if l.tried != nil {
			c.t.Error("a load was tried after its commit")
		}
		slow.states.mutex.Unlock()
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}
