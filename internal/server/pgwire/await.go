package pgwire

import (
	"context"
	"errors"
	"sync"
	"time"

	"ration/internal/admission"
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
			outcome, err = s.insist(func(ctx context.Context) (pipeline.Outcome, error) { return s.Jobs.Cancel(ctx, s.user, id) })
			if !isFinishing(err) {
				return outcome, err
			}
		}
		isPaid = isPaid || isFinishing(err)
		if outcome.State != apitypes.Waiting && !isFinishing(err) && !errors.Is(err, catalog.ErrAccessChanged) && (err == nil || !isCut) {
			return outcome, err
		}
	}
}

// insist runs a call under the open request, which has had its turn. If that has no time left, as after a pause, it runs it under a new one.
func (s *session) insist(call func(context.Context) (pipeline.Outcome, error)) (pipeline.Outcome, error) {
	outcome, err := call(s.request.ctx)
	if err == nil || !errors.Is(err, admission.ErrOverloaded) && s.request.ctx.Err() == nil {
		return outcome, err
	}
	if err := s.enter(); err != nil {
		return outcome, err
	}
	return call(s.request.ctx)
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

// carryOn opens the next request of a long wait.
func (s *session) carryOn() error {
	switch {
	case s.lifetime.Err() != nil:
		return errStopping
	case s.isGone():
		return errGone
	}
	return s.admitStatement()
}
