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
	bundleBytes     = 384 << 10
	// takeTimeout is when a bundle that was never taken counts as lost.
	takeTimeout = 250 * time.Millisecond
	queueBytes  = 16 << 20
)

// gatherer is a queue that sends what it has at most once a beat.
type gatherer struct {
	clock Clock
	send  func([]*Message)
	// awaitsTaking is set on a relay's queue for the leader.
	awaitsTaking bool

	mutex sync.Mutex
	queue []*Message
	bytes int
	// queued has the hashes of the payloads in queue, to drop their resends.
	queued   map[uint64]bool
	inFlight int
	beat     time.Duration
	sentAt   time.Duration
	// dueAt is when the next bundle leaves, or zero. A timer for another time is stale.
	dueAt time.Duration
}

func (g *gatherer) add(message *Message, beat time.Duration) {
	hash := xxhash.Sum64(message.Payload)
	g.update(func() {
		if g.queued[hash] || g.bytes > queueBytes {
			return
		}
		if g.queued == nil {
			g.queued = map[uint64]bool{}
		}
		g.queued[hash], g.bytes, g.beat = true, g.bytes+len(message.Payload), beat
		g.queue = append(g.queue, message)
	})
}

// taken follows a leader's turn, if beat is not zero, and keeps in step with it.
func (g *gatherer) taken(bundles int, beat time.Duration) {
	g.update(func() {
		g.inFlight = max(0, g.inFlight-bundles)
		if beat > 2*headStart {
			g.sentAt = g.clock.Elapsed() - headStart
		}
	})
}

// update makes a change under the mutex. Then it sends a bundle if one is due, and sets the timer for the next.
func (g *gatherer) update(change func()) {
	g.mutex.Lock()
	change()
	now := g.clock.Elapsed()
	var messages []*Message
	if len(g.queue) > 0 && now >= g.nextAt() {
		messages = g.nextBundle(now)
	}
	if dueAt := g.nextAt(); len(g.queue) > 0 && (g.dueAt == 0 || dueAt < g.dueAt) {
		g.dueAt = dueAt
		g.clock.After(dueAt-now, func() {
			g.update(func() {
				if g.dueAt == dueAt {
					g.dueAt = 0
				}
			})
		})
	}
	g.mutex.Unlock()
	if messages != nil {
		g.send(messages)
	}
}

func (g *gatherer) nextAt() time.Duration {
	if g.inFlight == bundlesInFlight {
		return g.sentAt + takeTimeout
	}
	return g.sentAt + g.beat
}

func (g *gatherer) nextBundle(now time.Duration) []*Message {
	count, bytes := 0, 0
	for ; count < len(g.queue) && bytes < bundleBytes; count++ {
		bytes += len(g.queue[count].Payload)
		delete(g.queued, xxhash.Sum64(g.queue[count].Payload))
	}
	messages := g.queue[:count:count]
	g.queue, g.bytes = g.queue[count:], g.bytes-bytes
	if now-g.sentAt >= takeTimeout {
		g.inFlight = 0
	}
	if g.awaitsTaking {
		g.inFlight++
	}
	g.sentAt = now
	return messages
}
