package pipeline

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/sharedtable"
	"ration/internal/sharedtable/stock"
)

// One node buys the shared tables that the settings order. It keeps nothing that matters, and
// two nodes that both take themselves for the buyer send the same IDs, which are charged once.

const (
	// buyerBeat is how soon after a load its shared tables are bought.
	buyerBeat = 100 * time.Millisecond
	// The pause after a round that failed doubles between these.
	shortestBuyerPause, longestBuyerPause = time.Second, time.Minute
	// A string of loads is taken to be over after one of quietParts of a day without any, which is 15 minutes.
	quietParts = 96
	// listedWait is how long the buyer waits for a purchase's answer to be stored, and listedPoll how often it asks.
	listedWait, listedPoll = 30 * time.Second, 20 * time.Millisecond
)

// round is one pass of the buyer over a version of a dataset.
type round struct {
	*Service
	dataset *catalog.Dataset
	// again is when another round is due though nothing has changed, or zero.
	again time.Time
	pause time.Duration // if it failed
	// compared is the last version that startOrders has dealt with.
	compared *catalog.Dataset
}

// BuySharedTables buys every dataset's shared tables whenever this node leads, until ctx ends.
func (s *Service) BuySharedTables(ctx context.Context, leads func() bool) {
	ctx = admission.For(ctx, catalog.Buyer.ID)
	rounds := map[uint32]round{} // the last of each dataset
	for _, dataset := range s.Catalog.View().Datasets() {
		rounds[dataset.ID] = round{compared: dataset}
	}
	for admission.Sleep(ctx, buyerBeat) == nil {
		for _, dataset := range s.Catalog.View().Datasets() {
			last := rounds[dataset.ID]
			if last.compared == nil { // so that a load counts though it comes before this node leads
				last.compared = dataset
				rounds[dataset.ID] = last
			}
			isDue := last.dataset != dataset || !last.again.IsZero() && time.Now().After(last.again)
			// With no orders left, what was bought may still answer a waiting job.
			if !isDue || !dataset.Settings.GetSharing().GetHasOrdered() || !leads() {
				continue
			}
			r := round{Service: s, dataset: dataset, compared: dataset}
			unstarted := r.startOrders(ctx, last.compared)
			if unstarted != nil {
				r.compared = last.compared
			}
			if err := errors.Join(unstarted, r.buyAll(ctx), s.shared.answerWaiting(ctx, dataset)); err != nil {
				s.Logger.Debug("shared tables are put off", "dataset", dataset.Schema.Name, "error", err)
				r.pause = min(max(2*last.pause, shortestBuyerPause), longestBuyerPause)
				r.repeatBy(time.Now().Add(r.pause))
			}
			rounds[dataset.ID] = r
		}
	}
}

func (r *round) repeatBy(when time.Time) {
	if r.again.IsZero() || when.Before(r.again) {
		r.again = when
	}
}

func (st *sharedTables) isNewest(dataset *catalog.Dataset) bool {
	return st.Catalog.View().DatasetByID(dataset.ID) == dataset
}

// buyAll takes the newest run of days first. One whose shard is down does not hold up the others.
func (r *round) buyAll(ctx context.Context) (err error) {
	defer bug.Catch(&err)
	if until := r.dataset.BackfillsUntil(); until.After(time.Now()) {
		r.repeatBy(until)
	}
	days, orders := r.dataset.UnretiredDays(), r.dataset.Orders()
	for run := days.Last.Run(); days.Len() > 0 && run >= days.First.Run() && r.shared.isNewest(r.dataset); run-- {
		part := run.Days().Intersect(days)
		if slices.ContainsFunc(orders, func(order *budget.Order) bool { return order.CoversAny(part, r.dataset.Newest) }) {
			err = errors.Join(err, r.buyRun(ctx, part))
		}
	}
	return err
}

func (r *round) buyRun(ctx context.Context, days day.Range) error {
	if _, whole := r.shared.stock.Refresh(ctx, r.dataset.ID, days, 0); !whole {
		return errUnlisted
	}
	known := r.shared.stock.Days(r.dataset, days)
	book, err := r.Ledger.Settled(ctx, catalog.Buyer, r.dataset, days)
	if err != nil {
		return err
	}
	orders, rhythms, settling := r.orders()
	var buys errgroup.Group
	buys.SetLimit(budget.MaxOrders) // each mostly waits for its answer to be stored
	for _, block := range slices.Backward(book.Blocks(days)) {
		has := known[block.Day-days.First]
		of := sharedtable.Day{Block: block, Age: int(r.dataset.Newest - block.Day), Settling: settling, Purchases: has.Bought, Declared: has.Declared(r.dataset.Settings)}
		for _, lack := range of.Lacks(r.dataset.Settings, orders) { // so a table that is loaded first leaves room for the others
			table := r.shared.stock.Parse(r.dataset.Schema, lack.Name).Position()
			switch due := purchaseDue(r.dataset, table, rhythms[table], block.Day, has); {
			case !r.dataset.HasExpectedSources(table, block.Day):
			case due.After(time.Now()):
				r.repeatBy(due)
			default:
				buys.Go(bug.Contained(func() error { return r.buy(ctx, block.Day, lack, has.Earlier(lack.Name)) }))
			}
		}
	}
	return buys.Wait()
}

