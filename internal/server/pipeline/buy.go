package pipeline

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/server/admission"
	"ration/internal/tables"
)

// One node buys the tables that the settings order. It keeps nothing: a job's ID names its table,
// its day and how many purchases came before, so two buyers or two tries are charged once.

const (
	// buyerBeat is how soon after a load its tables are bought.
	buyerBeat = 100 * time.Millisecond
	// buyerPause follows a round that could not be finished.
	buyerPause = 2 * time.Second
	// buysAtOnce has a new day's tables under way together, since each mostly waits for its answer to be stored.
	buysAtOnce = budget.MaxTableOrders
	// storedWait is how long the buyer waits for a table's answer to be stored.
	storedWait = 30 * time.Second
)

// BuyTables buys every dataset's tables whenever this node leads, until ctx ends.
func (s *Service) BuyTables(ctx context.Context, leads func() bool) {
	ctx = admission.For(ctx, catalog.SharedTables.ID)
	done := map[uint32]*catalog.Dataset{} // as it was when nothing was left to buy
	for pause := buyerBeat; sleep(ctx, pause); {
		pause = buyerBeat
		for _, dataset := range s.Catalog.View().Datasets() {
			s.stock.loadSeenAt(dataset) // every node notes it, for expects
			if dataset.Settings.GetTables() == nil || done[dataset.ID] == dataset || dataset.IsClosed() || !leads() {
				continue
			}
			if err := errors.Join(s.buyFor(ctx, dataset), s.answerWaiting(ctx, dataset)); err != nil {
				s.Logger.Debug("shared tables are put off", "dataset", dataset.Schema.Name, "error", err)
				pause = buyerPause
			} else {
				done[dataset.ID] = dataset
			}
		}
	}
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}

// buyFor takes the newest run of days first. One whose shard is down does not hold up the others.
func (s *Service) buyFor(ctx context.Context, dataset *catalog.Dataset) (err error) {
	days, oldest := client.LoadedDays(dataset), dataset.Newest
	for _, order := range dataset.Settings.TableOrders() {
		oldest = min(oldest, dataset.Newest-day.Day(order.Days)+1)
		if order.Days == 0 {
			oldest = days.First
		}
	}
	for _, load := range dataset.Loads { // tables that are ordered no more still get their increments
		if load.Appends && !load.Rewrites && time.Since(time.UnixMilli(load.Millis)) < catalog.AppendedKept {
			oldest = min(oldest, load.Days.First)
		}
	}
	days.First = max(days.First, oldest)
	for run := days.Last.Run(); days.Len() > 0 && run >= days.First.Run(); run-- {
		if s.Catalog.View().DatasetByID(dataset.ID) != dataset {
			return nil // the next round starts from the newest day, with the new orders
		}
		err = errors.Join(err, s.buyRun(ctx, dataset, run.Days().Intersect(days)))
	}
	return err
}

// buyRun first buys the increments, since a purchase that has them need not be bought again.
func (s *Service) buyRun(ctx context.Context, dataset *catalog.Dataset, days day.Range) error {
	if _, whole := s.listTables(dataset, days, 0); !whole {
		return errNoTables
	}
	var buys errgroup.Group
	buys.SetLimit(buysAtOnce)
	var unfinished sync.Map // the days with an increment that another round may still buy
	for _, of := range s.stock.on(dataset, days, 0) {
		for _, c := range of.stale {
			if since := c.since(dataset, time.Now()); since != 0 && !dataset.IsRetired(c[0].From) {
				buys.Go(func() error {
					err := s.buyIncrement(ctx, dataset, c, since)
					if err != nil {
						unfinished.Store(c[0].From, true)
					}
					return err
				})
			}
		}
	}
	failure := buys.Wait()
	if _, whole := s.listTables(dataset, days, 0); !whole {
		return errNoTables
	}
	book, err := s.Ledger.Settled(ctx, catalog.SharedTables, dataset, days)
	if err != nil {
		return err
	}
	sorted, settling := s.stock.sorted(dataset, days.First.Run()), settlingOf(dataset)
	for _, block := range slices.Backward(book.Blocks(days)) {
		of := block.Day
		_, waits := unfinished.Load(of)
		if _, missing := dataset.Version(day.Range{First: of, Last: of}); missing != nil || waits || dataset.IsRetired(of) {
			continue
		}
		held, numbers := sorted.days[of-of.Run().Days().First].held, sorted.nextNumbers(of)
		for _, lack := range tables.Lacks(dataset.Settings, block, int(dataset.Newest-of), settling, held) {
			number := numbers[lack.Table]
			numbers[lack.Table]++
			buys.Go(func() error { return s.buy(ctx, dataset, of, lack, number) })
		}
	}
	failure = cmp.Or(buys.Wait(), failure)
	s.listTables(dataset, days, 0) // for the jobs that wait
	return failure
}

