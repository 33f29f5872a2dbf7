package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
	"ration/internal/trim"
)

// mostMovedBytes bounds the memory of the rows that one erasure moves between merged IDs, and keeps each parcel within one message.
const mostMovedBytes = 192 << 20

// ErrUpgrading refuses what a node of the release before could not follow.
var ErrUpgrading = apitypes.Errorf(http.StatusConflict, catalog.CodeUpgrading, `this can be done only once every node is upgraded: see "ration status"`)

// Erase removes some patients from a dataset for good, and merges some IDs. It returns once no job can be charged for the earlier rows.
func (s *Service) Erase(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, request apitypes.EraseRequest) (none apitypes.ErasureOutcome, _ error) {
	w, err := s.openErasure(ctx, steward, dataset, request)
	if err != nil {
		return none, err
	}
	err = s.withdraw(ctx, w)
	return w.erasure.outcome, err
}

// TryErasure says what Erase would do now, and changes nothing. Unless it is to count the rows that move, it reads none.
func (s *Service) TryErasure(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, request apitypes.EraseRequest, countsRows bool) (none apitypes.ErasureOutcome, _ error) {
	w, err := s.openErasure(ctx, steward, dataset, request)
	if err != nil {
		return none, err
	}
	if w.isDryRun = true; countsRows && len(request.Pairs) > 0 {
		_, err = s.decideWithdrawal(ctx, w)
	} else if _, dataset, err = s.startAttempt(ctx, w); err == nil {
		err = w.erasure.plan(ctx, s.store, s.catalog.View(), dataset, false)
	}
	return w.erasure.outcome, explain(err)
}

func (s *Service) openErasure(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, request apitypes.EraseRequest) (w withdrawal, _ error) {
	switch patients, pairs := len(request.Patients), len(request.Pairs); {
	case patients+pairs == 0 || patients > apitypes.MaxErasedPatients || pairs > apitypes.MaxMergedPairs:
		return w, apitypes.Errorf(http.StatusBadRequest, "bad_request", "an erasure names 1 to %d patients, and a merge up to %d pairs", apitypes.MaxErasedPatients, apitypes.MaxMergedPairs)
	case request.MaxLoss != 0 && !request.MaxLoss.IsValid():
		return w, stop(apitypes.CodeBadLosses, "max_loss is a whole percentage from 2 to 100")
	case pairs > 0 && request.Restore:
		return w, apitypes.Errorf(http.StatusBadRequest, "bad_request", "restore the list of erased patients and the lost days first, and then merge")
	case pairs > 0 && !s.catalog.View().Allows(catalog.Release070):
		return w, ErrUpgrading
	}
	e, tickets := &erasure{request: request}, []string{request.Load}
	if request.IntoLoad != "" {
		tickets = append(tickets, request.IntoLoad)
	}
	for _, id := range tickets {
		_, t, err := s.open(ctx, steward, dataset, id)
		if err == nil {
			err = checkListedIDs(s.catalog.View().DatasetByID(dataset.ID), t.Source, request)
		}
		if err != nil {
			return w, err
		}
		e.hashedBy = append(e.hashedBy, &candidate{ticket: t, user: steward})
		request.SharedIDs = true // to give a further ticket is to say whose IDs it is for
	}
	if err := checkUsedIDs(s.catalog.View().DatasetByID(dataset.ID), e.hashedBy[0].Source, request); err != nil {
		return w, err
	}
	e.hashedBy[0].request.IDForm = request.IDForm
	return withdrawal{steward: steward, dataset: dataset.ID, kind: bucket.Erase, erasure: e, days: (*catalog.Dataset).OpenDays}, nil
}

// An erasure is a steward's lists of patients and pairs, on their way to the buckets.
type erasure struct {
	request apitypes.EraseRequest
	// hashedBy has the tickets under which the IDs were hashed. The first may settle their form, as its load would.
	hashedBy []*candidate

	// The rest is set by plan, for the load that is to directly follow a dataset's.
	patients []uint64        // to erase, with the IDs that are merged away
	rows     bucket.Transfer // nil unless some ID is to move
	listing  *catalog.Listing
	outcome  apitypes.ErasureOutcome
}

