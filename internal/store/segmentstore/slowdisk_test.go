package segmentstore

import (
	"testing"
	"time"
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
			for _, held := range c.node(other).store.shelf.list() {
				c.node(other).damage(held)
			}
		}
		c.must(c.scan(1, c.view(), allDays))
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestKnownADiskThatIsNeverOverdueHoldsUpScans(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.node(1).readNanoseconds.Store(int64(overdueAfter * 4 / 5))
		began := time.Now()
		if c.must(c.scan(1, c.view(), allDays)); time.Since(began) < 3*time.Second {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		}
	})
	t.Skip("KNOWN BUG: only a column that is 250 ms late is taken from another node")
}
