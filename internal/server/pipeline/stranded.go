package pipeline

import (
	"context"
	"net/http"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// confirmTimeout is how long a home has to confirm that its stranded jobs are still unfinished.
const confirmTimeout = 2 * time.Second

// Stranded lists the charged jobs whose data is known to be lost, or that no node has the memory for. With an error there may be more.
func (s *Service) Stranded(ctx context.Context) (apitypes.StrandedJobs, error) {
	found, err := s.sortStuck(ctx)
	return s.describe(found.stranded), err
}

// CountStranded counts those jobs, and the ones that may turn out to be such, on the shards that answer.
func (s *Service) CountStranded(ctx context.Context) (stranded, unsure int) {
	found, _ := s.sortStuck(ctx)
	return len(found.stranded), found.unsure
}

// Abandon gives those jobs up, and lists them.
func (s *Service) Abandon(ctx context.Context, steward *catalog.User) (apitypes.StrandedJobs, error) {
	found, err := s.sortStuck(ctx)
	if err == nil && (found.unsure > 0 || len(found.stranded) == 0 && found.others > 0) { // another node may have found the loss first
		err = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
			`nothing was abandoned: %d charged jobs are unfinished, but this node does not know their rows to be lost; see "ration status"`, found.unsure+found.others)
	}
	if err != nil {
		return apitypes.StrandedJobs{}, err
	}
	abandoned, err := s.Ledger.Abandon(ctx, steward, found.stranded)
	if len(abandoned) > 0 {
		s.Logger.Warn("charged jobs whose data is lost were abandoned", "actor", steward.Name, "jobs", len(abandoned))
	}
	return s.describe(abandoned), err
}

// stuckJobs sorts the charged jobs that no node has finished, by what this node knows of their rows.
type stuckJobs struct {
	stranded []client.Stuck // they can never be answered
	unsure   int            // their rows are neither in reach nor known to be lost
	others   int
}

func (s *Service) sortStuck(ctx context.Context) (found stuckJobs, _ error) {
	stuck, err := s.Ledger.Stuck(ctx)
	if len(stuck) > 0 {
		s.Catalog.Refresh(ctx)
	}
	view, mostCells := s.Catalog.View(), sync.OnceValue(func() int { return s.MostCellsOfAny(ctx) })
	for _, job := range stuck {
		if view.Version < job.Data.Version {
			found.unsure++
			continue
		}
		switch dataset, err := client.PinnedData(view, job.Dataset, job.Claim.Days, job.Data); {
		case err != nil || s.Rows.Lost(dataset, job.Claim.Days) || job.Cells > 0 && job.Cells > mostCells():
			found.stranded = append(found.stranded, job)
		case !s.Rows.ReachableByAny(dataset, job.Claim.Days):
			found.unsure++
		default:
			found.others++
		}
	}
	// A finished job's rows may be let go at once, so their loss proves something only of a job that is unfinished afterwards.
	// A silent shard may have used up the caller's time, and must not hide another's jobs.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmTimeout)
	defer cancel()
	stranded, unknown := s.Ledger.StillStuck(ctx, found.stranded)
	found.stranded, found.unsure = stranded, found.unsure+unknown
	return found, err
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
