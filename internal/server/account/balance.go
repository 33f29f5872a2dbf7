package account

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Budget returns the balances of the loaded days in a range. They include the
// charge of every answer released before the call.
func (s *Service) Budget(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (apitypes.Budget, error) {
	balances := apitypes.Budget{Blocks: []apitypes.Block{}}
	chargeable := days.Intersect(dataset.ChargeableBy(dataset.LoadedDays()))
	if chargeable.Len() == 0 {
		return balances, nil
	}
	book, err := s.Settled(ctx, user, dataset, chargeable)
	if err != nil {
		return balances, err
	}
	days = days.Intersect(dataset.LoadedDays())
	balances.PatientShare, balances.Neighbours = book.Settings().WideLimit(book.Cap()), neighboursIn(book, chargeable)
	balances.EqualShare = book.ShareOn(budget.Analyst(user.ID), days)
	own, available := book.Spend(budget.Analyst(user.ID), days), book.Available(budget.Analyst(user.ID), days)
	for i, block := range book.Blocks(days) {
		if dataset.IsRetired(block.Day) {
			available[i] = 0
		}
		balances.Blocks = append(balances.Blocks, apitypes.Block{
			Day: block.Day, Cap: block.Cap, Unlocked: block.Unlocked, Held: block.Held, Spent: block.AllSpent(), WrittenOff: block.WrittenOff,
			Shared: block.Shared, Wide: block.Wide, Projects: block.Projects, Reserved: block.Reserved, Mine: own[i], Available: available[i],
			Share: max(0, book.ShareOn(budget.Analyst(user.ID), day.Range{First: block.Day, Last: block.Day})),
		})
	}
	return balances, nil
}

// FirstRead returns the first of some days that a job may have read before the call, or nil.
func (s *Service) FirstRead(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (*day.Day, error) {
	if days = days.Intersect(dataset.LoadedDays()); days.Len() == 0 {
		return nil, nil
	}
	book, err := s.Settled(ctx, user, dataset, days)
	if err != nil {
		return nil, err
	}
	return book.FirstRead(days), nil
}

func neighboursIn(book *budget.Book, days day.Range) (stretches []apitypes.Neighbours) {
	for block := range book.Unloaded(days) {
		next := apitypes.Neighbours{From: block.Day, To: block.Day, Held: block.Held, Spent: block.AllSpent()}
		if at := len(stretches) - 1; at >= 0 && stretches[at].To+1 == next.From && stretches[at].Held == next.Held && stretches[at].Spent == next.Spent {
			stretches[at].To = next.To
		} else {
			stretches = append(stretches, next)
		}
	}
	return stretches
}

// Usage returns each analyst's spend on a range, heaviest first.
func (s *Service) Usage(ctx context.Context, dataset *catalog.Dataset, days day.Range) (apitypes.Usage, error) {
	usage := apitypes.Usage{Analysts: []apitypes.AnalystUsage{}}
	if days = days.Intersect(dataset.LoadedDays()); days.Len() == 0 {
		return usage, nil
	}
	s.catalog.Refresh(ctx)
	users := s.catalog.View().Users()
	analysts := make([]uint32, len(users))
	for i, user := range users {
		analysts[i] = user.ID
	}
	spends, err := s.Client.Usage(ctx, dataset, days, analysts)
	for _, user := range users {
		if spend, found := spends[user.ID]; found {
			usage.Analysts = append(usage.Analysts, apitypes.AnalystUsage{Name: s.nameOf(user.ID), Largest: spend.Largest, Total: spend.Total, Blocks: spend.Days})
		}
	}
	slices.SortStableFunc(usage.Analysts, func(a, b apitypes.AnalystUsage) int { return cmp.Compare(b.Total, a.Total) })
	return usage, err
}

// Holds lists the holds whose home cannot be asked how their attempt ended.
func (s *Service) Holds(ctx context.Context) (apitypes.Holds, error) {
	inDoubt, unreachable := s.HoldsInDoubt(ctx)
	holds := apitypes.Holds{Holds: []apitypes.Hold{}, Unreachable: unreachable}
	for _, hold := range inDoubt {
		shown := apitypes.Hold{
			Shard: hold.Shard, Home: int(hold.Home), Analyst: s.nameOf(hold.Analyst),
			From: hold.Days.First, To: hold.Days.Last, Cost: hold.Cost, Since: time.UnixMilli(hold.Millis).UTC(),
		}
		if dataset := s.catalog.View().DatasetByID(hold.Dataset); dataset != nil {
			shown.Dataset = dataset.Schema.Name
		}
		holds.Holds = append(holds.Holds, shown)
	}
	return holds, ctx.Err()
}

func (s *Service) nameOf(analyst uint32) string {
	view := s.catalog.View()
	switch user := view.User(analyst); {
	case user == nil:
		return "(new user)"
	case view.Forks.IsShared(analyst):
		return user.Name + " or a lost user"
	default:
		return user.Name
	}
}
