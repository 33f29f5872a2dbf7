package blockstore

import (
	"errors"
	"os"
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

func (c *cluster) empty(node transport.NodeID) {
	c.stores[node].Close()
	c.must(os.RemoveAll(c.stores[node].shelf.dir))
	c.open(node)
}

// awaitCopies waits until the stores are content, with this many copies among them.
func (c *cluster) awaitCopies(what string, want int) {
	c.t.Helper()
	c.eventually(what, func() bool {
		total := 0
		for _, store := range c.stores {
			status := store.Status()
			if status.Missing+status.Surplus > 0 || status.Version < c.Catalog(1).View().Arranged {
				return false
			}
			total += status.Blocks
		}
		return total == want
	})
}

func TestPinnedBlocksAreRepairedAndMoved(t *testing.T) {
	for name, failure := range map[string]error{"pinned": nil, "ledger unreachable": errors.New("no majority")} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 6, 3)
			c.setPin(func(day.Range) (uint64, error) { return 0, failure })
			c.setState(catalog.Draining, 4, 5, 6)
			c.load(1, allDays)
			pinned := c.dataset()
			c.load(2, allDays)
			copies := 2 * 3 * allDays.Len()
			c.awaitCopies("both loads are stored", copies)
			c.empty(2)
			c.awaitCopies("both loads are repaired", copies)
			c.setState(catalog.Active, 4, 5, 6)
			c.setState(catalog.Draining, 1, 2, 3)
			for node := range transport.NodeID(3) {
				c.eventually("the first nodes are drained", c.stores[node+1].Drained)
			}
			c.awaitCopies("both loads have moved", copies)
			c.must(c.scan(1, pinned, allDays))
		})
	}
}

func TestBlocksGoOnceThePinOnTheirDaysHasPassed(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.load(1, allDays)
	c.load(2, allDays)
	second := c.dataset()
	c.load(3, allDays)
	loads, stuck := c.dataset().Loads, day.Run(1).Days()
	c.setPin(func(days day.Range) (uint64, error) {
		if days.Intersect(stuck).Len() > 0 {
			return loads[2].Version - 1, nil
		}
		return loads[2].Version, nil
	})
	c.awaitCopies("only one run of the second load is left", 3*(allDays.Len()+stuck.Len()))
	c.must(c.scan(1, second, stuck))

	c.setPin(func(day.Range) (uint64, error) { return loads[2].Version, nil })
	c.awaitCopies("only the last load is left", 3*allDays.Len())
	asked := c.pinsAsked.Load()
	c.empty(2)
	c.awaitCopies("the last load is repaired", 3*allDays.Len())
	if asked = c.pinsAsked.Load() - asked; asked != 1 {
		t.Errorf("a restart asked for pins %d times", asked)
	}

	c.setPin(func(day.Range) (uint64, error) { return 0, errors.New("no majority") })
	c.empty(2)
	c.awaitCopies("deleted blocks don't count as missing", 3*allDays.Len())
}

func TestAPinFreesNoBlockThatWasSupersededAfterTheViewThatAsked(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.load(1, allDays)
	asking := c.Catalog(1).View()
	c.load(2, allDays)
	store := c.stores[1]
	store.stopLoops()
	store.superseded.follow(c.Catalog(1).View())
	c.setPin(func(day.Range) (uint64, error) { return c.Catalog(1).View().Version, nil })
	if !store.askPins(asking.Dataset("visits"), asking.Version) {
		t.Error("the blocks were freed")
	}
}
