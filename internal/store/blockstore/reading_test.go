package blockstore

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/scanning"
)

// hangDisk puts a named pipe in the place of each of a node's files, so that opening one blocks.
func (c *cluster) hangDisk(node transport.NodeID) (mend func()) {
	copies := c.stores[node].shelf.list()
	for _, held := range copies {
		c.must(errors.Join(os.Rename(held.path(), held.path()+".aside"), syscall.Mkfifo(held.path(), 0o600)))
	}
	return sync.OnceFunc(func() {
		for _, held := range copies {
			pipe, err := os.OpenFile(held.path(), os.O_RDWR, 0)
			c.must(errors.Join(err, os.Rename(held.path()+".aside", held.path()), pipe.Close()))
		}
	})
}

func TestScansThroughEveryNodeGetPastADiskThatHangs(t *testing.T) {
	c := newCluster(t, 4, 3, func(c *cluster) { c.memoryBytes = 1 })
	c.load(1, allDays)
	c.settle(0)
	for _, store := range c.stores {
		store.stopLoops()
	}
	hung := c.stores[2]
	hung.shelf.reader.Patience = 50 * time.Millisecond
	mend := c.hangDisk(2)
	defer mend()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for node := range c.stores {
		result := make(chan error, 1)
		go func() { result <- c.scan(node, c.dataset(), allDays) }()
		select {
		case err := <-result:
			c.must(err)
		case <-ctx.Done():
			t.Fatalf("a scan through node %d hangs", node)
		}
	}
	if !hung.DiskHangs() || !hung.Advanced() || hung.Advanced() {
		t.Error("the node does not report its disk, or its scans' progress and then their end")
	}
	mend()
	c.eventually("the disk counts as working again", func() bool { return !hung.DiskHangs() })
}

func TestAScanWaitsForASlowDiskIfEveryDiskIsSlow(t *testing.T) {
	c := newCluster(t, 4, 3, func(c *cluster) { c.memoryBytes = 1 })
	c.load(1, allDays)
	c.settle(0)
	dataset := c.dataset()
	slow, endReads := context.WithCancel(t.Context())
	defer endReads()
	for _, store := range c.stores {
		store.stopLoops()
		reader := &store.shelf.reader
		reader.Patience = time.Millisecond
		for _, held := range store.shelf.list() {
			_, _ = reader.Read(held, scanning.StallChecks, func(step func()) (*image, error) {
				<-slow.Done()
				return held.load(dataset, store.memory, step)
			})
		}
		reader.Patience = time.Hour
	}
	d, result := c.awayFromNode1(), make(chan error, 1)
	go func() { result <- c.scan(1, c.dataset(), day.Range{First: d, Last: d}) }()
	c.eventually("all three holders have left the block out", func() bool {
		return c.stores[1].Status().Hedges >= 3
	})
	endReads()
	c.must(<-result)
}
