package leader

import (
	"container/heap"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// After a withdrawal, the home has its node check each of that analyst's waiting jobs. It tries none of them until it has logged the result.

// Rechecker is what an Env also does if its node can check access.
type Rechecker interface {
	// CanRecheck does not block.
	CanRecheck() bool
	// IsAllowed reports whether a job's analyst may still send it, by a version of the catalog or a later one. It may block.
	IsAllowed(job *pb.Job, version uint64) (bool, error)
}

const (
	mostRechecking = 8
	// recheckPause follows a check that failed.
	recheckPause = time.Second
)

type rechecks struct {
	tickets []uint64 // of the jobs that are next
	running int
}

func (l *leader) awaitsRecheck(key pb.Key) bool {
	rechecker, checks := l.env.(Rechecker)
	return checks && l.Withdrawal(l.Waiter(key)) != 0 && rechecker.CanRecheck()
}

func (l *leader) recheckNext() {
	for r := &l.rechecks; r.running < mostRechecking && len(r.tickets) > 0; {
		waiter := l.WaiterWithTicket(r.tickets[0])
		if r.tickets = r.tickets[1:]; l.Withdrawal(waiter) != 0 {
			l.recheck(waiter)
		}
	}
}

// recheck ends a job that has come due by a withdrawal, or gives it back its own expiry.
func (l *leader) recheck(waiter *pb.Waiter) {
	l.rechecks.running++
	key, env, finished := waiter.Key(), l.env, l.finished
	job, withdrawal := l.Record(key).Job, l.Withdrawal(waiter)
	env.Go(func() {
		allowed, err := env.(Rechecker).IsAllowed(job, withdrawal)
		finished <- func() {
			defer l.recheckNext()
			switch l.rechecks.running--; {
			case err != nil:
				heap.Push(&l.expiries, expiry{(l.clock + recheckPause).Milliseconds(), waiter.Ticket})
			case !allowed:
				l.proposeEnd(key, pb.State_STATE_EXPIRED, func() {}) // which the shard makes a cancellation
			default:
				end := &pb.End{Analyst: key.Analyst, Id: key.ID, Outlasts: withdrawal}
				l.propose(&pb.Command{Kind: &pb.Command_End{End: end}}, func(state.Result) {
					if waiter := l.Waiter(key); waiter != nil {
						heap.Push(&l.expiries, expiryOf(l.Shard, waiter))
					}
				})
			}
		}
		env.Wake(0)
	})
}
