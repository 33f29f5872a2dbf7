package pgwire

import (
	"context"
	"errors"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/server/pipeline"
)

// A session's waiting job pays only if a session accepts its home's invitation, which one does only while its client
// is there. So nothing hangs on how soon a job is cancelled, and a session that leaves cancels it only when it is sure
// that no other waits. See journal/doubt-never-charges.md.

const (
	// waitStep is how long a session waits for a job before it checks its token again.
	waitStep = 5 * time.Second
	// A session goes on waiting for outagePatience after its job's shard has lost its majority, and asks every outagePause.
	outagePatience, outagePause = time.Minute, 500 * time.Millisecond
	// A node tries every desertPause, for up to desertPatience, to cancel a job that its session has left.
	desertPause, desertPatience = 2 * time.Second, 10 * time.Minute
)

// errJoinedTooLate is for a session that joined a job just as its last one left.
var errJoinedTooLate = errors.New("the job was already being cancelled")

func isFinishing(err error) bool { return apitypes.HasCode(err, apitypes.CodeFinishing) }

// whileWanted returns the open request's context for a call that could make a query pay.
func (s *session) whileWanted(wanted context.Context) context.Context {
	return client.WithConnection(s.request.ctx, func() bool { return wanted.Err() == nil && !s.counted.HasHungUp() })
}

// await follows a job to its end. Until the job has paid, the session leaves it if its query is cancelled or its client goes.
func (s *session) await(wanted context.Context, id string, isPaid bool) (outcome pipeline.Outcome, err error) {
	job := awaitedJob{User: s.user.Name, ID: id}
	s.Waiters.add(job, 1)
	leave := sync.OnceFunc(func() { s.Waiters.add(job, -1) })
	defer leave()
	var silentSince time.Time // zero while the shard answers
	for {
		awaited := wanted
		if isPaid {
			awaited = context.WithoutCancel(wanted)
		}
		err = s.carryOn()
		if errors.Is(err, errGone) && !isPaid {
			leave()
			go s.desertOnceSure(s.running, s.user, job)
		}
		if err != nil {
			return pipeline.Outcome{}, err
		}
		isCut := false
		if awaited.Err() == nil {
			outcome, isCut, err = s.waitOnce(wanted, awaited, id)
			if err == nil && outcome.Deserted && awaited.Err() == nil {
				return outcome, errJoinedTooLate
			}
			if s.outlastsOutage(awaited, err, &silentSince) {
				continue
			}
		} else {
			leave()
			if outcome, err = s.cancelQuery(job); !isFinishing(err) {
				return outcome, err
			}
		}
		isPaid = isPaid && outcome.State != apitypes.Waiting || isFinishing(err) // a veto takes a charge back
		if outcome.State != apitypes.Waiting && !isFinishing(err) && !errors.Is(err, catalog.ErrAccessChanged) && (err == nil || !isCut) {
			return outcome, err
		}
	}
}

// outlastsOutage reports whether to ask again after an error, and pauses first if so. A node that has just woken, or
// whose shard is electing a leader, finds no majority for a moment, and the job is still queued.
func (s *session) outlastsOutage(wanted context.Context, err error, since *time.Time) bool {
	if !apitypes.HasCode(err, "no_majority") {
		*since = time.Time{}
		return false
	}
	if since.IsZero() {
		*since = time.Now()
		s.notice("The job's ledger shard has no majority just now. The query waits up to a minute for that.")
	}
	_ = admission.Sleep(wanted, outagePause) // the caller sees a cancellation for itself
	return time.Since(*since) < outagePatience
}

// cancelQuery is for a session that has left a job, and whose client is still there. If the job has paid meanwhile, it returns that outcome.
func (s *session) cancelQuery(job awaitedJob) (pipeline.Outcome, error) {
	switch s.Waiters.whoWaits(s.request.ctx, job) {
	case somebody:
		return pipeline.Outcome{}, refuse(stateCancelled, "the query was cancelled here, but job %s goes on for another of your connections, and may be charged", job.ID)
	case nobody:
		return s.Jobs.Desert(s.request.ctx, s.user, job.ID)
	}
	go s.desertOnceSure(s.running, s.user, job)
	if outcome, err := s.Jobs.Get(s.request.ctx, s.user, job.ID, 0); err != nil || outcome.State != apitypes.Waiting {
		return outcome, err
	}
	return pipeline.Outcome{}, refuse(stateCancelled, "the query was cancelled, and has paid nothing. Job %s stays queued, since a node does not answer, "+
		"but is charged only if another of your connections waits for it", job.ID)
}

// desertOnceSure cancels a job that a session has left, once every node has said that no other waits for it.
func (s *Server) desertOnceSure(running context.Context, user *catalog.User, job awaitedJob) {
	ctx, cancel := context.WithTimeout(admission.For(running, user.ID), desertPatience)
	defer cancel()
	s.Waiters.deserting.Store(job, ctx)
	defer s.Waiters.deserting.CompareAndDelete(job, ctx)
	for s.Waiters.deserting.CompareAndSwap(job, ctx, ctx) { // until a later session's call takes over
		switch s.Waiters.whoWaits(ctx, job) {
		case somebody:
			return
		case nobody:
			if _, err := s.Jobs.Desert(ctx, user, job.ID); err == nil || catalog.IsOutOfStanding(err) {
				return
			}
		case unknown:
		}
		if admission.Sleep(ctx, desertPause) != nil {
			return
		}
	}
}

// waitOnce waits for a step. That is cut short when the job is no longer awaited, the client goes or the node stops.
// It lets the job pay only while the query is wanted.
func (s *session) waitOnce(wanted, awaited context.Context, id string) (_ pipeline.Outcome, isCut bool, _ error) {
	ctx, cancel := context.WithCancel(s.whileWanted(wanted))
	defer cancel()
	defer context.AfterFunc(awaited, cancel)()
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
