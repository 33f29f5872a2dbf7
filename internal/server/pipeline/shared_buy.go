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
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/query"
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
	// A day whose shared tables a load has ended buys them again once it has had no load for one of
	// quietParts of a day, which is 15 minutes. So a string of late loads does not end one purchase after another.
	quietParts = 96
	// listedWait is how long the buyer waits for a purchase's answer to be stored, and listedPoll how often it asks.
	listedWait, listedPoll = 30 * time.Second, 20 * time.Millisecond
)

// round is one pass of the buyer over a version of a dataset.
type round struct {
	*Service
	dataset  *catalog.Dataset
	settling int
	// again is when another round is due though nothing has changed, or zero.
	again time.Time
	pause time.Duration // if it failed
}

// BuySharedTables buys every dataset's shared tables whenever this node leads, until ctx ends.
func (s *Service) BuySharedTables(ctx context.Context, leads func() bool) {
	ctx = admission.For(ctx, catalog.Buyer.ID)
	rounds := map[uint32]round{} // the last of each dataset
	for admission.Sleep(ctx, buyerBeat) == nil {
		for _, dataset := range s.Catalog.View().Datasets() {
			last := rounds[dataset.ID]
			isDue := last.dataset != dataset || !last.again.IsZero() && time.Now().After(last.again)
			if !isDue || len(dataset.Settings.Orders()) == 0 || !leads() {
				continue
			}
			r := round{Service: s, dataset: dataset, settling: dataset.Settling()}
			if err := errors.Join(r.buyAll(ctx), s.answerWaiting(ctx, dataset)); err != nil {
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

func (s *Service) isNewest(dataset *catalog.Dataset) bool {
	return s.Catalog.View().DatasetByID(dataset.ID) == dataset
}

// buyAll takes the newest run of days first. One whose shard is down does not hold up the others.
func (r *round) buyAll(ctx context.Context) (err error) {
	days, orders := r.dataset.UnretiredDays(), r.dataset.Settings.Orders()
	for run := days.Last.Run(); days.Len() > 0 && run >= days.First.Run() && r.isNewest(r.dataset); run-- {
		part := run.Days().Intersect(days)
		if slices.ContainsFunc(orders, func(order *budget.Order) bool { return order.Covers(int(days.Last - part.Last)) }) {
			err = errors.Join(err, r.buyRun(ctx, part))
		}
	}
	return err
}

func (r *round) buyRun(ctx context.Context, days day.Range) error {
	if _, whole := r.stock.Refresh(ctx, r.dataset.ID, days, 0); !whole {
		return errUnlisted
	}
	known := r.stock.Days(r.dataset, days)
	book, err := r.Ledger.Settled(ctx, catalog.Buyer, r.dataset, days)
	if err != nil {
		return err
	}
	var buys errgroup.Group
	buys.SetLimit(budget.MaxOrders) // each mostly waits for its answer to be stored
	for _, block := range slices.Backward(book.Blocks(days)) {
		has := known[block.Day-days.First]
		of := sharedtable.Day{Block: block, Age: int(r.dataset.Newest - block.Day), Settling: r.settling, Purchases: has.Usable}
		for _, lack := range of.Lacks(r.dataset.Settings, r.readyOrders(block.Day, has)) {
			buys.Go(func() error { return r.buy(ctx, block.Day, lack, has.Earlier(lack.Name)) })
		}
	}
	return buys.Wait()
}

// readyOrders returns the orders whose rows a day has in full.
func (r *round) readyOrders(of day.Day, has stock.Day) (ready []*budget.Order) {
	for _, order := range r.dataset.Settings.Orders() {
		shared := r.stock.Parse(r.dataset.Schema, order.Name) // new codes may have made it too large
		if shared == nil || !r.dataset.HasExpectedSources(shared.Position(), of) {
			continue
		}
		_, loadedAt := r.dataset.LastLoadOf(shared.Position(), of)
		if quiet := dayOf(r.dataset) / quietParts; has.HasEnded() && time.Since(loadedAt).Abs() < quiet {
			r.repeatBy(loadedAt.Add(quiet))
		} else {
			ready = append(ready, order)
		}
	}
	return ready
}

// buy returns once the purchase is listed, so that the next round counts it.
func (r *round) buy(ctx context.Context, of day.Day, lack sharedtable.Lack, earlier int) error {
	shared := r.stock.Parse(r.dataset.Schema, lack.Name)
	plan, err := shared.Prepare(of, lack.Cost)
	if _, isTooLittle := errors.AsType[*query.Error](err); isTooLittle || !r.isNewest(r.dataset) {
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
	for err == nil && r.stock.Days(r.dataset, plan.Days)[0].Earlier(lack.Name) <= earlier {
		err = admission.Sleep(ctx, listedPoll)
		r.stock.Refresh(r.ctx, r.dataset.ID, plan.Days, listedPoll)
	}
	return err
}

func (r *round) runPurchase(ctx context.Context, plan *query.Plan, request *client.Request) error {
	if !r.Blocks.Reachable(r.dataset, plan.Days) {
		return errNoData
	}
	t := &turn{ctx: ctx}
	if err := r.reserveMemory(ctx, t, plan); err != nil {
		return err
	}
	stored, err := r.Ledger.Submit(ctx, catalog.Buyer, request)
	if err == nil && paysFor(stored, request) {
		r.computeCharged(stored.Release, plan, t)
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
	shared, err := query.ParseSharedTable(request.Name, dataset.Schema)
	if err != nil {
		return nil, err
	}
	plan, err := shared.PrepareCharged(charge)
	if err == nil && !slices.Equal(job.Plan, nameOf(plan, dataset)) {
		return nil, errOtherPlan
	}
	return plan, err
}
