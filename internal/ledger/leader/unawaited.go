package leader

import (
	"cmp"
	"slices"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// A database connection cancels its waiting job as it ends, unless its node dies first. So before the home tries such a job, it asks whether anybody still waits for it.

// Awaiter is what an Env also does if its cluster has such connections.
type Awaiter interface {
	// IsAwaited reports whether a connection of any node waits for a job. It may block.
	IsAwaited(job pb.Key) bool
}

// mostAsking bounds the jobs that a leader asks about at once.
const mostAsking = 64

// startIfAwaited is startWaiting, but cancels a connection's job that nobody waits for when its turn comes.
func (l *leader) startIfAwaited(a *attempt, job *pb.Job) {
	awaiter, asks := l.env.(Awaiter)
	isWatching := func(w watcher) bool { return l.pending(w.until, ledger.WatchLife) } // its node may be reached only through a relay
	if !asks || job.Mark != ledger.ConnectionMark || l.isPast(job.UntilMillis) || slices.ContainsFunc(l.noteOn(job.Key()).watchers.list, isWatching) {
		l.startWaiting(a, job)
		return
	}
	a.key, a.claim, a.startedAt = job.Key(), job.Claim, l.now
	l.attempts[a.key] = a
	end := func() {
		a.block()
		l.endAttempt(a, state.Result{})
	}
	if l.asking == mostAsking {
		end()
		return
	}
	l.asking++
	env, finished, key := l.env, l.finished, a.key
	env.Go(func() {
		isAwaited := awaiter.IsAwaited(key)
		finished <- func() {
			switch l.asking--; {
			case l.Waiter(key) == nil:
				end()
			case isAwaited:
				l.startWaiting(a, job)
			case a.probe: // so its turn has not come
				a.obstacle = &pb.Obstacle{Verdict: cmp.Or(l.noteOn(key).obstacle, l.Record(key).Obstacle).GetVerdict()}
				end()
			default:
				l.noteOn(key).obstacle = &pb.Obstacle{Unawaited: true}
				l.proposeEnd(key, pb.State_STATE_CANCELLED, end)
			}
		}
		env.Wake(0)
	})
}
