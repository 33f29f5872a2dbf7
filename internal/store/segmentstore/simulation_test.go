package segmentstore

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds of the simulation to run")

// A seed fixes the stream of random choices. Go's scheduler still decides which goroutine draws next, so runs of one seed differ.
func TestEveryAnswerIsAnExactCountOfItsPinUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 4+int(seed%3), 3, func(c *cluster) { c.storm(seed%2 == 1) }, racingNoUnreadSlabs, func(c *cluster) {
				c.random, c.limits.firstClassRows, c.memoryBytes = rand.New(rand.NewPCG(seed, 0)), 1500, int64((seed+1)/2%2)<<22
			})
		})
		t.Run(fmt.Sprint(seed, " compact"), func(t *testing.T) {
			simulate(t, 4+int(seed%3), 3, func(c *cluster) { c.storm(seed%2 == 0) }, compact, racingNoUnreadSlabs, func(c *cluster) {
				c.random, c.limits.firstClassRows, c.memoryBytes = rand.New(rand.NewPCG(seed, 1)), 1500, int64((seed+1)/2%2)<<18
			})
		})
	}
}

// The holders are asked before each scan, and each has only some of the buckets.
func TestEveryLongScanIsAnExactCountOfItsPinUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 10, 3, func(c *cluster) { c.storm(seed%2 == 1) }, compact, func(c *cluster) {
				c.random, c.limits.firstClassRows, c.limits.longScan, c.limits.slabsOnDemand = rand.New(rand.NewPCG(seed, 2)), 1500, 0, true
			})
		})
	}
}

// Each node holds one group, so long scans pass through dispatchers.
func TestEveryDispatchedScanIsAnExactCountOfItsPinUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 15, 3, func(c *cluster) { c.storm(seed%2 == 1) }, func(c *cluster) {
				c.random, c.limits.longScan, c.limits.slabsOnDemand = rand.New(rand.NewPCG(seed, 3)), 0, true
			})
		})
	}
}

// racingNoUnreadSlabs spares the race detector the large slabs that no job of a test reads. Without the detector they are built
// as usual. TestEveryAnswerInLanesIsAnExactCountOfItsPinUnderFaults has it watch the builds of small ones, in the same storms.
func racingNoUnreadSlabs(c *cluster) {
	info, _ := debug.ReadBuildInfo()
	c.limits.slabsOnDemand = slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (c *cluster) anyNode() transport.NodeID { return transport.NodeID(1 + c.draw(len(c.ids()))) }

func (c *cluster) anyDays(most int) day.Range {
	first := allDays.First + day.Day(c.draw(allDays.Len()))
	return allDays.Intersect(day.Range{First: first, Last: first + day.Day(c.draw(most))})
}

func (c *cluster) pause(mostMillis int) {
	time.Sleep(time.Duration(1+c.draw(mostMillis)) * time.Millisecond)
}

// storm runs loads and jobs beside faults. Then every confirmed load must still be there, on the nodes and in any vault.
func (c *cluster) storm(hasVault bool) {
	c.fill()
	ctx, stop := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer stop()
	var clients sync.WaitGroup
	repeat := func(step func()) {
		clients.Go(func() {
			for ctx.Err() == nil {
				step()
			}
		})
	}
	var answers atomic.Int64
	for range 2 {
		repeat(func() {
			kinds := []bucket.Kind{bucket.Replace, bucket.AppendRepeats, bucket.AppendRepeats}
			_ = c.load(c.anyNode(), c.anyDays(10), kinds[c.draw(len(kinds))]) // the catalog says whether it counts
			c.pause(4000)
		})
	}
	repeat(func() {
		_ = c.load(c.anyNode(), allDays, bucket.Erase)
		c.pause(20_000)
	})
	for range 4 {
		repeat(func() {
			pinned, finish := c.charge()
			defer finish()
			c.pause([]int{50, 3000}[c.draw(2)])
			for days, tries := c.anyDays(allDays.Len()), 0; ; tries++ {
				err := c.scan(c.anyNode(), pinned, days)
				if err == nil {
					answers.Add(1)
					return
				}
				if c.pause(1000); tries == 200 {
					c.t.Errorf("a charged job is never answered: %v", err)
					return
				}
			}
		})
	}
	repeat(func() {
		id := c.anyNode()
		c.cutOff(id, true)
		c.pause(5000)
		c.cutOff(id, false)
		c.pause(10_000)
	})
	if hasVault {
		c.pause(10_000)
		c.attachVault()
		repeat(func() {
			s := c.node(c.anyNode()).store
			_, _ = s.NewVaultCleaner().Clean(s.ctx), s.FillVault(s.ctx) // as any node may, however far behind it is
			c.pause(5000)
		})
	}
	backups := map[transport.NodeID]backup{}
	for ctx.Err() == nil {
		c.fault(backups)
		c.pause(5000)
	}
	clients.Wait()
	c.settle()
	c.scanEverywhere(c.view(), allDays)
	dataset := c.dataset()
	c.t.Logf("%d answers, %d loads, %d checkpoints, %d buckets", answers.Load(), len(dataset.Loads), dataset.Storage.Newest.Number, len(Buckets(dataset)))
	if answers.Load() == 0 || len(dataset.Loads) == 1 {
		c.t.Error("the faults let nothing happen")
	}
	if hasVault {
		c.emptyEveryDisk()
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	}
}

type backup struct {
	disk *vfs.MemFS
	view *catalog.View
}

func (c *cluster) fault(backups map[transport.NodeID]backup) {
	id := c.anyNode()
	n := c.node(id)
	if _, found := backups[id]; !found || c.draw(3) == 0 {
		backups[id] = backup{n.CrashClone(vfs.CrashCloneCfg{}), n.View()}
	}
	switch c.draw(8) {
	case 0, 1:
		disk := c.stop(id)
		c.pause(8000)
		c.start(id, disk, n.View())
	case 2:
		c.cutAllPower()
	case 3:
		c.loseDisk(func() {
			c.stop(id)
			c.start(id, []*vfs.MemFS{vfs.NewCrashableMem(), backups[id].disk}[c.draw(2)], backups[id].view)
			delete(backups, id)
		})
	case 4:
		c.loseDisk(func() {
			for _, held := range those(n.store.localFiles.list(), func(*fileCopy) bool { return c.draw(2) == 0 }) {
				n.damage(held)
			}
		})
	case 5:
		if count := len(c.ids()); count < 8 {
			c.arrange(transport.NodeID(count+1), catalog.Active, uint32(c.draw(5)))
		}
	default:
		if view := c.view(); view.Node(id).State == catalog.Active && len(view.NodesIn(catalog.Active)) > view.Replicas {
			c.arrange(id, catalog.Draining, 0)
		} else {
			c.arrange(id, catalog.Active, 0)
		}
	}
}

// loseDisk gives the cluster time to make new copies, since it promises to survive only one such loss at a time.
func (c *cluster) loseDisk(lose func()) {
	lose()
	time.Sleep(20 * time.Second)
}

func (c *cluster) cutAllPower() {
	disks := map[transport.NodeID]*vfs.MemFS{}
	for _, id := range c.ids() {
		c.node(id).kill()
	}
	for _, id := range c.ids() {
		disks[id] = c.stop(id)
	}
	for id, disk := range disks {
		c.start(id, disk, c.node(id).View())
	}
}

func (c *cluster) emptyEveryDisk() {
	for _, id := range c.ids() {
		c.stop(id)
	}
	for _, id := range c.ids() {
		c.start(id, vfs.NewCrashableMem(), c.view())
	}
}
