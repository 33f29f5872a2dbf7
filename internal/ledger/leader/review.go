package leader

import (
	"cmp"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// A pass knows a waiting job only by its claim. So the home also walks round its queue, and looks again
// at the jobs that another's answer has made free, whose stated reason is an outage, whose token has expired, or whose analyst has lost some access.
// On its way it notes which have no data within reach.

// reviewedPerTick takes a turn about a millisecond, and goes round 150,000 jobs in under a minute.
const reviewedPerTick = 64

// unawaitedLife is how often the home looks at a job that is left out of passes for want of a connection, or whose reason may have ended.
const unawaitedLife = 30 * time.Second

type review struct {
	// unreviewedTicket is where the walk goes on, or zero between two walks.
	unreviewedTicket uint64
	reviewedAt       time.Time
}

func (l *leader) reviewWaiting() {
	if l.unreviewedTicket == 0 && l.recently(l.reviewedAt, nudgeInterval) {
		return
	}
	seen := 0
	for waiter := range l.WaitersFrom(l.unreviewedTicket) {
		if seen == reviewedPerTick || !l.mayRetry() || l.planning.isFull() {
			l.unreviewedTicket = waiter.Ticket
			return
		}
		seen++
		key := waiter.Key()
		l.noteLackOfData(waiter)
		if l.endsEarly(waiter) { // a deletion may have put that off
			l.expire(key)
		} else if l.attempts[key] == nil && l.needsReview(waiter) {
			l.retryInTurn(key, true)
		}
	}
	l.unreviewedTicket, l.reviewedAt = 0, l.now
}

func (l *leader) needsReview(waiter *pb.Waiter) bool {
	if l.Withdrawal(waiter) != 0 {
		return true
	}
	key := waiter.Key()
	record := l.Record(key)
	obstacle := record.Obstacle
	var known checked
	if note := l.notes[key]; note != nil {
		if note.unawaited && !l.recently(note.checkedAt, unawaitedLife) {
			return true // no pass would find that it can never fit
		}
		if l.mayHaveEnded(cmp.Or(note.obstacle, obstacle).GetVerdict(), note.catalogVersion) && !l.recently(note.checkedAt, unawaitedLife) {
			return true
		}
		obstacle, known = cmp.Or(note.obstacle, obstacle), note.checked
	} else if l.mayHaveEnded(obstacle.GetVerdict(), 0) {
		return true
	}
	for _, shard := range obstacle.GetUnreachable() {
		if l.reachable(int(shard)) {
			return true
		}
	}
	if obstacle.GetNoData() && !l.stillLacksData(waiter) || obstacle.GetUnchecked() {
		return true
	}
	job := record.Job
	if job.Reuse && l.env.Staleness(job, l.DataVersion(job.Claim)).FewerValues {
		if !l.recently(known.plannedAt, searchesLife) {
			return true
		}
		job.Searches, job.Wholes = known.searches, known.wholes
	}
	whole, _ := untriedWhole(l.Shard, job, known.useless)
	return l.isPast(l.tokenEnd(job)) || l.OriginalFor(job) != nil || whole != nil
}

// mayHaveEnded reports whether a verdict, from a version of the catalog, names something that can end without making its job fit.
func (l *leader) mayHaveEnded(verdict *budget.Verdict, catalogVersion uint64) bool {
	return verdict.GetReserved() && catalogVersion < l.CatalogVersion() || verdict.GetAwaitsVault() && l.reach == budget.InReach || verdict.GetInDoubt()
}
