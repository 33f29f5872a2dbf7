package pipeline

import (
	"context"
	"net/http"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

// longestWaitAfterCharge leaves a job most of the five minutes in which it is promised to run.
const longestWaitAfterCharge = 2 * time.Minute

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

// windowHolders returns the number of holders that sizes the cluster's window for a job, or 0 if the job needs no place there.
func (c *Config) windowHolders(dataset *catalog.Dataset, plan *query.Plan) int {
	if plan.Program == nil && !plan.UsesLanes() {
		return 0
	}
	return c.Rows.FewHolders(dataset.ID)
}

// enterCluster gives a job a place in the cluster's window, if it needs one. Only the wait for that ends with the request.
func (s *Service) enterCluster(asking, deciding context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	holders := s.windowHolders(p.dataset, p.Plan)
	if holders == 0 {
		return nil
	}
	var isFull bool
	if t.place, isFull = s.Cluster.TryEnter(deciding, p.dataset.ID, holders); !isFull {
		return nil
	}
	return s.hold(deciding, user, p, request, t, func() (err error) {
		s.metrics.heldBack.Inc()
		t.place, err = s.Cluster.Enter(asking, p.dataset.ID, holders)
		return err
	})
}

// keepPlace has a charged job keep its place in the cluster's window, or first wait for one. Many jobs
// can be charged at once without one, as when a shard comes back from a stall, or when budget is unlocked.
func (ex *executor) keepPlace(t *turn, dataset *catalog.Dataset, plan *query.Plan, requestBytes int) {
	holders := ex.windowHolders(dataset, plan)
	if holders > 0 && t.place.HasLapsed() {
		if t.place.Leave(); t.madeCharge {
			t.stepAside(ex.Admission, requestBytes)
		}
		ex.awaitingPlaces.Add(1)
		defer ex.awaitingPlaces.Add(-1)
		ctx, cancel := context.WithTimeout(t.ctx, longestWaitAfterCharge)
		defer cancel()
		t.place, _ = ex.Cluster.Enter(ctx, dataset.ID, holders) // a charged job goes ahead even without one
	}
	t.ctx = t.place.Keep(t.ctx)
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
