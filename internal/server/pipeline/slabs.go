package pipeline

import (
	"context"
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

var errNoSlabs = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
	`No node can build the slabs that this query runs on, and "ration status" tells an operator why. Nothing was charged. Retry with the same ID.`)

// awaitSlabs holds back a job that is about to pay, outside the window and without its memory. It returns at once for any other.
func (s *Service) awaitSlabs(ctx context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	if pays, err := s.isAboutToPay(ctx, user, p, request); !pays {
		return err
	}
	if !t.stepAside(s.Admission, len(request.Text)) {
		return admission.ErrTooManyOpen
	}
	t.giant.Release()
	t.memory.Release()
	if !s.Rows.AwaitSlabs(ctx, p.dataset.ID, p.Days) {
		return errNoSlabs
	}
	return s.executor.reserveMemory(ctx, t, p.Plan)
}

// isAboutToPay is false for a retry, for a job that an earlier answer serves, and for one that would wait or be refused.
func (s *Service) isAboutToPay(ctx context.Context, user *catalog.User, p prepared, request *client.Request) (bool, error) {
	if request.ReuseOnly || request.AwaitsFree {
		return false, nil
	}
	if earlier, err := s.Ledger.Earlier(ctx, user, request, nil); earlier != nil || err != nil {
		return false, err
	}
	prospect, err := s.Ledger.Check(ctx, user, p.dataset, request)
	if err != nil {
		return false, nil //nolint:nilerr // its home decides what becomes of a job whose shards are out of reach
	}
	quote := apitypes.Quote{Reused: prospect.Reusable}
	if prospect.Whole != nil && !quote.Reused && s.quoteWholes(ctx, &quote, user, p, prospect.Whole) != nil {
		return false, nil //nolint:nilerr // and of one whose whole answer is
	}
	return !quote.Reused && prospect.Verdict == nil, nil
}
