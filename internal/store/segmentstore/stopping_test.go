package segmentstore

import (
	"testing"
	"time"
)

func TestAStoppingNodeFinishesItsScansAndLengthensNoOthers(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		holders, asker := c.placement().holders(firstBucket), c.node(c.outsider(firstBucket))
		q := c.bothQuestions()[0]
		ask := func() []batch {
			g := &gather{store: asker.store, question: q, first: q, dataset: 1, revision: c.dataset().Revision, pinVersion: headOf(c.dataset()).version}
			g.pinHistory = c.dataset().History(g.pinVersion)
			return must(g.run(asker.ctx, []batch{{node: holders[0], buckets: []bucketID{firstBucket}}}, 1))
		}
		for _, id := range c.ids() {
			c.node(id).diskHangs.Store(true)
			time.AfterFunc(2*time.Second, func() { c.node(id).diskHangs.Store(false) })
		}
		ended := make(chan []batch, 1)
		go func() { ended <- ask() }()
		time.Sleep(time.Second)
		if len(ended) > 0 {
			c.t.Fatal("the scan was not held up")
		}
		if c.node(holders[0]).store.FinishScans(); len(ended) == 0 {
			c.t.Error("the node would stop in the middle of a scan")
		}
		<-ended
		time.Sleep(time.Minute)
		if skipped := ask(); len(skipped) != 1 || !skipped[0].isUntouched {
			c.t.Errorf("a later scan has left %+v", skipped)
		}
	})
}
