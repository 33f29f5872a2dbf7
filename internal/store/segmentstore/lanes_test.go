package segmentstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/slabstore"
)

func withLanes(c *cluster) { c.hasLanes = true }

// runInLanes fails the test unless the program's totals are the model's.
func (c *cluster) runInLanes(through transport.NodeID, pinned *catalog.View, days day.Range) error {
	c.t.Helper()
	n, dataset, spec := c.node(through), pinned.DatasetByID(1), scanOf(days)
	c.must(n.Await(n.ctx, pinned.Version))
	spec.Gates = 1
	partial, err := n.store.Run(n.ctx, dataset, programOf(spec))
	if err != nil {
		return err
	}
	for measure, want := range c.model.totals(dataset, days) {
		if got := partial.Cells(measure)[0].Low; got != want {
			c.t.Errorf("measure %d of %s at version %d is %d in lanes, want %d", measure, days, pinned.Version, got, want)
		}
	}
	return nil
}

func (c *cluster) slabs() (sum slabstore.Status) {
	for _, id := range c.ids() {
		one := c.node(id).store.Status().Slabs
		sum.Sets, sum.Building, sum.Builds, sum.Failures = sum.Sets+one.Sets, sum.Building+one.Building, sum.Builds+one.Builds, sum.Failures+one.Failures
		sum.MemoryBytes, sum.FileBytes = sum.MemoryBytes+one.MemoryBytes, sum.FileBytes+one.FileBytes
	}
	return sum
}

// settleSlabs waits until each holder has one set of each of its buckets, and returns the number of those.
func (c *cluster) settleSlabs() int {
	c.t.Helper()
	c.settle()
	time.Sleep(20 * time.Second)
	sets := len(bucketsOf(c.dataset())) * c.placement().Holders
	if got := c.slabs(); got.Sets != sets || got.Building > 0 {
		c.t.Fatalf("the nodes have %+v, and want %d sets", got, sets)
	}
	return sets
}

func TestEveryAnswerInLanesIsAnExactCountOfItsPinUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 4+int(seed%3), 3, func(c *cluster) { c.storm(seed%2 == 1) }, withLanes, func(c *cluster) {
				c.random, c.limits.firstClassRows, c.memoryBytes = rand.New(rand.NewPCG(seed, 0)), 1500, int64((seed+1)/2%2)<<25
			})
		})
		t.Run(fmt.Sprint(seed, " compact"), func(t *testing.T) {
			simulate(t, 4+int(seed%3), 3, func(c *cluster) { c.storm(seed%2 == 0) }, withLanes, compact, func(c *cluster) {
				c.random, c.limits.firstClassRows, c.memoryBytes = rand.New(rand.NewPCG(seed, 1)), 1500, int64((seed+1)/2%2)<<25
			})
		})
	}
}

func TestHoldersBuildOnceForABurstOfLoadsAndAfterARestart(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		sets, before := uint64(c.settleSlabs()), c.slabs().Builds
		var loads []catalog.Load
		for range 4 {
			loads = append(loads, must(c.put(1, day.Range{First: 83, Last: 83}, bucket.AppendRepeats)))
		}
		for _, load := range loads {
			c.must(c.finish(1, load))
		}
		c.settleSlabs()
		for _, id := range c.ids() {
			c.must(c.runInLanes(id, c.view(), allDays))
		}
		if builds := c.slabs().Builds - before; builds != sets {
			t.Errorf("four loads and four jobs caused %d builds, for %d sets", builds, sets)
		}
		c.cutAllPower()
		c.settleSlabs()
		c.stop(2)
		c.start(2, vfs.NewCrashableMem(), c.view())
		c.settleSlabs()
	}, withLanes)
}

func TestAJobOnOldDaysNeverWaitsForANightsLoads(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.settleSlabs()
		before := c.slabs().Builds
		for range 3 {
			c.must(c.load(1, newDays, bucket.Replace))
			c.must(c.runInLanes(1, c.view(), oldDays))
		}
		if c.dataset().Storage.Newest.Number != 1 {
			t.Fatal("the loads are merged already")
		}
		if got := c.slabs(); got.Builds != before || got.Building > 0 {
			t.Errorf("jobs on old days caused builds: %+v after %d", got, before)
		}
	}, withLanes)
}

