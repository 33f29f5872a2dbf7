package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"runtime"

	"ration/internal/column"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/server/admission"
	"ration/internal/server/answerstore"
)

// stackBytes is a frame that makes the runtime choose a stack of 16 KiB.
const stackBytes = 10 << 10

// computeCharged starts on a job that this request was charged for, and ends its turn.
// The work is put off at its deadline, or if the token is revoked.
func (s *Service) computeCharged(release *client.Release, plan *query.Plan, t *turn) *client.Computation {
	computation, started := s.Ledger.Finish(release, func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		growStack()
		s.finish(release, plan, t, publish, end)
	})
	if !started {
		t.end()
	}
	return computation
}

// backgroundWork is for a job that another request was charged for. The work has no
// deadline, since the job must be finished, but little runs at once.
func (s *Service) backgroundWork(release *client.Release) client.Work {
	return func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		t := &turn{ctx: admission.For(s.ctx, uint32(release.Request.Claim.Analyst))}
		plan, err := s.prepareCharged(release, t)
		if err != nil {
			t.end()
			end(client.StoredAnswer{}, s.putOff(err))
			return
		}
		s.finish(release, plan, t, publish, end)
	}
}

func (s *Service) prepareCharged(release *client.Release, t *turn) (plan *query.Plan, err error) {
	t.place, err = s.Admission.Background(t.ctx)
	if err == nil {
		t.ctx = admission.For(s.ctx, admission.Absentees)
		plan, err = s.replan(t.ctx, &release.Request)
	}
	if err == nil {
		err = s.reserveMemory(t.ctx, t, plan)
	}
	return plan, err
}

// finish computes and publishes a charge's answer, and begins to store it. It ends the turn.
func (s *Service) finish(release *client.Release, plan *query.Plan, t *turn, publish func(client.Answer), end func(client.StoredAnswer, error)) {
	answer, err := s.compute(release, plan, t)
	if err != nil {
		t.end()
		end(client.StoredAnswer{}, s.putOff(err))
		return
	}
	publish(answer)
	t.computed(len(answer.JSON))
	// An answer that is out is stored whatever becomes of its request or token.
	ctx, size := admission.For(s.ctx, uint32(release.Request.Claim.Analyst)), len(answer.JSON)
	stored := func(key answerstore.Key, storedBytes int, err error) {
		t.end()
		if err != nil {
			end(client.StoredAnswer{}, s.putOff(err))
			return
		}
		s.Admission.Stored(ctx, storedBytes)
		end(client.StoredAnswer{Millis: key.Millis, SHA256: key.SHA256, Stripe: key.Stripe, Bytes: size}, nil)
	}
	s.Answers.PutThen(ctx, release.ChargedMillis, answer.SHA256, answer.JSON, stored)
}

// putOff notes why a try at a charged job failed. Its home will ask for another.
func (s *Service) putOff(err error) error {
	if s.ctx.Err() == nil {
		s.Logger.Debug("a charged job is put off", "error", err)
		s.metrics.putOff.Inc()
	}
	return err
}

// growStack gives a new goroutine the stack that a job needs. Growing it later, in
// steps and with many frames to move, takes a twentieth of a small job's time.
//
//go:noinline
func growStack() {
	var frame [stackBytes]byte
	runtime.KeepAlive(&frame)
}

// compute is the only place where noise meets real rows, and it takes a committed charge.
func (s *Service) compute(release *client.Release, plan *query.Plan, t *turn) (answer client.Answer, err error) {
	if err := s.awaitCatalog(t.ctx, release.Data.Version); err != nil {
		return answer, err
	}
	dataset, err := client.PinnedData(s.Catalog.View(), release.Request.Dataset, plan.Days, release.Data)
	if err != nil {
		return answer, err
	}
	exact, err := s.Blocks.Scan(t.ctx, dataset, plan.Scan)
	if err != nil {
		return answer, err
	}
	scanned := binary.BigEndian.AppendUint64(nil, dataset.History(release.Data.Version))
	var failure error
	err = s.Admission.Cores.Compute(t.ctx, plan.Work.ReleaseTime, func() { answer, failure = s.evaluate(plan, exact, *release.Seed, scanned) })
	return answer, errors.Join(err, failure)
}

// awaitCatalog waits a while for a version of the catalog that a home has.
func (s *Service) awaitCatalog(ctx context.Context, version uint64) error {
	if s.Catalog.View().Version >= version {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return s.Catalog.Await(ctx, version)
}

// evaluate outlives a bug in an analyst's expressions. The home passes an unfinished
// job to every node in turn, so a panic would end them all.
func (s *Service) evaluate(plan *query.Plan, exact *column.Partial, seed privacy.Seed, scanned []byte) (_ client.Answer, err error) {
	defer func() {
		if recover() != nil { // its value may hold exact numbers, and so may a stack's arguments
			s.Logger.Error("a charged job's answer cannot be computed: this is a bug in Ration")
			err = errors.New("evaluating the answer failed")
		}
	}()
	json := plan.Release(exact, seed, scanned)
	return client.Answer{JSON: json, SHA256: sha256.Sum256(json)}, nil
}
