package leader

import (
	"errors"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// Somebody may pay for a whole answer while a job that it holds is waiting, and no node need be asking after that job.
// So before the home tries such a job, its own node works the excerpt out.

// Excerpter is what an Env also does if its node can read answers.
type Excerpter interface {
	// Excerpt works a waiting job's answer out from a whole one. It returns nil if that cannot be done, and an error if it cannot yet. It may block.
	Excerpt(job *pb.Job, whole *pb.Record) (*pb.Derived, error)
}

// mostExcerpting bounds the excerpts that a leader has its node work out at once.
const mostExcerpting = 8

// offeredWhole is the whole answer that a waiting job last found, and until when the job awaits its excerpt rather than pay.
type offeredWhole struct {
	paid  pb.Key
	until time.Time
}

// wholeToTry returns the record of a whole answer that a waiting job may yet get an excerpt of, or nil.
func (l *leader) wholeToTry(job *pb.Job) *pb.Record {
	if _, reads := l.env.(Excerpter); !reads {
		return nil
	}
	whole := pb.Decode[pb.Record](l.wholeRecord(job))
	if whole == nil {
		return nil
	}
	offered := &l.noteOn(job.Key()).whole
	if offered.paid != whole.Job.Key() {
		*offered = offeredWhole{whole.Job.Key(), l.now.Add(ledger.LongestWaitForFree)}
	}
	if !l.pending(offered.until, ledger.LongestWaitForFree) {
		return nil
	}
	return whole
}

// startOrExcerpt is start for a job that has waited.
func (l *leader) startOrExcerpt(a *attempt, job *pb.Job) {
	whole := l.wholeToTry(job)
	if whole == nil || l.isPast(job.UntilMillis) {
		l.start(a, job)
		return
	}
	a.key, a.claim, a.startedAt = job.Key(), job.Claim, l.now
	l.attempts[a.key] = a
	putOff := func() {
		a.block().Unchecked = true
		l.endAttempt(a, state.Result{})
	}
	if l.excerpting == mostExcerpting {
		l.noteOn(a.key).whole.until = l.now.Add(ledger.LongestWaitForFree) // a queue is no reason to pay
	}
	if whole.Draw.AnswerSha256 == nil || l.excerpting == mostExcerpting {
		putOff()
		return
	}
	l.excerpting++
	env, finished := l.env, l.finished
	env.Go(func() {
		derived, err := env.(Excerpter).Excerpt(job, whole)
		finished <- func() {
			l.excerpting--
			if errors.Is(err, ledger.ErrOutOfReach) && !l.mayWaitForCopy(a, whole) {
				err = nil
			}
			switch {
			case err != nil || l.Waiter(a.key) == nil:
				putOff()
				return
			case derived == nil:
				l.noteOn(a.key).whole.until = time.Time{}
			default:
				job.Derived, job.DataVersion, job.DataHistory = derived, whole.Draw.DataVersion, whole.Draw.DataHistory
				a.encoded = pb.Encode(job)
			}
			l.start(a, job)
		}
		env.Wake(0)
	})
}