// newIDForm is candidate.newIDForm for the first ticket, with the owner of its IDs. It checks the other too.
func (e *erasure) newIDForm(dataset *catalog.Dataset) (form []byte, idsOf string, err error) {
	for _, c := range slices.Backward(e.hashedBy) {
		if form, err = c.newIDForm(dataset); err != nil {
			return nil, "", err
		}
	}
	return form, dataset.IDsOf(e.hashedBy[0].Source).Owner, nil
}

// plan resolves the lists, and asks the buckets what they mean.
func (e *erasure) plan(ctx context.Context, store Store, view *catalog.View, dataset *catalog.Dataset, readsRows bool) error {
	pairs, err := resolvePairs(dataset.Aliases, e.request.Pairs)
	if err != nil {
		return err
	}
	listed := map[uint64]bool{}
	for _, patient := range e.request.Patients {
		listed[dataset.Aliases.Kept(patient)] = true
	}
	e.patients, e.rows, e.listing = slices.Collect(maps.Keys(listed)), nil, nil
	e.outcome = apitypes.ErasureOutcome{Erased: len(listed), Merged: len(pairs.fresh), AlreadyMerged: len(e.request.Pairs) - len(pairs.fresh), Totals: apitypes.AllTotalsEnd}
	for _, held := range dataset.Held {
		if held.KeepsRows(dataset) && held.CheckAcceptable(dataset) != nil {
			e.outcome.HeldLoads++
		}
	}
	if e.request.Restore { // whose buckets may have lost what a lookup needs
		e.patients = slices.AppendSeq(e.patients, maps.Keys(dataset.Aliases.Index()))
		return nil
	}

	asked := bucket.Lookup{Patients: slices.Clone(e.patients), Leaving: pairs.unfinished, ForMerge: readsRows && pairs.movesAny(), WithDays: true, MostBytes: mostMovedBytes}
	for _, pair := range pairs.fresh {
		asked.Patients, asked.Leaving = append(asked.Patients, pair.From, pair.Into), append(asked.Leaving, pair.From)
	}
	found, err := store.LookUp(ctx, dataset, asked)
	if err != nil {
		return err
	}
	wasErased, noisyPatients := map[uint64]bool{}, 0
	for _, own := range found {
		if noisyPatients += own.NoisyPatients; own.HasTooManyRows {
			return apitypes.Errorf(http.StatusRequestEntityTooLarge, "too_many_rows", "nobody was merged, since the old IDs have too many rows to move at once; split the file of pairs")
		}
		for _, patient := range own.Erased {
			wasErased[patient] = true
		}
	}
	maps.DeleteFunc(listed, func(patient uint64, _ bool) bool { return wasErased[patient] })
	e.outcome.Erased, e.outcome.AlreadyErased = len(listed), e.outcome.Erased-len(listed)
	e.planMerges(pairs, found, func(patient uint64) bool { return listed[patient] || wasErased[patient] })
	e.planTotals(view, dataset, pairs.stated, noisyPatients)
	return nil
}

// planMerges erases each person of whose IDs any is erased, and moves the other people's rows.
func (e *erasure) planMerges(pairs *pairing, found []bucket.Findings, isErased func(uint64) bool) {
	if !pairs.movesAny() {
		return
	}
	gone := map[uint64]bool{}
	for _, pair := range pairs.fresh {
		if e.patients = append(e.patients, pair.From); isErased(pair.From) || isErased(pair.Into) {
			gone[pair.Into] = true
		}
	}
	e.patients, e.outcome.MergedAndErased, e.rows = slices.AppendSeq(e.patients, maps.Keys(gone)), len(gone), bucket.Transfer{}
	after := pairs.earlier.With(pairs.stated, 0, true)
	keyOf, shown := func(from uint64) uint64 { return after.OriginOf(from).Key }, bucket.ShownSources{}
	for _, own := range found {
		shown.Note(own.Rows, after.Ranks(), keyOf, pairs.kept)
		own.Rows.NumberOldIDs(keyOf)
		e.rows.Take(own.Rows, func(from uint64) (uint64, bool) { return pairs.kept(from), !gone[pairs.kept(from)] })
	}
	e.rows.SortByRank(after.Ranks(), shown)
}

