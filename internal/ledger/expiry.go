package ledger

import (
	"container/heap"
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

// Patience runs on the shard's own clock, which is the sum of the time that its
// leaders have seen pass. So no machine's wrong time of day ends a job early, and
// a spell without a leader does not count against it.
const (
	// longestTurnGap is the most that the time between two turns counts for.
	longestTurnGap = 250 * time.Millisecond
	// clockInterval bounds the time that a new leader does not know to have passed.
	clockInterval   = 10 * time.Second
	expiriesPerTick = 2000
)

func (l *leader) advanceClock(now time.Time) {
	switch {
	case l.format == formatV1:
		l.clock = time.Duration(now.UnixMilli()) * time.Millisecond // its expiries are times of day
	case !l.now.IsZero():
		l.clock += min(max(now.Sub(l.now), 0), longestTurnGap)
	}
	l.now = now
}

// expiry names its job by ticket, so that a job that has left is not kept alive.
type expiry struct {
	millis int64
	ticket uint64
}

// expiryOf makes a job due at once if its token is revoked. Ending it then cancels it.
func (s *shard) expiryOf(waiter *pb.Waiter) expiry {
	if s.isRevoked(waiter.Claim.Analyst, waiter.RevokedAt) {
		return expiry{0, waiter.Ticket}
	}
	return expiry{waiter.ExpiryMillis, waiter.Ticket}
}

func (s *shard) allExpiries() (all expiries) {
	for waiter := range s.waiting.from(0) {
		all = append(all, s.expiryOf(waiter))
	}
	heap.Init(&all)
	return all
}

func (l *leader) expireJobs() {
	unlogged := l.clock - time.Duration(l.clockMillis)*time.Millisecond
	if len(l.waiting.byKey) > 0 && unlogged > clockInterval && len(l.entries) == 0 {
		l.openEntry(0)
	}
	for range expiriesPerTick {
		if len(l.expiries) == 0 || l.expiries[0].millis > l.clock.Milliseconds() {
			return
		}
		if waiter := l.waiting.withTicket(heap.Pop(&l.expiries).(expiry).ticket); waiter != nil {
			l.proposeEnd(waiterKey(waiter), pb.State_STATE_EXPIRED, func([]byte) {})
		}
	}
}

// expiries is a heap, soonest first.
type expiries []expiry

func (e expiries) Len() int           { return len(e) }
func (e expiries) Less(i, j int) bool { return e[i].millis < e[j].millis }
func (e expiries) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *expiries) Push(item any)     { *e = append(*e, item.(expiry)) }
func (e *expiries) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
