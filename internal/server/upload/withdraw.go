package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// A withdrawal is a load that only takes rows away. The node takes all of its steps, and no guard applies.
type withdrawal struct {
	steward  *catalog.User
	dataset  uint32
	kind     bucket.Kind
	erasure  *erasure // only of the kind Erase
	isDryRun bool
	// days returns the days to cover, if the withdrawal directly follows a dataset's loads.
	days func(*catalog.Dataset) day.Range
	// check, if it is set, must pass for the view whose loads the withdrawal directly follows.
	check func(*catalog.View) error
}

// Retire removes the rows of all days up to one. It returns once no job can be charged on those days.
func (s *Service) Retire(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, through day.Day) error {
	if loaded := dataset.LoadedDays(); loaded.Len() > 0 && !loaded.Contains(through) {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s is outside the loaded days, %s; check the date", through, loaded)
	}
	check := func(view *catalog.View) error { return checkWholeYears(view.DatasetByID(dataset.ID), through) }
	return s.withdraw(ctx, withdrawal{steward: steward, dataset: dataset.ID, kind: bucket.Retire, check: check, days: func(now *catalog.Dataset) day.Range {
		return now.LoadedDays().Intersect(day.Range{First: now.Oldest, Last: max(through, now.UnretiredDays().First-1)})
	}})
}

// Reclaim lets some days count only against the patients who have rows on them now. checkUnread
// must show that no job reads the rows that had left those days by a view: see journal/reclaiming-days.md.
func (s *Service) Reclaim(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, days day.Range, checkUnread func(*catalog.View) error) error {
	if err := checkUnretired(dataset, days); err != nil {
		return err
	}
	check := func(view *catalog.View) error {
		if err := checkUnretired(view.DatasetByID(dataset.ID), days); err != nil { // a retirement may have come first
			return err
		}
		return checkUnread(view)
	}
	return s.withdraw(ctx, withdrawal{steward: steward, dataset: dataset.ID, kind: bucket.Reclaim, days: func(*catalog.Dataset) day.Range { return days }, check: check})
}

// TakeCensus gives a closed dataset its shapes, and opens it. checkPayable must show, for a view, that each of its days can pay.
func (s *Service) TakeCensus(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, checkPayable func(*catalog.View) error) error {
	return s.withdraw(ctx, withdrawal{steward: steward, dataset: dataset.ID, kind: bucket.TakeCensus, days: (*catalog.Dataset).OpenDays, check: checkPayable})
}

func checkUnretired(dataset *catalog.Dataset, days day.Range) error {
	if days.Len() == 0 || dataset.UnretiredDays().Intersect(days) != days {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s is empty, or outside the loaded days; check the dates", days)
	}
	return nil
}

func (s *Service) withdraw(ctx context.Context, w withdrawal) error {
	load, err := s.decideWithdrawal(ctx, w)
	if err != nil {
		return explain(err)
	}
	s.catalog.Announce(ctx, load.Version)
	dataset := s.catalog.View().DatasetByID(w.dataset)
	return s.ledger.AwaitLoad(ctx, dataset, dataset.LoadedDays(), load.Version) // a home of retired days may not know yet that they are
}

func (s *Service) decideWithdrawal(ctx context.Context, w withdrawal) (load catalog.Load, _ error) {
	place, err := s.queue.wait(ctx, w.dataset, false)
	if err != nil {
		return load, err
	}
	defer place.leave()
	for {
		if place.holdDuring(func() { load, err = s.attempt(ctx, w) }); !isOvertaken(err) {
			return load, err
		}
	}
}

// startAttempt returns the newest view and its dataset, if a withdrawal may follow that one's loads.
func (s *Service) startAttempt(ctx context.Context, w withdrawal) (*catalog.View, *catalog.Dataset, error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return nil, nil, err
	}
	view := s.catalog.View()
	dataset := view.DatasetByID(w.dataset)
	switch {
	case dataset.IsDeleted():
		return nil, nil, errDeleted
	case w.days(dataset).Len() == 0:
		return nil, nil, apitypes.Errorf(http.StatusConflict, "nothing_loaded", "%s has no loaded day", dataset.Schema.Name)
	case dataset.KeepsBlocks():
		return nil, nil, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading, `the rows of %s have yet to migrate: see "ration status"`, dataset.Schema.Name)
	case w.check != nil:
		return view, dataset, w.check(view)
	}
	return view, dataset, nil
}

// attempt makes a withdrawal into a new load, tries it, and commits it. The trial shows that every bucket can apply it.
func (s *Service) attempt(ctx context.Context, w withdrawal) (load catalog.Load, _ error) {
	view, dataset, err := s.startAttempt(ctx, w)
	if err != nil {
		return load, err
	}
	var id [8]byte
	rand.Read(id[:])
	load = catalog.Load{ID: binary.LittleEndian.Uint64(id[:]), Days: w.days(dataset), Appends: true, Delivery: catalog.Delivery{Kind: w.kind}}
	if w.kind == bucket.TakeCensus {
		rand.Read(load.Seed[:])
	}
	trial := catalog.Trial{Version: view.Version, History: dataset.History(view.Version), Counted: view.Version}
	copier, mayBeCommitted := s.newHeldCopier(dataset), false
	defer func() { copier.close(mayBeCommitted) }()
	if e := w.erasure; e != nil {
		if trial.IDForm, trial.IDsOf, err = e.newIDForm(dataset); err == nil {
			err = e.plan(ctx, s.store, view, dataset, true)
		}
		if err != nil {
			return load, cmp.Or(ctx.Err(), err)
		}
		trial.Listing, err = e.listing, e.addTo(ctx, &load, s.store, dataset)
		load.IsDryRun, load.Pairs = w.isDryRun, int32(len(e.request.Pairs)-e.outcome.AlreadyMerged)
		copier.follow(e)
	}
	if err == nil {
		trial.HeldCopies, err = copier.copyAll(ctx, view, load)
	}
	var trials []segmentstore.Trial
	if err == nil {
		trials, err = s.store.Try(ctx, dataset, load)
	}
	if err == nil && w.erasure != nil {
		trial.MaxLoss, err = w.erasure.judgeMoved(dataset, trials)
	}
	switch {
	case err != nil || w.isDryRun:
	case givesUpFiles(trials):
		err = cmp.Or[error](s.store.GiveUpLostFiles(ctx, dataset.ID, load), &catalog.Error{Code: catalog.CodeOvertaken})
	default:
		if load.Version, err = s.catalog.CommitDelivery(ctx, w.steward.Name, dataset.Schema.Name, load, trial); !isOvertaken(err) {
			mayBeCommitted = true
			return load, err
		}
	}
	s.store.Discard(dataset, load) // it was never proposed, or its only proposal can never succeed
	return load, cmp.Or(ctx.Err(), err)
}
