package blockstore

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklog bounds how long the work ahead of a new scan may take.
	maxBacklog = 1500 * time.Millisecond
	maxWaiting = 8192
	// oldestEvery is how often a core goes to the oldest scan, not the shortest.
	oldestEvery = 4
)

// cores lends a fixed number of turns on the processor to scans, which run on
// their callers' goroutines and offer the core again after each short slice.
//
// The scan with the least work left goes first, so a narrow job waits for a
// slice or two whatever else is queued. Every fourth turn goes to the oldest
// scan, so a wide job gets through a flood of narrow ones.
type cores struct {
	count     int
	contended atomic.Bool // whether any scan waits

	mutex   sync.Mutex
	idle    int // 0 if any scan waits
	waiting []*claimant
	grants  uint64
}

// claimant is one scan's place in the queue.
type claimant struct {
	arrived time.Time
	left    time.Duration // an estimate of the work left
	granted chan struct{}
}

func newCores(count int) *cores { return &cores{count: count, idle: count} }

// acquire waits for a core. It fails at once with ErrBusy if that would be long.
func (c *cores) acquire(ctx context.Context, scan *claimant) error {
	c.mutex.Lock()
	if c.idle > 0 {
		c.idle--
		c.mutex.Unlock()
		return nil
	}
	// Counting a longer scan as if it were this one's size keeps wide scans from
	// filling the queue against narrow ones.
	var ahead time.Duration
	for _, other := range c.waiting {
		ahead += min(other.left, scan.left)
	}
	if ahead/time.Duration(c.count) > maxBacklog || len(c.waiting) >= maxWaiting {
		c.mutex.Unlock()
		return ErrBusy
	}
	c.enqueue(scan)
	c.mutex.Unlock()
	return c.await(ctx, scan)
}

// yield lets waiting scans compete for the caller's core. On an error the
// caller no longer has it.
func (c *cores) yield(ctx context.Context, scan *claimant) error {
	if !c.contended.Load() {
		return nil
	}
	c.mutex.Lock()
	c.enqueue(scan)
	c.grant()
	c.mutex.Unlock()
	return c.await(ctx, scan)
}

// borrow takes up to this many cores that nobody wants, and returns how many.
func (c *cores) borrow(wanted int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := min(wanted, c.idle)
	c.idle -= taken
	return taken
}

func (c *cores) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.grant()
}

func (c *cores) queued() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.waiting)
}

func (c *cores) enqueue(scan *claimant) {
	if scan.granted == nil {
		scan.granted = make(chan struct{}, 1)
	}
	c.waiting = append(c.waiting, scan)
	c.contended.Store(true)
}

// grant passes a free core on. The mutex must be held.
func (c *cores) grant() {
	if len(c.waiting) == 0 {
		c.idle++
		return
	}
	c.grants++
	best := 0
	for i, scan := range c.waiting {
		before := scan.left < c.waiting[best].left
		if c.grants%oldestEvery == 0 {
			before = scan.arrived.Before(c.waiting[best].arrived)
		}
		if before {
			best = i
		}
	}
	c.waiting[best].granted <- struct{}{}
	c.dequeue(best)
}

func (c *cores) dequeue(i int) {
	c.waiting = slices.Delete(c.waiting, i, i+1)
	c.contended.Store(len(c.waiting) > 0)
}

func (c *cores) await(ctx context.Context, scan *claimant) error {
	select {
	case <-scan.granted:
		// Go runs a woken goroutine next, ahead of those that the network has woken.
		// Without this, scans would pass the cores round and no request be read.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if i := slices.Index(c.waiting, scan); i >= 0 {
		c.dequeue(i)
	} else {
		<-scan.granted
		c.grant()
	}
	return ctx.Err()
}
