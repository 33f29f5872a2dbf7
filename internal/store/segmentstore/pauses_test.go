package segmentstore

import (
	"testing"
	"time"

	"ration/internal/bucket"
)

func TestLoadsPutAMergeOffForAMinuteOrAsLongAsTheLastTook(t *testing.T) {
	for mergeTime, want := range map[time.Duration]time.Duration{
		0: 30 * time.Second, 10 * time.Second: 50 * time.Second, 45 * time.Second: time.Minute, 10 * time.Minute: 10 * time.Minute,
	} {
		if _, longest := pausesAfter(mergeTime); longest != want {
			t.Errorf("after a merge of %s, the next can be put off for %s", mergeTime, longest)
		}
	}
}

func TestTheLastPauseBeforeAMergeEndsWithThatMinute(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.must(c.load(1, newDays, bucket.Replace))
		c.must(c.node(1).Await(c.t.Context(), c.view().Version))
		store, began, took := c.node(1).store, time.Now(), make(chan time.Duration, 1)
		go func() {
			_ = store.mergeLoads(store.ctx, 1, new(45*time.Second)) // the node's own merges may overtake it
			took <- time.Since(began)
		}()
		for range 5 {
			time.Sleep(10 * time.Second)
			c.must(c.load(1, newDays, bucket.Replace))
		}
		if waited := <-took; waited.Truncate(time.Second) != time.Minute {
			c.t.Errorf("loads put it off for %s of simulated time", waited)
		}
	})
}
