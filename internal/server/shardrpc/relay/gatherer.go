package relay

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// A relay has at most bundlesInFlight bundles that the leader has not taken.
	// So an overload queues here, and not in front of the leader's heartbeats.
	bundlesInFlight = 3
	bundleBytes     = 48 << 10
	// takeTimeout is when a bundle that was never taken counts as lost.
	takeTimeout = 250 * time.Millisecond
	queueBytes  = 16 << 20
)

// gatherer is a relay's queue for one shard's leader.
type gatherer struct {
	send func([]*Parcel)

	mutex sync.Mutex
	queue []*Parcel
	bytes int
	// queued has the hashes of the payloads in queue, to drop their resends.
	queued   map[uint64]bool
	inFlight int
	sentAt   time.Time
	timer    *time.Timer
}

var hashSeed = maphash.MakeSeed()

func (g *gatherer) add(parcel *Parcel) {
	hash := maphash.Bytes(hashSeed, parcel.Payload)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queued[hash] || g.bytes > queueBytes {
		return
	}
	if g.queued == nil {
		g.queued = map[uint64]bool{}
	}
	g.queued[hash], g.bytes = true, g.bytes+len(parcel.Payload)
	if g.queue = append(g.queue, parcel); len(g.queue) == 1 {
		g.schedule()
	}
}

func (g *gatherer) taken() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlight = max(0, g.inFlight-1)
	g.schedule()
}

// schedule sets the timer for the next bundle. The mutex must be held.
func (g *gatherer) schedule() {
	if len(g.queue) == 0 {
		return
	}
	gap := beat
	if g.inFlight == bundlesInFlight {
		gap = takeTimeout
	}
	if g.timer == nil {
		g.timer = time.AfterFunc(gap-time.Since(g.sentAt), g.flush)
	} else {
		g.timer.Reset(gap - time.Since(g.sentAt))
	}
}

func (g *gatherer) flush() {
	g.mutex.Lock()
	count, bytes := 0, 0
	for ; count < len(g.queue) && bytes < bundleBytes; count++ {
		bytes += len(g.queue[count].Payload)
		delete(g.queued, maphash.Bytes(hashSeed, g.queue[count].Payload))
	}
	parcels := g.queue[:count:count]
	g.queue, g.bytes = g.queue[count:], g.bytes-bytes
	if count > 0 {
		if time.Since(g.sentAt) >= takeTimeout {
			g.inFlight = 0
		}
		g.inFlight, g.sentAt = min(g.inFlight+1, bundlesInFlight), time.Now()
	}
	g.schedule()
	g.mutex.Unlock()
	if count > 0 {
		g.send(parcels)
	}
}
