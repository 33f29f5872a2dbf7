package pipeline

import (
	"context"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// Stranded lists the charged jobs whose data is known to be lost. With an error there may be more.
func (s *Service) Stranded(ctx context.Context) (apitypes.StrandedJobs, error) {
	jobs, _, err := s.stranded(ctx)
	return s.describe(jobs), err
}

// Abandon gives those jobs up, and lists them.
func (s *Service) Abandon(ctx context.Context, steward *catalog.User) (apitypes.StrandedJobs, error) {
	jobs, stuck, err := s.stranded(ctx)
	if err == nil && len(jobs) == 0 && stuck > 0 { // another node may have found the loss first
		err = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
			`nothing was abandoned: %d charged jobs are unfinished, but this node does not know their rows to be lost; see "ration status"`, stuck)
	}
	if err != nil {
		return apitypes.StrandedJobs{}, err
	}
	abandoned, err := s.Ledger.Abandon(ctx, steward, jobs)
	if len(abandoned) > 0 {
		s.Logger.Warn("charged jobs whose data is lost were abandoned", "actor", steward.Name, "jobs", len(abandoned))
	}
	return s.describe(abandoned), err
}

// stranded also counts all the jobs that are stuck.
func (s *Service) stranded(ctx context.Context) ([]client.Stuck, int, error) {
	stuck, err := s.Ledger.Stuck(ctx)
	if len(stuck) > 0 {
		s.Catalog.Refresh(ctx)
	}
	view := s.Catalog.View()
	return slices.DeleteFunc(stuck, func(job client.Stuck) bool {
		if view.Version < job.Data.Version {
			return true // this node is behind, and cannot tell
		}
		dataset, err := client.PinnedData(view, job.Dataset, job.Claim.Days, job.Data)
		return err == nil && !s.Rows.Lost(dataset, job.Claim.Days)
	}), len(stuck), err
}

func (s *Service) describe(jobs []client.Stuck) apitypes.StrandedJobs {
	view, list := s.Catalog.View(), apitypes.StrandedJobs{Jobs: []apitypes.StrandedJob{}}
	for _, job := range jobs {
		shown := apitypes.StrandedJob{ID: job.ID, From: job.Claim.Days.First, To: job.Claim.Days.Last, Charged: job.Claim.Cost}
		if user := view.User(uint32(job.Claim.Analyst)); user != nil {
			shown.Analyst = user.Name
		}
		if dataset := view.DatasetByID(job.Dataset); dataset != nil {
			shown.Dataset = dataset.Schema.Name
		}
		list.Jobs = append(list.Jobs, shown)
	}
	return list
}
