package pipeline

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/budget"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/sharedtable"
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

// ChooseSharedTables lets demand choose every dataset's shared tables whenever this node leads, until ctx ends.
func (s *Service) ChooseSharedTables(ctx context.Context, leads func() bool) {
	ctx = admission.For(ctx, catalog.Buyer.ID)
	chosenOn := map[uint32]int64{} // by dataset: the number of the scheduler's day
	for admission.Sleep(ctx, buyerBeat) == nil {
		for _, dataset := range s.Catalog.View().Datasets() {
			if !dataset.Settings.FollowsDemand() || !dataset.HasDays() || !leads() {
				continue
			}
			today := int64(time.Since(dataset.FirstLoadedAt(dataset.Oldest)) / dataset.DayLength())
			if today == chosenOn[dataset.ID] { // so nothing is chosen on day 0
				continue
			}
			chosenOn[dataset.ID] = today
			if err := s.shared.chooseFor(ctx, dataset); err != nil && ctx.Err() == nil {
				s.Logger.Warn("shared tables stay as they were, since demand could not be read", "dataset", dataset.Schema.Name, "error", err)
			}
		}
	}
}

var errSettingsChanged = errors.New("the settings changed meanwhile")

func (st *sharedTables) chooseFor(ctx context.Context, dataset *catalog.Dataset) (err error) {
	defer bug.Catch(&err)
	asks, err := st.readDemand(ctx, dataset)
	if err != nil {
		return err
	}
	counted := proto.CloneOf(dataset.Settings)
	counted.Analysts = uint32(min(st.Catalog.View().Analysts, mostAnalystsRead))
	chosen, warrants := sharedtable.Choose(dataset.Schema, counted, asks)
	if !st.Catalog.View().Allows(catalog.Release070) { // an older node would buy the unread days too
		chosen = slices.DeleteFunc(chosen, func(order *budget.Order) bool { return order.Unread != nil })
	}
	sharing := counted.Sharing
	if sharing.Chosen, sharing.Warrants = chosen, warrants; proto.Equal(sharing, dataset.Settings.Sharing) {
		return nil
	}
	_, err = st.Catalog.Configure(ctx, catalog.Buyer.Name, dataset.Schema.Name, func(settings *budget.Settings) error {
		if !proto.Equal(settings, dataset.Settings) { // a steward may have forbidden one of them
			return errSettingsChanged
		}
		settings.Sharing.Chosen, settings.Sharing.Warrants, settings.Sharing.HasOrdered = chosen, warrants, true
		return nil
	})
	return err
}

func (st *sharedTables) readDemand(ctx context.Context, dataset *catalog.Dataset) (asks []sharedtable.Request, err error) {
	analysts := slices.DeleteFunc(slices.Clone(st.Catalog.View().Users()), func(user *catalog.User) bool {
		return !user.Roles.Has(catalog.Analyst) || len(user.Tokens) == 0
	})
	if len(analysts) < budget.LeastSharers {
		return nil, nil
	}
	rand.Shuffle(len(analysts), func(i, j int) { analysts[i], analysts[j] = analysts[j], analysts[i] })
	var mutex sync.Mutex
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(listsAtOnce)
	for _, analyst := range analysts[:min(len(analysts), mostAnalystsRead)] {
		lists.Go(func() (err error) {
			defer bug.Catch(&err)
			listed, _, err := st.Ledger.List(ctx, analyst, nil, 0, sharedtable.JobsPerAnalyst)
			if catalog.IsOutOfStanding(err) {
				return nil
			}
			for _, entry := range listed {
				if entry.Err != nil { // a choice without that shard's jobs would drop their shared tables
					return entry.Err
				}
				if ask := st.demandOf(ctx, dataset, analyst, entry.Job); ask.Plan != nil {
					ask.Original = entry.Original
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

// demandOf returns a request without a plan for a job that is no demand.
func (st *sharedTables) demandOf(ctx context.Context, dataset *catalog.Dataset, analyst *catalog.User, job *client.Job) sharedtable.Request {
	submitted := time.UnixMilli(job.SubmittedMillis)
	isRecent := time.Since(submitted) < sharedtable.DemandDays*dataset.DayLength()
	isCommon := job.Claim.Project == 0 // a project pays from its own reserve
	if !job.Reuse || job.Dataset != dataset.ID || !isRecent || !isCommon || len(job.Text) > mostDemandBytes {
		return sharedtable.Request{}
	}
	_, p, _ := st.planner.prepareAgain(ctx, job)
	if p.Plan == nil || p.Work.PlanBytes > mostDemandPlanBytes || p.isForfeited || !st.maySend(ctx, analyst, p) {
		return sharedtable.Request{}
	}
	newest := dataset.Newest
	for newest > p.Days.Last && dataset.FirstLoadedAt(newest).After(submitted) {
		newest--
	}
	st.stock.Refresh(st.ctx, dataset.ID, p.Days, listLife)
	isErased := func(name string, of day.Day) bool { return st.stock.IsErased(dataset, name, of) }
	return sharedtable.Request{Analyst: job.Claim.Analyst, Plan: p.Plan, Newest: max(newest, p.Days.Last), IsErased: isErased}
}

// maySend reports whether a steward's rules would let an analyst send a request now.
func (st *sharedTables) maySend(ctx context.Context, analyst *catalog.User, p prepared) bool {
	return p.dataset.HiddenFrom(analyst) == nil || st.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(p.asked, planning)
		if err != nil {
			return err
		}
		return denial(analyst, p.dataset, statement)
	}) == nil
}
