package blockstore

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
)

func (c *cluster) copies(k key) (count int) {
	for node := range c.stores {
		if c.intact(node, k) {
			count++
		}
	}
	return count
}

func TestLoadOutlivesANodeThatDiesInIt(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.Transport(2).Serve(transport.Block, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		c.Network.Isolate(2, true)
		return nil, errors.New("dead")
	})
	c.must(c.put(1, allDays))
	for _, k := range appendKeys(nil, 1, 1, allDays) {
		if count := c.copies(k); count < 2 {
			t.Fatalf("%s has %d copies", k.day, count)
		}
	}
	c.commit(1, allDays)
	c.must(c.scan(5, c.dataset(), allDays))

	c.open(2)
	c.Network.Isolate(2, false)
	c.must(c.scan(1, c.dataset(), allDays))
	c.settle(0) // the substitutes' copies move home
}

func TestALoadIsConfirmedBySlowNodes(t *testing.T) {
	c, days := newCluster(t, 3, 3), day.Range{First: allDays.Last, Last: allDays.Last}
	c.must(c.put(1, days))
	for _, store := range c.stores {
		store.shelf.mutex.Lock()
		time.AfterFunc(askTimeout+time.Second, store.shelf.mutex.Unlock)
	}
	c.commit(1, days)
}

func TestASlowFirstAttemptLeavesTimeForAnother(t *testing.T) {
	c, attempts := newCluster(t, 1, 1), 0
	c.must(c.stores[1].persist(t.Context(), c.dataset(), Draft{}, func() error {
		attempts++
		if attempts > 1 {
			return nil
		}
		time.Sleep(patience)
		return ErrUnavailable
	}))
}

func TestASlowAttemptThatBeganInAPartitionIsNotTheLast(t *testing.T) {
	c, attempts := newCluster(t, 1, 1), 0
	c.must(c.stores[1].persist(t.Context(), c.dataset(), Draft{}, func() error {
		attempts++
		switch attempts {
		case 1:
			return ErrUnavailable
		case 2:
			time.Sleep(patience)
			return ErrIncomplete
		}
		return nil
	}))
}

