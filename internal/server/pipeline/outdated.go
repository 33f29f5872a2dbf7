package pipeline

import (
	"cmp"
	"errors"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

var errUpgrading = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading,
	"An earlier release could not answer this query rightly, so it runs only once every node is upgraded. Retry with the same ID.")

// newestSampler returns the last that a view's nodes know, or will once none runs release 0.3.0.
func newestSampler(view *catalog.View) uint32 {
	if !view.Allows(catalog.Release050) {
		return query.SamplerBeside040
	}
	return query.Sampler
}

// prepareWhileUpgrading plans a query beside nodes of release 0.3.0. It refuses one for good only if that refusal will still hold after the upgrade.
func prepareWhileUpgrading(statement *query.Statement, dataset *schema.Dataset, days day.Range, ask privacy.Ask) (*query.Plan, error) {
	plan, err := query.PrepareBeside030(statement, dataset, days, ask)
	if _, refused := errors.AsType[*query.Error](err); !refused {
		return plan, err
	}
	_, err = query.Prepare(statement, dataset, days, ask)
	return nil, cmp.Or(err, error(errUpgrading))
}

var _ client.Replanner = worker{}

func (w worker) IsOutdated(sampler uint32) bool { return sampler < newestSampler(w.Catalog.View()) }

func (w worker) Replan(job *client.Request) bool {
	err := w.replanWaiting(job)
	if err != nil {
		w.Logger.Debug("a job that waited through an upgrade cannot be answered rightly", "analyst", job.Claim.Analyst, "job", job.ID)
	}
	return err == nil
}

func (w worker) replanWaiting(job *client.Request) (err error) {
	defer bug.Catch(&err)
	view := w.Catalog.View()
	dataset := view.DatasetByID(job.Dataset)
	if dataset != nil {
		dataset = dataset.Under(job.Revision())
	}
	if dataset == nil {
		return nil // this node is behind, so the job gets no fingerprint, and waits
	}
	request, priced, err := chargeOf(job)
	if err != nil {
		return err
	}
	statement, err := query.Parse(request.SQL)
	if err != nil {
		return err
	}
	sampler, plan, err := query.ReplanWaiting(statement.Under(newestSampler(view)).Within(limitsOf(request)), dataset.Schema, askOf(request), priced)
	if err != nil {
		return err
	}
	today := resolved{plan, request, dataset}
	job.Sampler, job.Fingerprint, job.Searches = sampler, today.fingerprint(), today.searches()
	if priced.Sampler < query.SamplerBeside040 { // it has no scales, and is filed as its release would file it
		job.Fingerprint = plan.Fingerprint[:]
	}
	return nil
}
