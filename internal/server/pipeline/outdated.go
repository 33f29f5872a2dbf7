package pipeline

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

var errUpgrading = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading,
	"Release 0.3.0 gives this query wrong intervals or wrong marks of partial periods, so it runs only once every node is upgraded. Retry with the same ID.")

var _ client.Replanner = worker{}

func (worker) IsOutdated(sampler uint32) bool { return sampler < query.Sampler }

func (w worker) Replan(job *client.Request) bool {
	err := w.replanWaiting(job)
	if err != nil {
		w.Logger.Debug("a job that waited through an upgrade cannot be answered rightly", "analyst", job.Claim.Analyst, "job", job.ID)
	}
	return err == nil
}

func (w worker) replanWaiting(job *client.Request) error {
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
		job.Sampler, job.Fingerprint, job.Searches = sampler, today.Fingerprint[:], searchesOf(today, dataset, request.SQL)
	}
	return err
}
