package relay

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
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
	clock Clock
	send  func([]*Message)

	mutex sync.Mutex
	queue []*Message
	bytes int
	// queued has the hashes of the payloads in queue, to drop their resends.
	queued   map[uint64]bool
	inFlight int
	sentAt   time.Duration
	// dueAt is when the next bundle leaves, or zero. A timer for another time is stale.
	dueAt time.Duration
}

func (g *gatherer) add(message *Message) {
	hash := xxhash.Sum64(message.Payload)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queued[hash] || g.bytes > queueBytes {
		return
	}
	if g.queued == nil {
		g.queued = map[uint64]bool{}
	}
	g.queued[hash], g.bytes = true, g.bytes+len(message.Payload)
	g.queue = append(g.queue, message)
	g.schedule()
}

func (g *gatherer) taken() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlight = max(0, g.inFlight-1)
	g.schedule()
}

// schedule sets the timer for the next bundle. The mutex must be held.
func (g *gatherer) schedule() {
	dueAt := g.sentAt + beat
	if g.inFlight == bundlesInFlight {
		dueAt = g.sentAt + takeTimeout
	}
	if len(g.queue) == 0 || dueAt == g.dueAt {
		return
	}
	g.dueAt = dueAt
	g.clock.After(max(0, dueAt-g.clock.Elapsed()), func() {
		if messages := g.nextBundle(dueAt); messages != nil {
			g.send(messages)
		}
	})
}

// nextBundle takes from the queue what a timer for dueAt should send.
func (g *gatherer) nextBundle(dueAt time.Duration) []*Message {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if dueAt != g.dueAt {
		return nil
	}
	count, bytes := 0, 0
	for ; count < len(g.queue) && bytes < bundleBytes; count++ {
		bytes += len(g.queue[count].Payload)
		delete(g.queued, xxhash.Sum64(g.queue[count].Payload))
	}
	messages := g.queue[:count:count]
	g.queue, g.bytes = g.queue[count:], g.bytes-bytes
	now := g.clock.Elapsed()
	if now-g.sentAt >= takeTimeout {
		g.inFlight = 0
	}
	g.inFlight, g.sentAt, g.dueAt = min(g.inFlight+1, bundlesInFlight), now, 0
	g.schedule()
	return messages
}
