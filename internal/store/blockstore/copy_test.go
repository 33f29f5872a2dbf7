package blockstore

import (
	"errors"
	"os"
	"testing"

	"ration/internal/day"
)

func TestDamageNeverReachesAnAnswer(t *testing.T) {
	for name, memoryBytes := range map[string]int64{"in memory": 0, "on disk": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3, func(c *cluster) { c.memoryBytes = memoryBytes })
			days := day.Range{First: 1, Last: 9}
			c.load(1, days)
			c.settle(0) // a load does not wait for a slow third copy
			for _, restart := range []bool{false, true} {
				c.must(c.scan(2, c.dataset(), days))
				if restart {
					c.stores[2].stopLoops()
				}
				c.corrupt(2, c.key(1, 2))
				c.must(os.Truncate(c.path(2, c.key(1, 4)), 3))
				c.must(os.Rename(c.path(2, c.key(1, 6)), c.path(2, c.key(1, 7))))
				if restart {
					c.open(2)
				}
				c.must(c.scan(2, c.dataset(), days))
				for _, k := range appendKeys(nil, 1, 1, days) {
					c.eventually("the file is rebuilt", func() bool { return c.intact(2, k) })
				}
			}
		})
	}
}

func TestLastCopyIsKeptThoughUnreadable(t *testing.T) {
	c := newCluster(t, 1, 1, func(c *cluster) { c.memoryBytes = 1 })
	days := day.Range{First: 1, Last: 3}
	c.load(1, days)
	c.corrupt(1, c.key(1, 2))
	if err := c.scan(1, c.dataset(), days); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("got %v, want ErrUnavailable", err)
	}
	c.eventually("it is reported", func() bool { return len(c.stores[1].Status().Lost) == 1 && c.stores[1].Status().Damaged == 1 })
	c.corrupt(1, c.key(1, 2)) // flips the bit back
	c.eventually("it is read again", func() bool { return c.scan(1, c.dataset(), days) == nil })
}
