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

// Erasures, retirements and reclaims have no seed.
func TestAnOvertakenErasureIsNotTakenForTheOneThatOvertookIt(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		before := c.dataset()
		first, second := must(c.put(1, allDays, bucket.Erase)), must(c.put(1, allDays, bucket.Erase))
		first.Seed, second.Seed = bucket.Seed{}, bucket.Seed{}
		c.must(c.finish(1, first))
		s := c.node(1).store
		c.must(c.node(1).Await(s.ctx, c.view().Version))
		l := s.states.line(1, firstBucket, before.Storage.Newest)
		release, err := s.awaitTurnToTry(s.ctx, l, 1, second, headOf(before).version)
		c.must(err)
		release()
	})
}
