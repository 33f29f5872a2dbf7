package pipeline

import (
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

var _ client.Replanner = worker{}

func (worker) IsOutdated(sampler uint32) bool { return sampler < query.Sampler }

func (w worker) SamplerFor(job client.Request) (uint32, bool) {
	sampler, err := w.samplerFor(job)
	if err != nil {
		w.Logger.Warn("a job that waited through an upgrade is cancelled, since its answer could be wrong", "analyst", job.Claim.Analyst, "job", job.ID)
	}
	return sampler, err == nil
}

func (w worker) samplerFor(job client.Request) (uint32, error) {
	view, newest := w.Catalog.View(), uint32(query.SamplerBeside030)
	if view.Allows(catalog.Release040) {
		newest = query.Sampler
	}
	dataset := view.DatasetByID(job.Dataset)
	if dataset == nil {
		return job.Sampler, nil // this node is behind, so it cannot charge the job yet
	}
	request, priced, err := chargeOf(&job)
	if err != nil {
		return 0, err
	}
	statement, err := query.Parse(request.SQL)
	if err != nil {
		return 0, err
	}
	return query.SamplerForWaiting(statement, dataset.Schema, askOf(request), priced, newest)
}
