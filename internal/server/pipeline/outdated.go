package pipeline

import (
	"errors"
	"time"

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
	dataset := w.Catalog.View().DatasetByID(job.Dataset)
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
	sampler, err := query.SamplerForWaiting(statement, dataset.Schema, askOf(request), priced, query.Sampler)
	if (sampler == query.Sampler || errors.Is(err, query.ErrOutdated)) && !w.awaitUpgrade() {
		return query.SamplerForWaiting(statement, dataset.Schema, askOf(request), priced, query.SamplerBeside030)
	}
	return sampler, err
}

// upgradeKnownBy is when the catalog should know that every node is upgraded, if all started with this one.
var upgradeKnownBy = time.Now().Add(30 * time.Second)

// awaitUpgrade reports whether every node is upgraded. Just after this node's start, it gives the catalog time to find out.
func (w worker) awaitUpgrade() bool {
	for !w.Catalog.View().Allows(catalog.Release040) {
		if time.Now().After(upgradeKnownBy) || w.ctx.Err() != nil {
			return false
		}
		time.Sleep(50 * time.Millisecond)
	}
	return true
}
