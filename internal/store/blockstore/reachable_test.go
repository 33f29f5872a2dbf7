package blockstore

import (
	"errors"
	"os"
	"testing"

	"ration/internal/day"
)

func TestDaysWhoseHoldersAreDownAreUnreachable(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	c.settle(0)
	store, d := c.stores[1], c.awayFromNode1()
	oneDay, holder := day.Range{First: d, Last: d}, c.holders(d)[0]
	c.must(c.scan(1, c.dataset(), allDays))
	if !store.Reachable(c.dataset(), allDays) {
		t.Error("some day is unreachable while all is well")
	}
	c.Network.Isolate(holder, true)
	c.eventually("the day is unreachable", func() bool { return !store.Reachable(c.dataset(), allDays) })
	if !store.Reachable(c.dataset(), day.Range{First: allDays.Last, Last: allDays.Last}) {
		t.Error("a day that is on this node is unreachable")
	}
	c.Network.Isolate(holder, false)
	c.eventually("the day is reachable again", func() bool { return store.Reachable(c.dataset(), allDays) })

	c.Network.Isolate(holder, true)
	c.eventually("the day is unreachable again", func() bool { return !store.Reachable(c.dataset(), oneDay) })
	c.load(2, oneDay)
	c.eventually("the copy on a stand-in is seen", func() bool { return store.Reachable(c.dataset(), oneDay) })
}

func TestDayWithNoSoundCopyIsUnreachableUntilOneIsSeen(t *testing.T) {
	c := newCluster(t, 4, 1, func(c *cluster) { c.memoryBytes = 1 })
	c.load(1, allDays)
	c.settle(0)
	store, k := c.stores[1], c.key(1, c.awayFromNode1())
	holder := c.holders(k.day)[0]
	file, err := os.ReadFile(c.path(holder, k))
	c.must(err)
	c.corrupt(holder, k)
	if err := c.scan(1, c.dataset(), allDays); !errors.Is(err, ErrUnavailable) || store.Reachable(c.dataset(), allDays) {
		t.Fatalf("the scan gave %v, and the days are reachable: %v", err, store.Reachable(c.dataset(), allDays))
	}
	if !store.Reachable(c.dataset(), day.Range{First: k.day + 1, Last: allDays.Last}) {
		t.Error("other days are unreachable")
	}
	c.must(os.WriteFile(c.path(holder, k), file, 0o600))
	c.eventually("the copy is seen", func() bool { return store.Reachable(c.dataset(), allDays) })
}

func TestEveryNodeLearnsOfALostDayWithoutAScan(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	c.settle(0)
	pinned, d := c.dataset(), c.awayFromNode1()
	oneDay, holder := day.Range{First: d, Last: d}, c.holders(d)[0]
	c.empty(holder)
	for _, store := range c.stores {
		c.eventually("the day is out of reach", func() bool { return !store.Reachable(pinned, oneDay) })
		c.eventually("the day is lost", func() bool { return store.Lost(pinned, oneDay) })
	}
	c.eventually("it is lost among days that were never loaded", func() bool {
		return c.stores[1].Lost(pinned, day.Range{First: d, Last: allDays.Last + 1})
	})
	c.eventually("its keeper reports it", func() bool {
		status := c.stores[holder].Status()
		return status.Missing == 0 && len(status.Lost) > 0 && status.Lost[0].Days.First == d
	})

	c.load(2, allDays) // the test's ledger pins the first load for good
	c.eventually("the keeper is content", func() bool {
		status := c.stores[holder].Status()
		return status.Version == c.Catalog(1).View().Version && status.Missing == 0 && len(status.Lost) == 0
	})
	store := c.stores[1]
	if !store.Reachable(c.dataset(), allDays) || store.Lost(c.dataset(), allDays) {
		t.Error("the new load is out of reach")
	}
	c.eventually("the pinned day is still lost", func() bool { return store.Lost(pinned, oneDay) && !store.Reachable(pinned, oneDay) })
}

func TestANodeThatStartsKnowsOfALostDayAtOnce(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	c.settle(0)
	d := c.awayFromNode1()
	oneDay, holder := day.Range{First: d, Last: d}, c.holders(d)[0]
	c.empty(holder)
	c.eventually("the day is lost", func() bool { return c.stores[holder].Lost(c.dataset(), oneDay) })
	c.stores[holder].stopLoops() // so that no search of its own tells the others
	c.eventually("a new process knows it", func() bool {
		c.open(1)
		return !c.stores[1].Reachable(c.dataset(), oneDay)
	})
}

func TestADayIsNotLostWhileANodeIsSilent(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	c.settle(0)
	store, k := c.stores[1], c.key(1, c.awayFromNode1())
	c.Network.Isolate(c.holders(k.day)[0], true)
	c.eventually("the day is out of reach", func() bool { return !store.Reachable(c.dataset(), allDays) })
	for range 3 {
		store.search(c.Catalog(1).View(), []key{k})
	}
	if store.Lost(c.dataset(), allDays) {
		t.Error("a silent node was taken to have nothing")
	}
	if store.ReachableByAny(c.dataset(), allDays) {
		t.Error("another node was taken to reach it")
	}
}

func TestANodeWhoseOwnLinkIsCutKnowsThatOthersCanScan(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.load(1, allDays)
	c.settle(0)
	store, k := c.stores[1], c.key(1, c.awayFromNode1())
	oneDay, holder := day.Range{First: k.day, Last: k.day}, c.holders(k.day)[0]
	c.Network.Cut(1, holder)
	c.eventually("only others reach the day", func() bool {
		return !store.Reachable(c.dataset(), oneDay) && store.ReachableByAny(c.dataset(), oneDay)
	})
	c.empty(holder)
	c.eventually("a holder without a copy does not count", func() bool { return !store.ReachableByAny(c.dataset(), oneDay) })
}
