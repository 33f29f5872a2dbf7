package account

import (
	"context"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// AnsweredJobPage returns a page of the jobs that one shard has answered, paid or free.
func (s *Service) AnsweredJobPage(ctx context.Context, dataset *catalog.Dataset, shard int, after string) (apitypes.AnsweredJobs, error) {
	page := apitypes.AnsweredJobs{Jobs: []apitypes.AnsweredJob{}, Next: after, Shards: s.Shards()}
	if shard < 0 || shard >= page.Shards {
		return page, nil
	}
	// A shard that is sure to have no day of the dataset need not be up.
	hasDays := func() bool { return hasDaysOn(s.catalog.View(), dataset.ID, shard) }
	if !hasDays() && s.catalog.Recheck(ctx, "load") == nil && !hasDays() {
		return page, nil
	}
	return s.AnsweredJobs(ctx, s.catalog.View, dataset.ID, shard, after)
}
