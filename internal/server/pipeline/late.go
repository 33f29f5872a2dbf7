package pipeline

import (
	"context"
	"errors"
	"slices"
	"time"

	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/tables"
)

// After an append, each purchase of its days gets an increment: a job that measures only the rows
// that were added, with the purchase's own noise, and pays only for its time. That is private
// because no row is ever measured twice for one purchase: see docs/tables.md. It rests on three things.
//
//   - An increment's ID has its place in the chain, so there is one for each place.
//   - It starts from a block with just the rows that the chain has measured, less any that were erased.
//   - Only appends come between its two blocks, so that their difference is rows that were added.

// loadsCompared is how many of the last loads show how far back a load usually goes.
const loadsCompared = 7

// settlingOf returns how many days the median recent load went back over.
func settlingOf(dataset *catalog.Dataset) tables.Settling {
	var again []int
	var newest day.Day
	for i, load := range dataset.Loads {
		if i > 0 && !load.Rewrites && load.Days.Last >= newest {
			again = append(again, max(0, int(newest-load.Days.First)+1))
		}
		newest = max(newest, load.Days.Last)
	}
	again = again[max(0, len(again)-loadsCompared):]
	if len(again) < 3 { // so few may all be corrections
		return 0
	}
	slices.Sort(again)
	return tables.Settling(again[len(again)/2])
}

// chain is a purchase and then its increments. Their cells add up to its table for the rows of the last one's load.
type chain []*purchase

func (c chain) version() uint64 { return c[len(c)-1].data.Version }

// since returns the load that a chain's next increment starts from, or 0 if it can have none.
func (c chain) since(dataset *catalog.Dataset, now time.Time) (since uint64) {
	var first *catalog.Load // of the appends that it lacks
	since = c.version()
	for i, load := range dataset.Loads {
		switch {
		case load.Version <= c.version() || !load.Days.Contains(c[0].From):
		case !load.Appends:
			return 0
		case first == nil && load.Rewrites:
			since = load.Version
		case first == nil:
			first = &dataset.Loads[i]
		}
	}
	// After an erasure or an update that the first block has not had, the second lacks rows or has them recoded.
	// The blocks are kept for twice as long as they are used, which allows for clocks that differ.
	if first == nil || len(c) > tables.MaxIncrements || dataset.Revised > since || now.Sub(time.UnixMilli(first.Millis)) > catalog.AppendedKept/2 {
		return 0
	}
	return since
}

// buyIncrement returns once the increment is stored, or it is clear that the chain has ended.
func (s *Service) buyIncrement(ctx context.Context, dataset *catalog.Dataset, c chain, since uint64) error {
	base, table := c[0], s.stock.table(dataset, dataset.Schema.Revision, c[0].Table)
	days := day.Range{First: base.From, Last: base.From}
	priced, err := table.Prepare(base.From, dataset.Schema.DayCap())
	if err != nil {
		return nil // an update of the schema has made it too slow
	}
	plan, err := table.PrepareCharged(query.Charge{Sampler: query.Sampler, Days: days, Noises: base.noises})
	if err != nil {
		return err
	}
	if !s.Blocks.Reachable(dataset.AsOf(since), days) {
		return errNoData
	}
	request := tableJob(dataset, plan, receipt.IncrementSeries(base.series, len(c)), table.Name, priced.IncrementCost(), since)
	if _, err = s.runTableJob(ctx, dataset, plan, request); errors.Is(err, client.ErrNoRoom) {
		return nil
	}
	return err
}

// scan returns the exact result of a charged job's scan. That of an increment has only the rows that were added.
func (s *Service) scan(ctx context.Context, dataset *catalog.Dataset, job *client.Request, plan *query.Plan) (*column.Partial, error) {
	since, err := sinceOf(job)
	if err != nil {
		return nil, err
	}
	exact, err := s.Blocks.Scan(ctx, dataset.Under(plan.Revision()), plan.Scan)
	if err != nil || since == 0 {
		return exact, err
	}
	earlier, err := s.Blocks.Scan(ctx, dataset.AsOf(since).Under(plan.Revision()), plan.Scan)
	if err != nil {
		return nil, err
	}
	exact.Remove(earlier)
	return exact, nil
}
