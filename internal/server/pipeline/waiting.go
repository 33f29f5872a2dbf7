package pipeline

import (
	"context"
	"encoding/json"
	"errors"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/server/admission"
)

// answerWaiting tries every job that waits for a dataset's budget against its tables.
// A shard that is down does not hold up the others.
func (s *Service) answerWaiting(ctx context.Context, dataset *catalog.Dataset) (failure error) {
	for _, home := range ledger.ShardsOf(client.LoadedDays(dataset), s.Ledger.Shards()) {
		for next := uint64(1); next != 0; {
			if s.Catalog.View().DatasetByID(dataset.ID) != dataset {
				return nil // buying comes first, and the next round starts again
			}
			var jobs []*client.Job
			var err error
			jobs, next, err = s.Ledger.Waiting(ctx, home, dataset.ID, next)
			var tries errgroup.Group
			tries.SetLimit(listsAtOnce)
			for _, waiting := range jobs {
				tries.Go(func() error { return s.tryTables(ctx, waiting) })
			}
			failure = errors.Join(failure, err, tries.Wait())
		}
	}
	return failure
}

// tryTables returns an error only if another try may answer the job.
func (s *Service) tryTables(ctx context.Context, waiting *client.Job) error {
	var request apitypes.JobRequest
	view := s.Catalog.View()
	user := view.User(uint32(waiting.Claim.Analyst))
	if user == nil || json.Unmarshal(waiting.Text, &request) != nil {
		return nil
	}
	ctx = admission.For(ctx, user.ID)
	p, err := s.prepareWith(ctx, view, request)
	if err != nil || p.Days != waiting.Claim.Days {
		return nil
	}
	t := &turn{ctx: ctx, clock: newStopwatch()}
	defer t.end()
	if err := s.reserveMemory(ctx, t, p.Plan); err != nil {
		return err
	}
	planned := p.request(user, waiting.ID, request)
	planned.Text = waiting.Text
	planned.Derived, err = s.derive(ctx, p.dataset, s.matchTables(ctx, p, request))
	if planned.Derived == nil {
		return err
	}
	if _, err = s.decideDerived(ctx, user, planned); errors.Is(err, catalog.ErrRevokedToken) {
		return nil
	}
	return err
}
