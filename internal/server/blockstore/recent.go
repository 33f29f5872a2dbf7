package blockstore

import (
	"sync"

	"ration/internal/day"
)

// Many cores together read memory more slowly than they count. So a wide scan first takes
// the blocks that its core has just read for other scans, which are still in its cache. The
// more scans take turns on a core, the more of them share each read, and none waits for another.

const (
	// recentBlocks is what a core's part of the caches holds, at 300 kB read from each.
	recentBlocks = 12
	// leastSharingBlocks leaves out the narrow scans, which are over in a few turns.
	leastSharingBlocks = 64
)

// recentReads lists the blocks that a core has last read from memory for wide scans.
type recentReads struct {
	keys   [recentBlocks]key
	oldest int
}

// coreReads has a list for each core, since a Pool keeps one value with each of Go's processors.
var coreReads = sync.Pool{New: func() any { return new(recentReads) }}

// readingOrder hands out each of a scan's blocks once. It is safe for concurrent use.
type readingOrder struct {
	first   day.Day
	follows bool // whether it may take them out of order

	mutex sync.Mutex
	left  []*blockCopy // by day from first; nil once taken
	last  int          // the position that was taken last
}

// newReadingOrder takes copies of different days, in order.
func newReadingOrder(copies []*blockCopy, follows bool) *readingOrder {
	o := &readingOrder{first: copies[0].key.day, follows: follows}
	o.left = make([]*blockCopy, copies[len(copies)-1].key.day-o.first+1)
	for _, c := range copies {
		o.left[c.key.day-o.first] = c
	}
	return o
}

// next must be called no more often than there are copies.
func (o *readingOrder) next() *blockCopy {
	recent := coreReads.Get().(*recentReads)
	defer coreReads.Put(recent)
	return o.nextAfter(recent)
}

func (o *readingOrder) nextAfter(recent *recentReads) *blockCopy {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for i := 0; o.follows && i < recentBlocks; i++ {
		read := recent.keys[(recent.oldest+i)%recentBlocks]
		at := int(read.day - o.first)
		if at >= 0 && at < len(o.left) && o.left[at] != nil && o.left[at].key == read {
			return o.take(at)
		}
	}
	at := o.last
	for o.left[at] == nil {
		at = (at + 1) % len(o.left)
	}
	recent.keys[recent.oldest], recent.oldest = o.left[at].key, (recent.oldest+1)%recentBlocks
	return o.take(at)
}

func (o *readingOrder) take(at int) *blockCopy {
	c := o.left[at]
	o.left[at], o.last = nil, at
	return c
}