// nextNumbers returns, by table, the number of a day's next purchase.
func (r *sortedRun) nextNumbers(of day.Day) map[string]int {
	numbers := map[string]int{}
	for _, p := range r.all {
		if p.From == of && p.Since == 0 {
			number, _ := strconv.Atoi(p.series[strings.LastIndexByte(p.series, '.')+1:]) // seriesOf wrote it
			numbers[p.Table] = max(numbers[p.Table], number+1)
		}
	}
	return numbers
}

func (s *Service) buy(ctx context.Context, dataset *catalog.Dataset, of day.Day, lack tables.Lack, number int) error {
	table := s.stock.table(dataset, dataset.Schema.Revision, lack.Table)
	if table == nil {
		return nil // an update of the schema has made it too large
	}
	plan, err := table.Prepare(of, lack.Cost)
	if _, tooLittle := errors.AsType[*query.Error](err); tooLittle {
		return nil
	}
	request := tableJob(dataset, plan, seriesOf(dataset.ID, table.Name, number), table.Name, plan.Cost, 0)
	abandoned, err := s.runTableJob(ctx, dataset, plan, request)
	if abandoned {
		return s.buy(ctx, dataset, of, lack, number+1)
	}
	return err
}

// runTableJob returns once the job's answer is stored, so that the next round counts it, or
// reports that its ID was abandoned.
func (s *Service) runTableJob(ctx context.Context, dataset *catalog.Dataset, plan *query.Plan, request *client.Request) (abandoned bool, err error) {
	if !s.Blocks.Reachable(dataset, plan.Days) {
		return false, errNoData
	}
	t := &turn{ctx: ctx, clock: newStopwatch()}
	if err := s.reserveMemory(ctx, t, plan); err != nil {
		return false, err
	}
	stored, err := s.Ledger.Submit(ctx, catalog.SharedTables, request)
	if err == nil && paysFor(stored, request) {
		s.computeCharged(stored.Release, plan, t)
	} else {
		t.end()
	}
	if errors.Is(err, client.ErrConflict) { // an earlier round bought it for another cost or load
		stored, err = s.Ledger.Find(ctx, catalog.SharedTables, request.ID)
	}
	if err != nil || stored.State == client.Abandoned {
		return err == nil, err
	}
	return false, s.awaitStored(ctx, stored, request)
}

func (s *Service) awaitStored(ctx context.Context, stored *client.Job, wanted *client.Request) (err error) {
	const poll = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, storedWait)
	defer cancel()
	for pause := poll; err == nil && stored.Release != nil && stored.Release.Stored == nil && sleep(ctx, pause); pause *= 2 {
		stored, err = s.Ledger.Earlier(ctx, catalog.SharedTables, &stored.Request, client.ErrUnknownJob)
	}
	if err == nil && (stored.Release == nil || stored.Release.Stored == nil || stored.Release.Data != wanted.Data) {
		return fmt.Errorf("the table %s is not yet stored for the day's present rows", wanted.ID)
	}
	return err
}

// tableJob takes a since of 0, unless the job is an increment.
func tableJob(dataset *catalog.Dataset, plan *query.Plan, series, table string, cost privacy.Rho, since uint64) *client.Request {
	of, hash := plan.Days.First, plan.Hash()
	version, _ := dataset.Version(plan.Days)
	text, _ := json.Marshal(tableRequest{of, dataset.Schema.Revision, cost.String(), since, table, of}) // no field can fail
	return &client.Request{
		ID: receipt.TableJob(series, of), Dataset: dataset.ID, Text: text,
		Claim: budget.Claim{Analyst: budget.SharedTables, Days: plan.Days, Cost: cost},
		Data:  client.Pin{Version: version, History: dataset.History(version)}, Plan: hash[:],
		Noise: receipt.AppendNoise(nil, plan.Noises), Sampler: query.Sampler,
	}
}

// sinceOf returns the load whose rows an increment leaves out, or 0 for any other job.
func sinceOf(job *client.Request) (uint64, error) {
	if job.Claim.Analyst != budget.SharedTables {
		return 0, nil
	}
	var request tableRequest
	err := json.Unmarshal(job.Text, &request)
	return request.Since, err
}

// planTable is planCharged for a job that buys a table.
func planTable(job *client.Request, dataset *catalog.Dataset, charge query.Charge) (*query.Plan, error) {
	var request tableRequest
	if err := json.Unmarshal(job.Text, &request); err != nil {
		return nil, err
	}
	under := dataset.Under(request.Revision)
	if under == nil {
		return nil, client.ErrBehind
	}
	table, err := query.ParseTable(request.Table, under.Schema)
	if err != nil {
		return nil, err
	}
	plan, err := table.PrepareCharged(charge)
	if err == nil && plan.Hash() != [16]byte(job.Plan) {
		return nil, errOtherPlan
	}
	return plan, err
}
