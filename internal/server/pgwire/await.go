package pgwire

import (
	"context"
	"errors"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/pipeline"
)

// waitStep is how long a session waits for a job before it checks its token again.
const waitStep = 5 * time.Second

// errJoinedTooLate is for a session that joined a job just as its last one left.
var errJoinedTooLate = errors.New("the job was already being cancelled")

func isFinishing(err error) bool { return apitypes.HasCode(err, apitypes.CodeFinishing) }

// await follows a job to its end. Until the job has paid, it is cancelled once no session wants it.
func (s *session) await(wanted context.Context, id string, isPaid bool) (outcome pipeline.Outcome, err error) {
	job := awaitedJob{User: s.user.Name, ID: id}
	s.Waiters.add(job, 1)
	joinedAt := time.Now()
	leave := sync.OnceValue(func() int { return s.Waiters.add(job, -1) })
	defer leave()
	for {
		if isPaid {
			wanted = context.WithoutCancel(wanted)
		}
		err = s.carryOn()
		isGone := errors.Is(err, errGone)
		if err != nil && (isPaid || !isGone) {
			return pipeline.Outcome{}, err
		}
		isCut, now := false, time.Now()
		switch {
		case wanted.Err() == nil && !isGone:
			outcome, isCut, err = s.waitOnce(wanted, id)
			if err == nil && outcome.State == apitypes.Cancelled && wanted.Err() == nil && !s.isGone() && s.wasGivenUpBefore(id, joinedAt) {
				return outcome, errJoinedTooLate
			}
		case leave() > 0 || s.Waiters.isAwaitedElsewhere(s.request.ctx, job):
			return pipeline.Outcome{}, refuse(stateCancelled, "the query was cancelled here, but job %s goes on for another of your connections, and may be charged", id)
		default:
			s.Waiters.giveUp(job, now)
			if outcome, err = s.Jobs.Cancel(s.request.ctx, s.user, id); !isFinishing(err) {
				return outcome, err
			}
		}
		isPaid = isPaid || isFinishing(err)
		if outcome.State != apitypes.Waiting && !isFinishing(err) && !errors.Is(err, catalog.ErrAccessChanged) && (err == nil || !isCut) {
			return outcome, err
		}
	}
}

// waitOnce waits for a step. That is cut short when the query is no longer wanted, the client goes or the node stops.
func (s *session) waitOnce(wanted context.Context, id string) (_ pipeline.Outcome, isCut bool, _ error) {
	ctx, cancel := context.WithCancel(s.request.ctx)
	defer cancel()
	defer context.AfterFunc(wanted, cancel)()
	defer s.whenGone(cancel)()
	outcome, err := s.Jobs.Get(ctx, s.user, id, waitStep)
	return outcome, ctx.Err() != nil && s.request.ctx.Err() == nil || s.lifetime.Err() != nil, err
}

// carryOn opens the next request of a long wait. A client that has gone gets one too, since
// the last may have no time left to queue for the job's cancellation.
func (s *session) carryOn() error {
	if s.lifetime.Err() != nil {
		return errStopping
	}
	if err := s.admitStatement(); err != nil || !s.isGone() {
		return err
	}
	return errGone
}
