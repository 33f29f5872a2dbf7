package pipeline

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/server/admission"
	"ration/internal/tables"
)

// Demand is read from the analysts' lists of jobs, once in each of the scheduler's days. The
// ledger keeps those anyway, so a job costs nothing more for it, and no fault loses it.

const (
	// mostAnalystsRead bounds one reading to 16,000 jobs. Beyond it, analysts are drawn at random.
	mostAnalystsRead = 1000
	listsAtOnce      = 8
	// mostDemandBytes leaves out a query too long to be routine, and mostDemandPlanBytes one too large to keep.
	mostDemandBytes, mostDemandPlanBytes = 4 << 10, 64 << 10
)

// ChooseTables lets demand choose every dataset's tables whenever this node leads, until ctx ends.
func (s *Service) ChooseTables(ctx context.Context, leads func() bool) {
	ctx = admission.For(ctx, catalog.SharedTables.ID)
	chosenAt := map[uint32]time.Time{}
	for sleep(ctx, buyerBeat) {
		for _, dataset := range s.Catalog.View().Datasets() {
			if chosenAt[dataset.ID].IsZero() {
				chosenAt[dataset.ID] = time.Now()
			}
			settings := dataset.Settings
			open := settings.GetReuse() == budget.Reuse_REUSE_ANYONE && settings.TablePercent() > 0 && len(dataset.Loads) > 0 && !dataset.IsClosed()
			if !open || time.Since(chosenAt[dataset.ID]) < dayOf(dataset) || !leads() {
				continue
			}
			chosenAt[dataset.ID] = time.Now()
			if err := s.chooseFor(ctx, dataset); err != nil && ctx.Err() == nil {
				s.Logger.Warn("shared tables stay as they were, since demand could not be read", "dataset", dataset.Schema.Name, "error", err)
			}
		}
	}
}

func dayOf(dataset *catalog.Dataset) time.Duration {
	return time.Duration(dataset.Settings.DayMillis()) * time.Millisecond
}

var errSettingsChanged = errors.New("the settings changed meanwhile")

func (s *Service) chooseFor(ctx context.Context, dataset *catalog.Dataset) error {
	asks, err := s.readDemand(ctx, dataset)
	if err != nil {
		return err
	}
	chosen := tables.Choose(tables.Demand{Schema: dataset.Schema, Settings: dataset.Settings, Asks: asks, Settling: settlingOf(dataset)})
	if slices.EqualFunc(chosen, dataset.Settings.GetTables().GetChosen(), func(a, b *budget.TableOrder) bool { return proto.Equal(a, b) }) {
		return nil
	}
	_, err = s.Catalog.Configure(ctx, catalog.SharedTables.Name, dataset.Schema.Name, func(settings *budget.Settings) error {
		if !proto.Equal(settings, dataset.Settings) { // a steward may have forbidden one of them
			return errSettingsChanged
		}
		settings.Tables = cmp.Or(settings.Tables, &budget.Tables{})
		settings.Tables.Chosen = chosen
		return nil
	})
	return err
}

func (s *Service) readDemand(ctx context.Context, dataset *catalog.Dataset) (asks []tables.Ask, err error) {
	analysts := slices.DeleteFunc(slices.Clone(s.Catalog.View().Users()), func(user *catalog.User) bool {
		return !user.Roles.Has(catalog.Analyst) || len(user.Tokens) == 0
	})
	rand.Shuffle(len(analysts), func(i, j int) { analysts[i], analysts[j] = analysts[j], analysts[i] })
	var mutex sync.Mutex
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(listsAtOnce)
	for _, analyst := range analysts[:min(len(analysts), mostAnalystsRead)] {
		lists.Go(func() error {
			listed, _, err := s.Ledger.List(ctx, analyst, 0, tables.JobsPerAnalyst)
			if errors.Is(err, catalog.ErrRevokedToken) {
				return nil
			}
			for _, entry := range listed {
				if entry.Err != nil { // a choice without that shard's jobs would drop their tables
					return entry.Err
				}
				if ask := s.askOf(ctx, dataset, entry.Job); ask.Plan != nil {
					mutex.Lock()
					asks = append(asks, ask)
					mutex.Unlock()
				}
			}
			return err
		})
	}
	err = lists.Wait()
	return asks, err
}

// askOf returns an Ask without a plan for a job that is no demand.
func (s *Service) askOf(ctx context.Context, dataset *catalog.Dataset, job *client.Job) tables.Ask {
	age := time.Since(time.UnixMilli(job.SubmittedMillis)) / dayOf(dataset)
	var request apitypes.JobRequest
	if !job.Reuse || job.EarlierLoad != 0 || job.Dataset != dataset.ID || age >= tables.DemandDays || len(job.Text) > mostDemandBytes || json.Unmarshal(job.Text, &request) != nil {
		return tables.Ask{}
	}
	planning := s.Admission.Cores.Planning(ctx)
	defer planning.End()
	statement, err := query.ParseSharing(request.SQL, planning)
	if err != nil {
		return tables.Ask{}
	}
	plan, err := query.Prepare(statement, dataset.Schema, request.Days(), askOf(request))
	if err != nil || plan.Work.PlanBytes > mostDemandPlanBytes {
		return tables.Ask{}
	}
	return tables.Ask{Analyst: job.Claim.Analyst, Plan: plan, Newest: max(plan.Days.Last, newestAt(dataset, job.SubmittedMillis))}
}

// newestAt returns a dataset's newest day as it was at some time.
func newestAt(dataset *catalog.Dataset, millis int64) day.Day {
	newest := dataset.Loads[0].Days.Last
	for _, load := range dataset.Loads {
		if load.Millis <= millis {
			newest = max(newest, load.Days.Last)
		}
	}
	return newest
}
