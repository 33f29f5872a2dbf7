package leader

import (
	"container/heap"
	"slices"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// Patience runs on the shard's own clock, which is the sum of the time that its
// leaders have seen pass. So no machine's wrong time of day ends a job early, and
// a spell without a leader does not count against it.
const (
	// longestTurnGap is the most that the time between two turns counts for.
	longestTurnGap = 250 * time.Millisecond
	// clockInterval bounds the time that a new leader does not know to have passed.
	clockInterval = 10 * time.Second
	// These keep a long queue from holding up a turn for more than a few milliseconds.
	expiriesPerTick, sweptPerTick = 256, 4096
)

func (t *termState) advanceClock(now time.Time) {
	switch {
	case t.Format() == state.FormatV1:
		t.clock = time.Duration(now.UnixMilli()) * time.Millisecond // its expiries are times of day
	case !t.now.IsZero():
		t.clock += min(max(now.Sub(t.now), 0), longestTurnGap)
	}
	t.now = now
}

// expiry names its job by ticket, so that a job that has left is not kept alive.
type expiry struct {
	millis int64
	ticket uint64
}

// expiryOf makes a job due at once if its token is revoked, its access withdrawn, or one of its days retired. Ending it then cancels it. See endsEarly.
func expiryOf(s *state.Shard, waiter *pb.Waiter) expiry {
	if s.IsRetired(waiter.Claim) {
		return expiry{0, waiter.Ticket}
	}
	if s.HasLostAccess(waiter.Claim, waiter.RevokedAt) {
		return expiry{0, waiter.Ticket}
	}
	return expiry{waiter.ExpiryMillis, waiter.Ticket}
}

func allExpiries(s *state.Shard) (all expiries) {
	for waiter := range s.WaitersFrom(0) {
		all = append(all, expiryOf(s, waiter))
	}
	heap.Init(&all)
	return all
}

func (l *leader) expireJobs() {
	unlogged := l.clock - time.Duration(l.ClockMillis())*time.Millisecond
	if l.Waiting() > 0 && unlogged > clockInterval && len(l.entries) == 0 {
		l.openEntry(0)
	}
	l.sweepRevoked()
	for range expiriesPerTick {
		if len(l.expiries) == 0 || l.expiries[0].millis > l.clock.Milliseconds() {
			return
		}
		if waiter := l.WaiterWithTicket(heap.Pop(&l.expiries).(expiry).ticket); waiter != nil {
			l.expire(waiter.Key())
		}
	}
}

func retiresDays(change *pb.DatasetChange) bool {
	return change.Closed || slices.ContainsFunc(change.Changes, (*pb.DayChange).GetRetires)
}

// sweepRevoked goes on through the queue after a revocation or a retirement, and makes the jobs that it ends due.
func (l *leader) sweepRevoked() {
	if l.unsweptTicket == 0 {
		return
	}
	swept := 0
	for waiter := range l.WaitersFrom(l.unsweptTicket) {
		if swept == sweptPerTick {
			l.unsweptTicket = waiter.Ticket
			return
		}
		if l.endsEarly(waiter) {
			heap.Push(&l.expiries, expiryOf(l.Shard, waiter))
		}
		swept++
	}
	l.unsweptTicket = 0
}

// endsEarly reports whether something other than its patience is sure to end a waiting job. A withdrawal is left to the job's check.
func (t *termState) endsEarly(waiter *pb.Waiter) bool {
	return (t.HasLostAccess(waiter.Claim, waiter.RevokedAt) || t.IsRetired(waiter.Claim)) && t.Withdrawal(waiter) == 0 && !t.awaitsDeletion(waiter)
}

// expire ends a waiting job, after a last look for an answer that it can reuse.
func (l *leader) expire(key pb.Key) {
	waiter := l.Waiter(key)
	if waiter.ExpiryMillis > l.clock.Milliseconds() && !l.endsEarly(waiter) { // what made it due has been undone, or may be
		heap.Push(&l.expiries, expiry{waiter.ExpiryMillis, waiter.Ticket})
		return
	}
	end := func() { l.proposeEnd(key, pb.State_STATE_EXPIRED, nil, func() {}) }
	if l.attempts[key] == nil && l.OriginalFor(l.Record(key).Job) != nil {
		if running := l.retry(key, true); running != nil {
			running.then(end)
			return
		}
	}
	end()
}

// tokenEnd returns when the token that sent a job expires, or 0. A job from before
// format 3 does not say, so it stands while its analyst has any token.
func (t *termState) tokenEnd(job *pb.Job) (millis int64) {
	if job.Plan != nil {
		return job.UntilMillis
	}
	return t.env.TokensEnd(job.Claim.Analyst, t.CatalogVersion())
}

func (t *termState) isPast(untilMillis int64) bool {
	return untilMillis != 0 && t.now.UnixMilli() >= untilMillis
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
