package segmentstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
)

// awaitFolder is a system call, which keeps a thread for as long as the node's folder hangs.
func (n *simulatedNode) awaitFolder() {
	n.systemCalls.Add(1)
	defer n.systemCalls.Add(-1)
	for n.folderHangs.Load() && sleep(n.ctx, 10*time.Second) == nil {
	}
}

func (n *simulatedNode) Stat(name string) (vfs.FileInfo, error) {
	n.awaitFolder()
	return n.MemFS.Stat(name)
}

func (n *simulatedNode) List(name string) ([]string, error) {
	n.awaitFolder()
	return n.MemFS.List(name)
}

func TestLoadsLeaveOnlySoManyThreadsOnAFolderThatHangs(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		hung := c.node(3)
		hung.folderHangs.Store(true)
		threadsAfter := func(loads int) int64 {
			for range loads {
				c.must(c.load(1, allDays, bucket.Replace))
				c.must(c.load(1, allDays, bucket.Erase))
				time.Sleep(20 * time.Second)
			}
			return hung.systemCalls.Load()
		}
		if early, late := threadsAfter(4), threadsAfter(4); late > early+4 {
			c.t.Errorf("the node had %d threads in system calls, and %d after eight more loads", early, late)
		}
	})
}

func TestOneNodesHungReadsHoldUpNoLoad(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		c.node(2).diskHangs.Store(true)
		for _, kind := range []bucket.Kind{bucket.AppendRepeats, bucket.Erase} {
			for _, through := range c.ids() {
				began := time.Now()
				c.must(c.load(through, allDays, kind))
				loaded := time.Since(began)
				if c.must(c.scan(through, c.view(), allDays)); time.Since(began) > 15*time.Second {
					c.t.Errorf("through node %d a load took %s, and with a scan %s", through, loaded, time.Since(began))
				}
				time.Sleep(6 * time.Second) // so that the next one meets a new checkpoint
			}
		}
	})
}

func TestKnownANodeWhoseFolderCannotBeListedDoesNotStart(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		n, began := c.node(1), time.Now()
		n.folderHangs.Store(true)
		time.AfterFunc(10*time.Minute, func() { n.folderHangs.Store(false) })
		if _, _ = openLocalFiles(n.store.config, c.limits.stalled, newAlarm()); time.Since(began) < 10*time.Minute {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		}
	})
	t.Skip("KNOWN BUG: a node lists its rows before it serves anything")
}
