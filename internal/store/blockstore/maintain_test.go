package blockstore

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
)

func TestEmptyDiskAndLostNodeAreRebuilt(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.load(1, allDays)
	c.settle(0)
	c.stores[2].Close()
	c.must(os.RemoveAll(c.stores[2].shelf.dir))
	c.open(2)
	c.must(c.scan(2, c.dataset(), allDays))
	c.settle(0)

	c.Network.Isolate(3, true)
	c.setState(catalog.Lost, 3)
	c.settle(3)
	held := c.stores[3].Status().Blocks
	c.Network.Isolate(3, false)
	c.eventually("node 3 learns that it is lost", func() bool { return c.stores[3].Status().Surplus > 0 })
	if now := c.stores[3].Status().Blocks; now != held {
		t.Errorf("a returning node went from %d blocks to %d", held, now)
	}
}

func TestSilentDamageIsFoundByTheScrub(t *testing.T) {
	c := newCluster(t, 3, 3, func(c *cluster) { c.limits.scrubAge = time.Second })
	c.load(1, day.Range{First: 1, Last: 5})
	c.settle(0) // a load does not wait for a slow third copy
	k := c.key(1, 3)
	before, err := os.Stat(c.path(2, k))
	c.must(err)
	c.corrupt(2, k)
	c.must(os.Chtimes(c.path(2, k), before.ModTime(), before.ModTime()))
	c.eventually("the file is rebuilt", func() bool { return c.intact(2, k) })
}

func TestSupersededAndAbandonedLoadsAreCollected(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.load(1, day.Range{First: 1, Last: 10})
	c.load(2, day.Range{First: 6, Last: 15})
	c.must(c.put(3, day.Range{First: 1, Last: 10}))
	store := c.stores[1]
	awaitCopies := func(count int) { // a put does not wait for a slow third copy, which may be this node's
		c.eventually("node 1 has its copies", func() bool { return store.Status().Blocks == count })
	}
	awaitCopies(30)
	store.stopLoops() // the test runs the rounds
	collect := func(when string, want int) {
		t.Helper()
		view := c.Catalog(1).View()
		store.collect(view, store.superseded.follow(view))
		if files, _ := os.ReadDir(store.shelf.dir); len(files) != want || store.Status().Blocks != want {
			t.Errorf("%s: %d files, %+v; want %d", when, len(files), store.Status(), want)
		}
	}
	expire := func() {
		store.shelf.mutex.Lock()
		defer store.shelf.mutex.Unlock()
		for load := range store.shelf.leases {
			store.shelf.leases[load] = time.Now().Add(-2 * store.limits.lease)
		}
	}
	collect("at first", 30)
	store.superseded.release(c.dataset().ID, allDays, c.dataset().Loads[1].Version)
	collect("once no charge pins the first load", 25)
	expire()
	_, err := store.Confirm(c.t.Context(), c.dataset(), Draft{ID: 3, Days: day.Range{First: 1, Last: 10}})
	c.must(err)
	c.eventually("the lease is renewed", func() bool { return store.shelf.idle(3) < store.limits.lease })
	collect("after a renewal", 25)
	expire()
	collect("after the lease", 15)

	c.must(c.put(4, day.Range{First: 1, Last: 10}))
	awaitCopies(25)
	c.LoseMajority()
	time.Sleep(10 * time.Millisecond)
	store.limits.lease = time.Millisecond
	collect("with a catalog that may be behind", 25)
	c.must(c.scan(1, c.dataset(), day.Range{First: 1, Last: 15}))
}

func TestNodesNeverVouchForEachOther(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.load(1, allDays)
	c.settle(0)
	k := c.key(1, c.awayFromNode1())
	keeper, version := c.stores[2], c.Catalog(1).View().Version
	c.eventually("a keeper vouches", func() bool { return len(keeper.vouch([]key{k}, version)) == 1 })
	if len(keeper.vouch([]key{k}, version+1)) != 0 {
		t.Error("a node vouched under a catalog that it has not seen")
	}
	c.stores[1].stopLoops()
	file, err := os.ReadFile(c.path(2, k))
	c.must(err)
	c.must(c.stores[1].shelf.write([]key{k}, [][]byte{file}))
	if len(c.stores[1].vouch([]key{k}, 0)) != 0 {
		t.Error("a node vouched for a copy that it means to drop")
	}
}

// BenchmarkWarm times a restarted node until its 2.4 GB of blocks are in memory.
func BenchmarkWarm(b *testing.B) {
	for _, cores := range []int{1, 8} {
		c := startCluster(b, 1, 1, func(c *cluster) { c.cores = cores })
		days, block := day.Range{Last: 269}, testBlock(b, c.dataset().Schema.Tables[0], 1, 1_000_000)
		for d := days.First; d <= days.Last; d++ {
			c.must(c.stores[1].Put(b.Context(), c.dataset(), Draft{ID: 1}, map[day.Day][]byte{d: block}))
		}
		c.commit(1, days)
		b.Run(fmt.Sprint(cores, "-cores"), func(b *testing.B) {
			for b.Loop() {
				c.open(1)
				c.eventually("the blocks are in memory", func() bool {
					return !slices.ContainsFunc(c.stores[1].shelf.list(), func(c *blockCopy) bool { return c.image.Load() == nil })
				})
			}
		})
	}
}
