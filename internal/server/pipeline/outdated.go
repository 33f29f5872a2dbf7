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
	"Release 0.3.0 could not answer this query rightly, so it runs only once every node is upgraded. Retry with the same ID.")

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

func (worker) IsOutdated(sampler uint32) bool { return sampler < query.Sampler }

func (w worker) Replan(job *client.Request) bool {
	err := w.replanWaiting(job)
	if err != nil {
		w.Logger.Debug("a job that waited through an upgrade cannot be answered rightly", "analyst", job.Claim.Analyst, "job", job.ID)
	}
	return err == nil
}

func (w worker) replanWaiting(job *client.Request) (err error) {
	defer bug.Catch(&err)
	dataset := w.Catalog.View().DatasetByID(job.Dataset)
	if dataset == nil {
		return nil // this node is behind, so the job gets no fingerprint, and waits
	}
	dataset = dataset.Under(0) // an older release knew no other revision
	request, priced, err := chargeOf(job)
	if err != nil {
		return err
	}
	statement, err := query.Parse(request.SQL)
	if err != nil {
		return err
	}
	sampler, today, err := query.ReplanWaiting(statement, dataset.Schema, askOf(request), priced)
	if err == nil {
		job.Sampler, job.Fingerprint, job.Searches = sampler, today.Fingerprint[:], resolved{today, request, dataset}.searches()
	}
	return err
}
