package pipeline

import (
	"context"
	"net/http"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// longestWaitAfterCharge leaves a job most of the five minutes in which it is promised to run.
const longestWaitAfterCharge = 2 * time.Minute

var errNoSlabs = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
	`No node can build the slabs that this query runs on, and "ration status" tells an operator why. Nothing was charged. Retry with the same ID.`)

// awaitRoom holds a job back until its scans could begin, so that an overload refuses it before its charge.
func (s *Service) awaitRoom(asking, deciding context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	if err := s.awaitSlabs(deciding, user, p, request, t); err != nil {
		return err
	}
	if err := s.lengthen(asking, deciding, user, p, request, t); err != nil {
		return err
	}
	err := s.enterCluster(asking, deciding, user, p, request, t)
	if t.place != nil {
		s.Rows.ExpectScan(p.dataset.ID)
	}
	return err
}

// awaitSlabs holds a job back until a build has ended, if it would need another.
func (s *Service) awaitSlabs(ctx context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	if !p.UsesLanes() || !s.Rows.MustAwaitSlabs(p.dataset.ID, p.Days) {
		return nil
	}
	return s.hold(ctx, user, p, request, t, func() error {
		if !s.Rows.AwaitSlabs(ctx, p.dataset.ID, p.Days) {
			return errNoSlabs
		}
		return nil
	})
}

// needsPlace reports whether a job needs one in the cluster's window, as its dataset is placed now.
func (c *Config) needsPlace(t *turn) bool {
	t.demand.Holders = c.Rows.FewHolders(t.demand.Dataset)
	return c.Cluster.Bounds(t.demand)
}

// enterCluster gives a job a place in the cluster's window, if it needs one. Only the wait for that ends with the request.
func (s *Service) enterCluster(asking, deciding context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	if !s.needsPlace(t) {
		return nil
	}
	var isFull bool
	if t.place, isFull = s.Cluster.TryEnter(deciding, t.demand); !isFull {
		return nil
	}
	return s.hold(deciding, user, p, request, t, func() (err error) {
		s.metrics.heldBack.Inc()
		t.place, err = s.Cluster.Enter(asking, t.demand)
		return err
	})
}

// keepPlace has a charged job keep its place in the cluster's window, or first wait for one. Many jobs
// can be charged at once without one, as when a shard comes back from a stall, or when budget is unlocked.
func (ex *executor) keepPlace(t *turn, requestBytes int) {
	if ex.needsPlace(t) && t.place.HasLapsed() {
		if t.place.Leave(); t.madeCharge {
			t.stepAside(ex.Admission, requestBytes)
		}
		ex.awaitingPlaces.Add(1)
		defer ex.awaitingPlaces.Add(-1)
		ctx, cancel := context.WithTimeout(t.ctx, longestWaitAfterCharge)
		defer cancel()
		t.place, _ = ex.Cluster.Enter(ctx, t.demand) // a charged job goes ahead even without one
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

// isAboutToPay is false for a retry, for a job that an earlier answer serves, and for one that its last day would keep waiting
// or refuse. It spares the other days' shards, since in an overload most jobs come here.
func (s *Service) isAboutToPay(ctx context.Context, user *catalog.User, p prepared, request *client.Request) (bool, error) {
	if request.ReuseOnly || request.AwaitsFree {
		return false, nil
	}
	if earlier, err := s.Ledger.Earlier(ctx, user, request, nil); earlier != nil || err != nil {
		return false, err
	}
	prospect, err := s.Ledger.CheckLastDay(ctx, user, p.dataset, request)
	if err != nil {
		return false, nil //nolint:nilerr // its home decides what becomes of a job whose shards are out of reach
	}
	quote := apitypes.Quote{Reused: prospect.Reusable}
	if prospect.Whole != nil && !quote.Reused && s.quoteWholes(ctx, &quote, user, p, prospect.Whole) != nil {
		return false, nil //nolint:nilerr // and of one whose whole answer is
	}
	return !quote.Reused && prospect.Verdict == nil, nil
}
