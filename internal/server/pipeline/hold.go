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

// awaitSlabs holds a job back until a build has ended.
func (s *Service) awaitSlabs(ctx context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	return s.hold(ctx, user, p, request, t, func() error {
		if !s.Rows.AwaitSlabs(ctx, p.dataset.ID, p.Days) {
			return errNoSlabs
		}
		return nil
	})
}

// enterCluster gives a cohort job a place in the cluster's window, if its dataset has one. Only the wait for that ends with the request.
func (s *Service) enterCluster(asking, deciding context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	holders := s.Rows.FewHolders(p.dataset.ID)
	if holders == 0 {
		return nil
	}
	var isFull bool
	if t.place, isFull = s.Cluster.TryEnter(deciding, p.dataset.ID, holders); !isFull {
		return nil
	}
	return s.hold(deciding, user, p, request, t, func() (err error) {
		t.place, err = s.Cluster.Enter(asking, p.dataset.ID, holders)
		return err
	})
}

// hold has a job that is about to pay wait, outside the node's window and without its memory. It returns at once for any other.
func (s *Service) hold(ctx context.Context, user *catalog.User, p prepared, request *client.Request, t *turn, wait func() error) error {
	if pays, err := s.isAboutToPay(ctx, user, p, request); !pays {
		return err
	}
	if !t.stepAside(s.Admission, len(request.Text)) {
		return admission.ErrTooManyOpen
	}
	t.giant.Release()
	t.memory.Release()
	if err := wait(); err != nil {
		return err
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
