package segmentstore

import (
	"testing"
	"time"

	"ration/internal/bucket"
)

func TestASlowDiskHoldsUpNoScanWhileAnotherNodeHasItsFiles(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.node(1).readNanoseconds.Store(int64(3 * time.Second))
		defer c.node(1).readNanoseconds.Store(0)
		for range 5 {
			began := time.Now()
			if c.must(c.scan(1, c.view(), allDays)); time.Since(began) > 3*time.Second {
				c.t.Errorf("a scan took %s", time.Since(began))
			}
		}
		for _, other := range c.ids()[1:] {
			for _, held := range c.node(other).store.localFiles.list() {
				c.node(other).damage(held)
			}
		}
		c.must(c.scan(1, c.view(), allDays))
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestADiskThatIsNeverOverdueHoldsUpNoScan(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.node(1).readNanoseconds.Store(int64(overdueAfter * 4 / 5))
		began := time.Now()
		if c.must(c.scan(1, c.view(), allDays)); time.Since(began) >= 3*time.Second {
			c.t.Errorf("a scan took %s", time.Since(began))
		}
	})
}

func TestASlowDiskHoldsUpNoScanOfANewLoad(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.node(1).readNanoseconds.Store(int64(3 * time.Second))
		defer c.node(1).readNanoseconds.Store(0)
		for _, kind := range []bucket.Kind{bucket.AppendRepeats, bucket.Erase} {
			c.must(c.load(2, allDays, kind))
			pinned, finish := c.charge()
			began := time.Now()
			if c.must(c.scan(1, pinned, allDays)); time.Since(began) > 15*time.Second {
				c.t.Errorf("after a load of kind %d a scan took %s", kind, time.Since(began))
			}
			finish()
		}
	})
}

func TestADiskThatIsNeverSlowHoldsUpNoColdScan(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.makeCold(slowAfter * 4 / 5)
		if took := c.timeOfSum(); took >= 10*slowAfter {
			c.t.Errorf("the scan took %s", took)
		}
	}, func(c *cluster) { c.mostTravelMillis = 1 })
}