// planTotals works out what becomes of the dataset's shared tables and reusable answers.
func (e *erasure) planTotals(view *catalog.View, dataset *catalog.Dataset, merged []catalog.Pair, noisyPatients int) {
	e.listing = &catalog.Listing{
		SparesTotals: dataset.Settings.GetSharing().GetSurvivesErasures(), Merged: merged,
		Listed: e.outcome.Erased + e.outcome.Merged, MostListed: max(0, noisyPatients) * catalog.MostListedPercent / 100,
	}
	if !e.listing.SparesTotals {
		return
	}
	if e.listing.Listed == 0 && e.rows == nil && view.Allows(catalog.Release070) {
		e.outcome.Totals = apitypes.TotalsUnchanged
		return
	}
	after := dataset.Erasures.With(*e.listing, math.MaxInt64, time.Time{})
	e.outcome.Listed, e.outcome.MostListed = after.Listed(), new(after.MostListed(*e.listing))
	switch {
	case after.Horizon == after.Last:
		e.outcome.Listed = e.listing.Listed
	case !dataset.KeepsTotals():
		e.outcome.Totals = apitypes.TotalsSuspended
	case after.Horizon == dataset.Erasures.Horizon:
		e.outcome.Totals = apitypes.TotalsStay
	default:
		e.outcome.Totals, e.outcome.EndedBefore = apitypes.OlderTotalsEnd, after.HorizonTime()
	}
}

// addTo gives a load the erasure's rules, and a parcel for every bucket, also for one that has none of the patients.
func (e *erasure) addTo(ctx context.Context, load *catalog.Load, store Store, dataset *catalog.Dataset) error {
	if load.Rules = bucket.DrawsRoom; e.rows != nil {
		load.Rules |= bucket.Merges | bucket.CarriesHistory
		rand.Read(load.Seed[:])
	}
	if e.outcome.Totals == apitypes.TotalsUnchanged {
		load.Rules |= bucket.RepeatsErasure
	}
	if e.request.Restore {
		load.Restore = bucket.RestoreAll
	}
	buckets := segmentstore.Buckets(dataset)
	parcels := make([]catalog.Parcel, len(buckets))
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(parallelPuts)
	for i, hashes := range buckets {
		puts.Go(func() (err error) {
			var salt [32]byte
			rand.Read(salt[:])
			parcel := catalog.Parcel{FirstHash: hashes.First, LastHash: hashes.Last, Days: load.Days}
			parcels[i], err = store.Put(putting, dataset, *load, parcel, bucket.EncodeErasure(e.patients, e.rows, hashes, salt))
			return err
		})
	}
	err := puts.Wait()
	if load.Parcels = parcels; err != nil {
		return err
	}
	return store.Confirm(ctx, dataset, *load)
}

// judgeMoved notes what the buckets' trials say of the rows that they get, and holds the merge to the bound on losses. It returns that bound if it rises.
func (e *erasure) judgeMoved(dataset *catalog.Dataset, trials []segmentstore.Trial) (raised trim.Bound, _ error) {
	if e.rows == nil {
		return 0, nil
	}
	for i, table := range dataset.Schema.Tables {
		moved := apitypes.MovedRows{Table: table.Name}
		for _, trial := range trials {
			moved.Moved, moved.Dropped = moved.Moved+trial.Tallies[i].Stored, moved.Dropped+trial.Tallies[i].Dropped
			e.listing.Drops = append(e.listing.Drops, trial.Tallies[i].MergeDrops...)
		}
		e.outcome.Rows = append(e.outcome.Rows, moved)
	}
	bound := cmp.Or(dataset.NewestLossBound(), trim.Default)
	if e.request.MaxLoss > bound {
		bound, raised = e.request.MaxLoss, e.request.MaxLoss
	}
	excess, table := catalog.ExcessOfMerge(dataset, e.listing.Drops, bound)
	if excess == nil {
		return raised, nil
	}
	return 0, stop(apitypes.CodeTooMuchLoss, "nobody was merged, since the limits on a patient would drop %d rows of %s. One source's rows of %s would then have lost %.1f%%, "+
		"and answers say at most %d%%. Check the pairs, or give --max-loss %d%%",
		e.outcome.Rows[table].Dropped, e.outcome.Rows[table].Table, day.Range{First: excess.From, Last: excess.To}, excess.Percent(), bound, int(math.Ceil(excess.Percent())))
}
