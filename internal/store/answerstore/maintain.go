package answerstore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/store/layout"
	"ration/internal/tally"
)

// quietTime is how long a round may take before Status shows what it has yet to
// do. Under load every round meets answers that are still on their way.
const quietTime = time.Second

// maintain brings this node's copies in line with the catalog, round by round,
// until the shelf must be closed.
func (s *Store) maintain(shelf *shelf) {
	var scrubber sync.WaitGroup
	defer scrubber.Wait()
	scrubbed := make(chan struct{})
	scrubber.Go(func() {
		shelf.scrub()
		close(scrubbed)
		s.nudge()
		for shelf.ctx.Err() == nil {
			select {
			case <-shelf.ctx.Done():
			case <-shelf.scrubDue:
			case <-time.After(s.limits.scrub):
			}
			shelf.scrub()
		}
	})
	select {
	case <-scrubbed:
	case <-time.After(firstScrubWait):
	}
	compared := map[transport.NodeID]comparison{}
	for shelf.ctx.Err() == nil {
		var afterScrub bool
		select {
		case <-scrubbed:
			afterScrub = true
		default:
		}
		s.report.Store(s.runRound(shelf, compared))
		if afterScrub && shelf.ctx.Err() == nil {
			s.scrubbed.Store(true)
		}
		status := s.Status()
		pause := s.limits.round
		if status.Version == 0 || status.Missing+status.Surplus > 0 || status.Fault != nil {
			pause = s.limits.retry
		}
		select {
		case <-shelf.ctx.Done():
		case <-s.wake:
		case <-time.After(pause):
		}
	}
}

// nudge starts the next round early.
func (s *Store) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// A round is one pass of maintenance, under one arrangement of the nodes.
type round struct {
	store  *Store
	shelf  *shelf
	layout *layout.Layout
	began  time.Time
	status Status
	// keptSurplus says that some answer could not be handed over.
	keptSurplus bool
	// beyondRepair has the unreadable copies that no keeper can replace. They count as neither held nor missing.
	beyondRepair []recordKey
}

// A comparison is when this node last found that it had all of another keeper's answers, or they all of its surplus.
type comparison struct {
	arranged uint64
	at       time.Time
}

// peersPerRound is how many keepers a node compares with in the time of one round, while
// nothing changes. A large cluster therefore costs each node no more than a small one.
const peersPerRound = 3

// compare fetches what this node lacks of the stripes that it shares with each other
// keeper, and reports whether it has heard from them all under this arrangement.
func (r *round) compare(shared map[transport.NodeID]stripeSet, compared map[transport.NodeID]comparison) (complete bool) {
	s := r.store
	lifetime := s.limits.round * time.Duration(max(1, len(shared)/peersPerRound))
	complete = true
	// A map's order differs between nodes, which spreads the work.
	for node, set := range shared {
		_, changed := s.changed.LoadAndDelete(node)
		last := compared[node]
		if !changed && last.arranged == r.layout.Arranged && time.Since(last.at) < lifetime {
			continue
		}
		delete(compared, node)
		missing := r.status.Missing
		if r.fetchLacking(node, allTime(set), tally.TopLevel) != nil {
			complete = false
		} else if r.status.Missing == missing {
			compared[node] = comparison{r.layout.Arranged, r.began}
		}
	}
	return complete
}

func (s *Store) runRound(shelf *shelf, compared map[transport.NodeID]comparison) *report {
	view := s.config.Catalog.View()
	s.steering.Store(view)
	r := &round{store: s, shelf: shelf, layout: s.layoutOf(view), began: time.Now()}
	var kept, others, deliverable stripeSet
	isDown := func(node transport.NodeID) bool { return !s.config.Transport.Up(node) }
	shared := map[transport.NodeID]stripeSet{}
	for stripe := range stripes {
		keepers := r.layout.Keepers(stripe)
		if !slices.Contains(keepers, s.self) {
			others.add(stripe)
			// Nothing can be dropped from a stripe with a keeper that is down.
			if !slices.ContainsFunc(keepers, isDown) {
				deliverable.add(stripe)
			}
			continue
		}
		kept.add(stripe)
		for _, node := range keepers {
			set := shared[node]
			set.add(stripe)
			shared[node] = set
		}
	}
	delete(shared, s.self)

	r.retryRefused()
	r.repairDamage()
	complete := r.compare(shared, compared) && !s.awaitsRelief(view)
	standIns := s.standIns.Load()
	r.status.Surplus = r.count(others)
	if r.status.Surplus > 0 && r.layout.MayHandOver(s.self) {
		r.handOver(allTime(deliverable), tally.TopLevel)
		standIns = s.standIns.Load()
		r.status.Surplus = r.count(others)
	}
	if others == deliverable && r.layout.MayHandOver(s.self) && !r.keptSurplus && shelf.ctx.Err() == nil {
		s.handedOver.Store(&comparison{r.layout.Arranged, r.began})
	}
	r.noteFault(shelf.reclaim())
	r.status.Answers = r.count(kept) + r.status.Surplus
	if complete && shelf.ctx.Err() == nil {
		r.status.Version = view.Version
	}
	return &report{r.status, standIns}
}

// retryRefused writes what the disk last refused. Only that shows whether it
// works again, on a node that has nothing to fetch and gets no new answers.
func (r *round) retryRefused() {
	refused := r.shelf.refused.Load()
	if refused == nil {
		return
	}
	err := r.shelf.write(*refused)
	r.noteFault(err)
	if err == nil {
		r.shelf.refused.CompareAndSwap(refused, nil)
	}
}

// interrupted says why the round should be given up, if it should. A long round
// also publishes how many answers it has yet to fetch.
func (r *round) interrupted(missing int) error {
	if time.Since(r.began) > quietTime {
		progress := *r.store.report.Load()
		progress.Missing, progress.Surplus = r.status.Missing+missing, cmp.Or(r.status.Surplus, progress.Surplus)
		r.store.report.Store(&progress)
	}
	if r.store.config.Catalog.View().Arranged != r.layout.Arranged {
		return context.Canceled
	}
	return context.Cause(r.shelf.ctx)
}

func (r *round) noteFault(err error) {
	if err == nil || r.status.Fault != nil || r.shelf.ctx.Err() != nil {
		return
	}
	r.status.Fault = err
	if r.store.Status().Fault == nil {
		r.shelf.logger.Error("cannot store answers", "error", err)
	}
}

func (r *round) call(node transport.NodeID, request *pb.Request) (*pb.Reply, error) {
	return r.store.call(r.shelf.ctx, node, request)
}

func (r *round) tallies(chosen selection, level int) map[tally.Period]tally.Tally {
	tallies, err := r.shelf.index.tallies(chosen, level)
	_ = r.shelf.checked(err) // which interrupts the round
	return tallies
}

func (r *round) count(chosen stripeSet) (count int) {
	for _, t := range r.tallies(allTime(chosen), tally.TopLevel) {
		count += int(t.Count)
	}
	for _, key := range r.beyondRepair {
		if count > 0 && chosen.has(key.stripe()) {
			count--
		}
	}
	return count
}
