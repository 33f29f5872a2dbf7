package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// A database connection cancels its waiting job as it ends, unless its node dies first. So before the home tries such a job, it asks whether anybody still waits for it.
// A no may be wrong, since the connection's node can be paused or cut off, or have yet to hear that the job waits. So a no never ends a job.
// It only leaves the job out of passes, until somebody is found to wait for it.

// Awaiter is what an Env also does if its cluster has such connections.
type Awaiter interface {
	// IsAwaited reports whether a connection of any node waits for a job. It may block.
	IsAwaited(job pb.Key) bool
}

// mostAsking bounds the jobs that a leader asks about at once.
const mostAsking = 64

// unawaitedLife is how long after a no the home asks again by itself.
const unawaitedLife = 30 * time.Second

// isWatched reports whether some node waits for a job's end. That node may be reached only through a relay.
func (l *leader) isWatched(key pb.Key) bool {
	return slices.ContainsFunc(l.noteOn(key).watchers.list, func(w watcher) bool { return l.pending(w.until, ledger.WatchLife) })
}

func (l *leader) isUnawaited(key pb.Key) bool {
	note := l.notes[key]
	return note != nil && note.unawaited
}

// startIfAwaited is startWaiting, but only probes a connection's job that nobody is found to wait for.
func (l *leader) startIfAwaited(a *attempt, job *pb.Job) {
	awaiter, asks := l.env.(Awaiter)
	if !asks || job.Mark != ledger.ConnectionMark || l.isPast(job.UntilMillis) || l.isWatched(job.Key()) {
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
			if l.asking--; l.Waiter(key) == nil {
				end()
				return
			}
			note := l.noteOn(key)
			note.unawaited = !isAwaited && !l.isWatched(key)
			a.probe = a.probe || note.unawaited
			l.startWaiting(a, job)
		}
		env.Wake(0)
	})
}
