package leader

import (
	"time"

	"ration/internal/ledger/internal/pb"
)

// A pass knows a waiting job only by its claim. So the home also walks round its queue, and looks again
// at the jobs that another's answer has made free, whose stated reason is an outage, or whose token has expired.
// On its way it notes which have no data within reach.

// reviewedPerTick takes a turn about a millisecond, and goes round 150,000 jobs in under a minute.
const reviewedPerTick = 64

type review struct {
	// unreviewedTicket is where the walk goes on, or zero between two walks.
	unreviewedTicket uint64
	reviewedAt       time.Time
	replanning       replanning
	excerpting       int // see mostExcerpting
	asking           int // see mostAsking
	rechecks         rechecks
}

func (l *leader) reviewWaiting() {
	if l.unreviewedTicket == 0 && l.recently(l.reviewedAt, nudgeInterval) {
		return
	}
	seen := 0
	for waiter := range l.WaitersFrom(l.unreviewedTicket) {
		if seen == reviewedPerTick || !l.mayRetry() {
			l.unreviewedTicket = waiter.Ticket
			return
		}
		seen++
		key := waiter.Key()
		l.noteLackOfData(waiter)
		if l.attempts[key] == nil && l.needsReview(waiter) {
			l.retryInTurn(key, true)
		}
	}
	l.unreviewedTicket, l.reviewedAt = 0, l.now
}

func (l *leader) needsReview(waiter *pb.Waiter) bool {
	key := waiter.Key()
	if l.isUnawaited(key) && !l.recently(l.noteOn(key).checkedAt, unawaitedLife) {
		return true
	}
	record := l.Record(key)
	obstacle := record.Obstacle
	if note := l.notes[key]; note != nil && note.obstacle != nil {
		obstacle = note.obstacle
	}
	for _, shard := range obstacle.GetUnreachable() {
		if l.reachable(int(shard)) {
			return true
		}
	}
	if obstacle.GetNoData() && !l.stillLacksData(waiter) || obstacle.GetUnchecked() || !l.recallSearches(record.Job) {
		return true
	}
	return l.isPast(l.tokenEnd(record.Job)) || l.OriginalFor(record.Job) != nil || l.wholeToTry(record.Job) != nil
}