func TestEachPinnedStateIsBuiltOnceForAllOfItsJobs(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		var pins []*catalog.View
		for range 3 {
			c.must(c.load(1, newDays, bucket.Replace))
			pinned, finish := c.charge()
			defer finish()
			pins = append(pins, pinned)
		}
		time.Sleep(time.Minute)
		before := c.slabs().Builds
		for _, pinned := range pins {
			for _, id := range c.ids() {
				c.must(c.runInLanes(id, pinned, allDays))
			}
		}
		if builds, want := c.slabs().Builds-before, 2*len(bucketsOf(c.dataset())); builds != uint64(want) {
			t.Errorf("the jobs on two earlier states caused %d builds, want %d", builds, want)
		}
	}, withLanes)
}

func TestAnErasureWaitsForTheSlabsThatHaveItsPatients(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.settleSlabs()
		s, b := c.node(1).store, bucketsOf(c.dataset())[0]
		anyState := slabstore.Need{Bucket: slabstore.Bucket{Dataset: 1, Bucket: uint32(b)}, Agrees: func(slabstore.State) bool { return true }}
		used := must(s.slabs.Acquire(s.ctx, anyState, nil))
		c.must(c.load(1, allDays, bucket.Erase))
		c.settleSlabs()
		if s.Purge(s.ctx, 1).Complete {
			t.Error("an erasure is complete while a job has slabs from before it")
		}
		s.slabs.Release(used)
		c.eventually("the erasure was complete", func() bool { return s.Purge(s.ctx, 1).Complete })
		c.must(c.runInLanes(1, c.view(), allDays))
	}, withLanes)
}

func TestALostSegmentStopsOnlyTheJobsInLanesThatReadIt(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n, dataset := c.node(1), c.dataset()
		m := n.store.knownManifest(1, dataset.Storage.Newest, bucketsOf(dataset)[0])
		file, _ := must(m.state.Segments(0, oldDays))[0].File()
		k := key{name: file.Name, dataset: 1}
		path, data := n.store.localFiles.path(k), must(n.store.localFiles.read(k))
		disk := c.stop(1)
		c.must(disk.Remove(path))
		c.start(1, disk, c.view())
		c.must(c.runInLanes(1, c.view(), newDays))
		before := c.slabs().Builds
		for range 3 {
			time.Sleep(10 * time.Second)
			if err := c.runInLanes(1, c.view(), oldDays); !errors.Is(err, ErrUnavailable) {
				t.Errorf("a job on the lost days gives %v", err)
			}
		}
		if builds := c.slabs().Builds - before; builds > 0 {
			t.Errorf("jobs on lost days caused %d builds", builds)
		}
		c.must(c.node(1).store.localFiles.write(k, data))
		c.must(c.runInLanes(1, c.view(), allDays))
	}, withLanes)
}

func TestJobsAreKeptAwayOnlyWhileNoNodeCanBuildTheirSlabs(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.settleSlabs()
		for _, id := range c.ids() {
			c.start(id, c.stop(id), c.view())
			c.node(id).diskIsNearlyFull.Store(true)
		}
		n := c.node(1)
		time.Sleep(5 * time.Minute)
		if !n.store.MustAwaitSlabs(1, allDays) || n.store.AwaitSlabs(n.ctx, 1, allDays) || !errors.Is(n.store.Status().Slabs.Fault, syscall.ENOSPC) {
			t.Errorf("a job would be charged though all disks are full: %+v", n.store.Status().Slabs)
		}
		c.node(2).diskIsNearlyFull.Store(false)
		c.eventually("one node had slabs", func() bool { return n.store.AwaitSlabs(n.ctx, 1, allDays) })
		c.must(c.runInLanes(1, c.view(), allDays))
		n.diskIsNearlyFull.Store(false)
		c.eventually("the fault ended", func() bool { return !n.store.MustAwaitSlabs(1, allDays) && n.store.Status().Slabs.Fault == nil })
	}, withLanes, func(c *cluster) { c.memoryBytes = 0 })
}

func TestAJobThatOutlastsItsDatasetsLanesHasOnlyItsOwnDaysBuilt(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.settleSlabs()
		usual := c.slabs()
		for misdated := allDays.Last; c.dataset().Lanes() != nil; {
			misdated *= 2
			c.must(c.load(1, day.Range{First: misdated, Last: misdated}, bucket.Replace))
		}
		c.must(c.load(1, allDays, bucket.Replace))
		c.settle()
		time.Sleep(20 * time.Second)
		for _, days := range []day.Range{oldDays, newDays, allDays} {
			c.eventually("the job to run", func() bool { return c.runInLanes(1, c.view(), days) == nil })
			if got := c.slabs(); got.MemoryBytes+got.FileBytes > 2*(usual.MemoryBytes+usual.FileBytes) {
				t.Fatalf("a job on %s leaves %+v, where all of its dataset had %+v", days, got, usual)
			}
		}
	}, withLanes)
}
