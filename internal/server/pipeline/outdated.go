package pipeline

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"

	"ration/internal/apitypes"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/query/free"
	"ration/internal/schema"
	"ration/internal/store/scanning"
	"ration/internal/vocabulary"
)

var errUpgrading = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading,
	"An earlier release could not answer this query rightly, so it runs only once every node is upgraded. Retry with the same ID.")

// ErrNoVocabulary is what a client is told of vocabulary.ErrUnavailable.
var ErrNoVocabulary = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVocabularyUnavailable, "%v", vocabulary.ErrUnavailable)

// newestSampler returns the last that a view's nodes know.
func newestSampler(view *catalog.View) uint32 {
	if !view.Allows(catalog.Release070) {
		return expr.Sampler060
	}
	return query.Sampler
}

// Staleness also counts values that no load has brought yet, since answers are then filed under other names.
// It takes the job to lack some while this node's catalog is too old to tell.
func (w worker) Staleness(sampler, id uint32, days day.Range, revision, submittedOn, dataVersion uint64) ledger.Staleness {
	stale, view := ledger.Staleness{OlderSampler: sampler < query.Sampler, FewerValues: true}, w.Catalog.View()
	if dataset := view.DatasetByID(id); view.Version >= dataVersion && dataset != nil {
		planned := dataset.SchemaAt(revision)
		stale.FewerValues = dataset.Revision > revision && planned != nil && query.HasMoreValues(planned, dataset.Schema)
		stale.NoReserve = dataset.Revision > revision && planned != nil && lacksReserve(planned, dataset.Schema)
		stale.MayBeUnready = dataset.LacksSomeSpans(days) || w.Rows.FailsSlabs(id, days)
		stale.SharedKeys = hasNewlySharedKey(dataset, planned, submittedOn < min(dataVersion, dataset.LastNewSender))
	}
	return stale
}

// lacksReserve reports whether a job of one revision leaves no room for the shapes of a later one.
func lacksReserve(planned, later *schema.Dataset) bool {
	return later.Tables[0].ReservesShapes && !planned.Tables[0].ReservesShapes
}

var errNoReserve = errors.New("the job's noise leaves no room for the shapes that its dataset has gained")

var errMissesRows = errors.New("the job's days may have values that its schema lacks")

// planAgain gives a waiting job the sampler, the fingerprint and the searches that are right for it on a version of its data.
func (w worker) planAgain(ctx context.Context, job *client.Request, dataVersion uint64) error {
	job.Fingerprint = nil
	view := w.Catalog.View()
	plan, err := replanWaiting(view, job, dataVersion)
	if err == nil && job.Cells > scanning.MostCells(w.Admission) && job.Cells > w.MostCellsOfAny(w.ctx) {
		err = client.TooLargeError(job.Cells)
	}
	switch {
	case errors.Is(err, vocabulary.ErrUnavailable):
		return err
	case err != nil:
		return errors.Join(errOutdated, err)
	case job.Fingerprint == nil:
		return client.ErrBehind
	case checkSpans(view.DatasetByID(job.Dataset), plan.Reads()) != nil,
		plan.UsesLanes() && w.Rows.FailsSlabs(job.Dataset, plan.Days) && !w.Rows.AwaitSlabs(ctx, job.Dataset, plan.Days):
		return errUnready
	}
	return nil
}

// replanWaiting leaves the job without a fingerprint if it cannot tell yet.
func replanWaiting(view *catalog.View, job *client.Request, dataVersion uint64) (_ *query.Plan, err error) {
	defer bug.Catch(&err)
	dataset := view.DatasetByID(job.Dataset)
	if dataset != nil {
		dataset = dataset.Under(job.Revision())
	}
	if dataset == nil || view.Version < dataVersion {
		return nil, nil // this node is behind, so the job gets no fingerprint, and waits
	}
	if lacksReserve(dataset.Schema, view.DatasetByID(job.Dataset).Schema) {
		return nil, errNoReserve
	}
	request, priced, err := chargeOf(job)
	if err != nil {
		return nil, err
	}
	statement, err := parse(request, nil)
	if err != nil {
		return nil, err
	}
	statement = asNewJob(statement, view.DatasetByID(job.Dataset), request).Under(newestSampler(view))
	sampler, plan, err := query.ReplanWaiting(statement, dataset.Schema, askOf(request), priced)
	if err != nil {
		return nil, err
	}
	if plan.IsOutdated() {
		return nil, nil // it waits until every node has the sampler that is right for it
	}
	if refusal := checkKeys(view.DatasetByID(job.Dataset), plan); refusal != nil {
		return nil, refusal
	}
	for table := range dataset.Schema.Tables { // also one that the plan skips, since none of its own values would count
		loaded := view.DatasetByID(job.Dataset).RevisionOfRows(table, priced.Days, dataVersion)
		if loaded > dataset.Revision && plan.MayMissRowsOf(table, statement, dataset.Schema, dataset.SchemaAt(loaded), priced.Days, askOf(request)) {
			return nil, errMissesRows
		}
	}
	job.Cells = cmp.Or(job.Cells, giantCells(plan)) // release 0.4.0 stated none
	today := resolved{Plan: plan, asked: request, dataset: dataset}
	job.Sampler, job.Fingerprint, job.Searches = sampler, today.fingerprint(), today.searches()
	if priced.Sampler < expr.Sampler040 { // it has no scales, and is filed as its release would file it
		job.Fingerprint = plan.Fingerprint[:]
	} else if later := today.asksTheSameOf(view.DatasetByID(job.Dataset)); later != nil && job.Reuse {
		first, _ := free.Wholes(today.Plan, dataset.FirstDeclared)
		wholes, _ := free.Wholes(later.Plan, dataset.FirstDeclared)
		if reflect.DeepEqual(first.Limits, wholes.Limits) {
			wholes.Fingerprints = append(wholes.Fingerprints, first.Fingerprints...)
		}
		job.Searches, job.Wholes = append(job.Searches, later.searches()...), client.Search(wholes)
	}
	return plan, nil
}

// asksTheSameOf returns the request as a later revision resolves it, if the values that were added can change nothing of its answer. Otherwise it returns nil.
func (r resolved) asksTheSameOf(later *catalog.Dataset) *resolved {
	statement, err := parse(r.asked, nil)
	if err != nil || later.Revision == r.dataset.Revision {
		return nil
	}
	plan := r.SameUnder(asNewJob(statement, later, r.asked), r.dataset.Schema, later.Schema, askOf(r.asked))
	if plan == nil {
		return nil
	}
	return &resolved{Plan: plan, asked: r.asked, dataset: later}
}
