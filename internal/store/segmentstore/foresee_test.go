package segmentstore

import (
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/day"
)

// wideDays have more segments than scans build in memory, as a real history has.
var wideDays = day.Range{First: 0, Last: 8 * day.RunDays}

func (c *cluster) fillWideDays() {
	c.must(c.load(1, wideDays, bucket.Replace))
	c.settleSlabs()
	c.must(c.runInLanes(1, c.view(), wideDays))
}

func TestAfterAnErasureJobsWaitForNoBuildAndNoLongTick(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fillWideDays()
		earlier, finish := c.charge()
		c.must(c.load(1, wideDays, bucket.Erase))
		n := c.node(1)
		c.must(n.Await(n.ctx, c.view().Version))
		read, began := n.readBytes.Load(), time.Now()
		c.must(c.runInLanes(1, c.view(), wideDays))
		if took := time.Since(began); took > 2*shortTick || n.readBytes.Load() > read {
			t.Errorf("the first job took %v, and read %d bytes", took, n.readBytes.Load()-read)
		}
		builds := c.slabs().Builds
		if c.must(c.runInLanes(1, earlier, wideDays)); c.slabs().Builds != builds {
			t.Error("a job from before the erasure lost its slabs")
		}
		finish()
		c.eventually("the erasure was complete", func() bool { return n.store.Purge(n.ctx, 1).Complete })
	}, withLanes)
}

func TestNoJobGetsTheSlabsOfAnErasureThatIsOnlyTried(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fillWideDays()
		s, one := c.node(1).store, c.slabs().MemoryBytes
		must(s.Try(s.ctx, c.dataset(), must(c.put(1, wideDays, bucket.Erase))))
		if got := c.slabs().MemoryBytes; got != 2*one {
			t.Fatalf("the trial leaves %d bytes of slabs, where a set has %d", got, one)
		}
		c.must(c.runInLanes(1, c.view(), wideDays))
		time.Sleep(3 * time.Minute)
		if got := c.slabs().MemoryBytes; got != one {
			t.Errorf("%d bytes of slabs stay, where a set has %d", got, one)
		}
		c.must(c.load(1, wideDays, bucket.Erase))
		c.must(c.runInLanes(1, c.view(), wideDays))
	}, withLanes)
}