func TestLoadDoesNotWaitForAStuckDisk(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.Transport(2).Serve(transport.Block, func(ctx context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	c.load(1, day.Range{First: 1, Last: 5})
	if count := c.copies(c.key(1, 3)); count < 2 {
		t.Errorf("%d copies", count)
	}
}

func TestLoadOutlivesAShortPartition(t *testing.T) {
	c := newCluster(t, 3, 3)
	days := day.Range{First: 1, Last: 5}
	cutOffBriefly := func() {
		c.Network.Isolate(1, true)
		time.AfterFunc(2*retryPause, func() { c.Network.Isolate(1, false) })
	}
	cutOffBriefly()
	c.must(c.put(1, days))
	cutOffBriefly()
	c.commit(1, days)
	c.must(c.scan(1, c.dataset(), days))
}

func TestLoadNeedsAMajorityOfCopies(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.must(c.put(1, day.Range{First: 1, Last: 5}))
	if _, err := c.stores[2].Confirm(t.Context(), c.dataset(), Draft{ID: 1, Days: day.Range{First: 1, Last: 6}}); !errors.Is(err, ErrIncomplete) {
		t.Errorf("with a day missing: got %v, want ErrIncomplete", err)
	}
	c.Network.Isolate(1, true)
	if _, err := c.stores[1].Confirm(t.Context(), c.dataset(), Draft{ID: 1, Days: day.Range{First: 1, Last: 5}}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("cut off: got %v, want ErrUnavailable", err)
	}
	if err := c.put(2, day.Range{First: 1, Last: 5}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, want ErrUnavailable", err)
	}
}

func TestPutRepeatsButNeverAltersABlock(t *testing.T) {
	c := newCluster(t, 5, 3)
	days := day.Range{First: 1, Last: 1}
	c.load(1, days)
	c.must(c.put(1, days))
	other := map[day.Day][]byte{1: testBlock(t, c.dataset().Schema.Tables[0], 1, 50)}
	if err := c.stores[2].Put(t.Context(), c.dataset(), Draft{ID: 1}, other); !errors.Is(err, ErrAltered) {
		t.Errorf("got %v, want ErrAltered", err)
	}
	for node := range c.stores {
		c.must(c.scan(node, c.dataset(), days))
	}
}

func TestACopyWithOtherRowsThanWereCommittedIsNeverUsed(t *testing.T) {
	c := newCluster(t, 3, 3)
	days, k := day.Range{First: 1, Last: 1}, c.key(1, 1)
	// What is left of an upload that reached only node 3.
	other := seal(k, testBlock(t, c.dataset().Schema.Tables[0], 1, 50))
	stray := c.stores[3]
	stray.stopLoops() // so that it is not repaired yet
	c.must(stray.shelf.write([]key{k}, [][]byte{other}))
	stray.EverKept(t.Context(), c.dataset().With(catalog.Load{ID: 1, Days: days}), days, nil) // which brings it into memory
	for _, node := range []transport.NodeID{1, 2} {
		c.must(c.stores[node].shelf.write([]key{k}, [][]byte{seal(k, testBlock(t, c.dataset().Schema.Tables[0], 1, rowsOn(1)))}))
	}
	digests, err := stray.Confirm(t.Context(), c.dataset(), Draft{ID: 1, Days: days})
	c.must(err)
	lists, _ := stray.EverKept(t.Context(), c.dataset().With(catalog.Load{ID: 1, Days: days, Digests: digests}), days, nil)
	kept, _ := column.SplitRecord(lists[0])
	if got := len(column.ListedPatients(kept)); got != rowsOn(1) {
		t.Errorf("the limit on days would be checked on %d patients, and %d committed", got, rowsOn(1))
	}

	c.commit(1, days)
	c.must(c.Catalog(3).Await(t.Context(), c.Catalog(1).View().Version))
	c.must(c.scan(3, c.dataset(), days))
	block, err := stray.Get(t.Context(), c.dataset(), 1)
	c.must(err)
	if block.Len() != rowsOn(1) {
		t.Errorf("an append would build on %d rows", block.Len())
	}
	if err := stray.shelf.write([]key{k}, [][]byte{other}); !errors.Is(err, ErrAltered) {
		t.Errorf("a late upload got %v", err)
	}
	c.open(3)
	c.eventually("the copy is replaced", func() bool {
		file, _ := os.ReadFile(c.path(3, k))
		return digestOf(file) == digests
	})
}

func TestALoadThatWasPutWithTwoSetsOfRowsIsNotConfirmed(t *testing.T) {
	c := newCluster(t, 2, 1)
	k := c.key(1, 1)
	for node, store := range c.stores {
		c.must(store.shelf.write([]key{k}, [][]byte{seal(k, testBlock(t, c.dataset().Schema.Tables[0], 1, int(node)))}))
	}
	c.eventually("both nodes are heard", func() bool {
		_, err := c.stores[1].Confirm(t.Context(), c.dataset(), Draft{ID: 1, Days: day.Range{First: 1, Last: 1}})
		return errors.Is(err, ErrAltered)
	})
}

func TestTheBlocksOfALoadThatHasLostGoAtOnce(t *testing.T) {
	c := newCluster(t, 1, 1)
	begun := c.Catalog(1).View().Version
	for _, draft := range []Draft{
		{2, day.Range{First: 1, Last: 2}, catalog.LoadBase{Begun: begun}},
		{3, day.Range{First: 2, Last: 2}, catalog.LoadBase{Begun: begun, Alone: true}},
		{4, day.Range{First: 2, Last: 2}, catalog.LoadBase{Begun: begun}},
	} {
		c.must(c.stores[1].Put(t.Context(), c.dataset(), draft, map[day.Day][]byte{2: testBlock(t, c.dataset().Schema.Tables[0], draft.ID, 1)}))
	}
	c.load(1, day.Range{First: 1, Last: 1})
	c.eventually("the losers' blocks are deleted", func() bool { return c.copies(c.key(2, 2))+c.copies(c.key(3, 2)) == 0 })
	if c.copies(c.key(4, 2)) != 1 {
		t.Error("a load of other days has lost its block")
	}
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 10 << 20}, nil
}

func TestALoadLeavesTheLedgerRoomOnTheDisk(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.stores[1].shelf.disk = nearlyFull{}
	if err := c.put(1, day.Range{First: 1, Last: 1}); !errors.Is(err, ErrUnavailable) || c.copies(c.key(1, 1)) > 0 {
		t.Errorf("got %v", err)
	}
}

func TestALoadGoesToDrainingNodesUntilTheirReplacementsRun(t *testing.T) {
	c := newCluster(t, 5, 3)
	days := day.Range{First: 1, Last: 5}
	c.Network.Isolate(4, true)
	c.Network.Isolate(5, true)
	c.setState(catalog.Draining, 2, 3)
	c.load(1, days)
	c.must(c.scan(1, c.dataset(), days))
}

func TestAClosedStoreWritesNothing(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.stores[1].Close()
	if k := c.key(1, 1); c.stores[1].shelf.write([]key{k}, [][]byte{seal(k, nil)}) == nil {
		t.Error("it wrote a file")
	}
}
