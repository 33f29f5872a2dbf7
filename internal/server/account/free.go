package account

import (
	"context"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// FreeJobPage returns a page of the jobs that one shard has answered without a charge.
func (s *Service) FreeJobPage(ctx context.Context, dataset *catalog.Dataset, shard int, after string) (apitypes.FreeJobs, error) {
	page := apitypes.FreeJobs{Jobs: []apitypes.JobName{}, Shards: s.Shards()}
	if shard < 0 || shard >= page.Shards {
		return page, nil
	}
	// A shard that is sure to have no day of the dataset need not be up.
	hasDays := func() bool { return hasDaysOn(s.catalog.View(), dataset.ID, shard) }
	if !hasDays() && s.catalog.Recheck(ctx, "load") == nil && !hasDays() {
		return page, nil
	}
	jobs, next, err := s.FreeJobs(ctx, dataset, shard, after)
	for _, job := range jobs {
		analyst := s.catalog.View().User(job.Analyst)
		if analyst == nil {
			return page, errCatalogBehind
		}
		page.Jobs = append(page.Jobs, apitypes.JobName{Analyst: analyst.Name, ID: job.ID})
	}
	page.Next = next
	return page, err
}
