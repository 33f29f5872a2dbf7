package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net/http"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// A withdrawal is a load that only takes rows away. The node takes all of its steps, and no guard applies.
type withdrawal struct {
	steward *catalog.User
	dataset uint32
	kind    bucket.Kind
	// An erasure has patients. It may settle the form of their IDs, as the load whose ticket hashed them would.
	patients []uint64
	hashedBy *candidate
	restore  bucket.Restore
	// days returns the days to cover, if the withdrawal directly follows a dataset's loads.
	days func(*catalog.Dataset) day.Range
	// check, if it is set, must pass for the view whose loads the withdrawal directly follows.
	check func(*catalog.View) error
}

// Erase removes some patients from a dataset for good. It returns once no job can be charged for their rows.
func (s *Service) Erase(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, request apitypes.EraseRequest) error {
	if len(request.Patients) == 0 || len(request.Patients) > apitypes.MaxErasedPatients {
		return apitypes.Errorf(http.StatusBadRequest, "bad_request", "an erasure names 1 to %d patients", apitypes.MaxErasedPatients)
	}
	_, t, err := s.open(ctx, steward, dataset, request.Load)
	if err != nil {
		return err
	}
	if err := checkListedIDs(s.catalog.View().DatasetByID(dataset.ID), t.Source, request); err != nil {
		return err
	}
	hashedBy := &candidate{ticket: t, user: steward, request: apitypes.CommitRequest{IDForm: request.IDForm}}
	w := withdrawal{steward: steward, dataset: dataset.ID, kind: bucket.Erase, patients: request.Patients, hashedBy: hashedBy, days: (*catalog.Dataset).OpenDays}
	if request.Restore {
		w.restore = bucket.RestoreAll
	}
	return s.withdraw(ctx, w)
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

// attempt makes a withdrawal into a new load, tries it, and commits it. The trial shows that every bucket can apply it.
func (s *Service) attempt(ctx context.Context, w withdrawal) (load catalog.Load, err error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return load, err
	}
	view := s.catalog.View()
	dataset := view.DatasetByID(w.dataset)
	if dataset.IsDeleted() {
		return load, errDeleted
	}
	if w.days(dataset).Len() == 0 {
		return load, apitypes.Errorf(http.StatusConflict, "nothing_loaded", "%s has no loaded day", dataset.Schema.Name)
	}
	if dataset.KeepsBlocks() {
		return load, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading, `the rows of %s have yet to migrate: see "ration status"`, dataset.Schema.Name)
	}
	if w.check != nil {
		if err := w.check(view); err != nil {
			return load, err
		}
	}
	var form []byte
	var idsOf string
	if w.hashedBy != nil {
		if form, err = w.hashedBy.newIDForm(dataset); err != nil {
			return load, err
		}
		idsOf = dataset.IDsOf(w.hashedBy.Source).Owner
	}
	var id [8]byte
	rand.Read(id[:])
	load = catalog.Load{ID: binary.LittleEndian.Uint64(id[:]), Days: w.days(dataset), Appends: true, Delivery: catalog.Delivery{Kind: w.kind, Restore: w.restore}}
	if w.kind == bucket.TakeCensus {
		rand.Read(load.Seed[:])
	}
	if w.kind == bucket.Erase {
		load.Rules = bucket.DrawsRoom
		if load.Parcels, err = s.putErasure(ctx, dataset, load, w.patients); err == nil {
			err = s.store.Confirm(ctx, dataset, load)
		}
	}
	var trials []segmentstore.Trial
	if err == nil {
		trials, err = s.store.Try(ctx, dataset, load)
	}
	if err == nil && givesUpFiles(trials) {
		err = cmp.Or[error](s.store.GiveUpLostFiles(ctx, dataset.ID, load), &catalog.Error{Code: catalog.CodeOvertaken})
	}
	if err == nil {
		trial := catalog.Trial{Version: view.Version, History: dataset.History(view.Version), Counted: view.Version, IDForm: form, IDsOf: idsOf}
		if load.Version, err = s.catalog.CommitDelivery(ctx, w.steward.Name, dataset.Schema.Name, load, trial); !isOvertaken(err) {
			return load, err
		}
	}
	s.store.Discard(dataset, load) // it was never proposed, or its only proposal can never succeed
	return load, cmp.Or(ctx.Err(), err)
}

// putErasure stores a parcel for every bucket, also for one that has none of the patients.
func (s *Service) putErasure(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, patients []uint64) ([]catalog.Parcel, error) {
	buckets := segmentstore.Buckets(dataset)
	parcels := make([]catalog.Parcel, len(buckets))
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(parallelPuts)
	for i, hashes := range buckets {
		puts.Go(func() (err error) {
			var salt [32]byte
			rand.Read(salt[:])
			parcel := catalog.Parcel{FirstHash: hashes.First, LastHash: hashes.Last, Days: load.Days}
			parcels[i], err = s.store.Put(ctx, dataset, load, parcel, bucket.EncodeErasure(patients, hashes, salt))
			return err
		})
	}
	return parcels, puts.Wait()
}