// orders returns those that can be bought, the rhythm of each of their tables, and the largest Settling among those.
func (r *round) orders() (orders []*budget.Order, rhythms map[int]catalog.Rhythm, settling int) {
	rhythms = map[int]catalog.Rhythm{}
	for _, order := range r.dataset.Orders() {
		if shared := r.shared.stock.Parse(r.dataset.Schema, order.Name); shared != nil { // new codes may have made it too large
			rhythm := r.dataset.RhythmOf(shared.Position())
			orders, rhythms[shared.Position()], settling = append(orders, order), rhythm, max(settling, rhythm.Settling())
		}
	}
	return orders, rhythms, settling
}

// purchaseDue returns when a day may buy a table's shared tables, so that a string of loads does not end one purchase after another.
func purchaseDue(dataset *catalog.Dataset, table int, rhythm catalog.Rhythm, of day.Day, has stock.Day) time.Time {
	var busyUntil time.Time
	if dataset.LacksUsualSource(table, of) {
		_, loadedAt := dataset.LastLoadOf(table, of)
		busyUntil = loadedAt.Add(dataset.NightLength())
	} else if int(dataset.Newest-of) < rhythm.Nightly {
		busyUntil = rhythm.BusyUntil
	} else if has.HasEnded() {
		_, busyUntil = dataset.LastLoadOf(table, of)
	}
	if time.Until(busyUntil) > dataset.DayLength() { // some clock is wrong
		return time.Time{}
	}
	return busyUntil.Add(dataset.DayLength() / quietParts)
}

// buy returns once the purchase is listed, so that the next round counts it.
func (r *round) buy(ctx context.Context, of day.Day, lack sharedtable.Lack, earlier int) error {
	shared := r.shared.stock.Parse(r.dataset.Schema, lack.Name)
	plan, err := shared.Prepare(of, lack.Cost)
	if _, isTooLittle := errors.AsType[*query.Error](err); isTooLittle || !r.shared.isNewest(r.dataset) {
		return nil
	}
	asked := stock.NewRequest(r.dataset, shared, of, plan.Cost)
	text, _ := json.Marshal(asked) // no field can fail
	version, _ := r.dataset.Version(plan.Days)
	err = r.runPurchase(ctx, plan, &client.Request{
		ID: asked.ID(r.dataset.ID, earlier), Dataset: r.dataset.ID, Text: text, Plan: nameOf(plan, r.dataset),
		Claim: budget.Claim{Analyst: budget.Buyer, Days: plan.Days, Cost: plan.Cost},
		Data:  client.Pin{Version: version, History: r.dataset.History(version)},
		Noise: receipt.AppendNoise(nil, plan.Noises), Sampler: plan.Sampler(),
	})
	ctx, cancel := context.WithTimeout(ctx, listedWait)
	defer cancel()
	for err == nil && r.shared.stock.Days(r.dataset, plan.Days)[0].Earlier(lack.Name) <= earlier {
		err = admission.Sleep(ctx, listedPoll)
		r.shared.stock.Refresh(r.ctx, r.dataset.ID, plan.Days, listedPoll)
	}
	return err
}

func (r *round) runPurchase(ctx context.Context, plan *query.Plan, request *client.Request) error {
	if !r.Rows.Reachable(r.dataset, plan.Days) {
		return errNoData
	}
	t := &turn{ctx: ctx}
	if err := r.executor.reserveMemory(ctx, t, plan); err != nil {
		return err
	}
	stored, err := r.Ledger.Submit(ctx, catalog.Buyer, request)
	if err == nil && paysFor(stored, request) {
		r.executor.computeCharged(stored, plan, t)
	} else {
		t.end()
	}
	return err
}

// planPurchase is planCharged for a job that buys a shared table.
func planPurchase(job *client.Request, dataset *catalog.Dataset, charge query.Charge) (*query.Plan, error) {
	var request stock.Request
	if err := json.Unmarshal(job.Text, &request); err != nil {
		return nil, err
	}
	shared, err := free.ParseSharedTable(request.Name, dataset.Schema)
	if err != nil {
		return nil, err
	}
	plan, err := shared.PrepareCharged(charge)
	if err == nil && !slices.Equal(job.Plan, nameOf(plan, dataset)) {
		return nil, errOtherPlan
	}
	return plan, err
}
