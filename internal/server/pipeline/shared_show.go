package pipeline

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/free"
	"ration/internal/schema"
	"ration/internal/sharedtable"
	"ration/internal/sharedtable/stock"
)

var errUnlisted = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "A ledger shard did not list its shared tables in time. Try again.")

// SharedTablesFor describes those of a dataset's shared tables that a user may see.
func (s *Service) SharedTablesFor(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, hidden schema.Hidden) (apitypes.SharedTables, error) {
	end, err := s.Admission.Read(ctx)
	if err != nil {
		return apitypes.SharedTables{}, err
	}
	defer end()
	list, err := s.shared.describeTables(ctx, dataset)
	if !user.Roles.Has(catalog.Steward) && !user.Roles.Has(catalog.Auditor) {
		list.SharedTables = forAnalysts(list.SharedTables, dataset.Settings)
	}
	if hidden != nil {
		list.Forbidden = []string{}
		list.SharedTables = slices.DeleteFunc(list.SharedTables, func(shown apitypes.SharedTable) bool {
			shared, err := free.ParseSharedTable(shown.Name, dataset.Schema)
			return err != nil || shared.HasHidden(hidden)
		})
	}
	return list, err
}

// forAnalysts hides how often others have asked, and the shared tables that no job may use.
func forAnalysts(all []apitypes.SharedTable, settings *budget.Settings) []apitypes.SharedTable {
	for i := range all {
		all[i].Jobs = 0
	}
	return slices.DeleteFunc(all, func(shown apitypes.SharedTable) bool {
		return settings.GetReuse() != budget.Reuse_REUSE_ANYONE && shown.Source != "declared"
	})
}

func (st *sharedTables) describeTables(ctx context.Context, dataset *catalog.Dataset) (apitypes.SharedTables, error) {
	sharing, days := dataset.Settings.GetSharing(), dataset.LoadedDays()
	list := apitypes.SharedTables{Percent: sharing.GetPercent(), Forbidden: append([]string{}, sharing.GetForbidden()...), SharedTables: []apitypes.SharedTable{}}
	switch list.AfterErasure = apitypes.EndTotals; {
	case dataset.KeepsTotals():
		list.AfterErasure = apitypes.KeepTotals
	case sharing.GetSurvivesErasures():
		list.AfterErasure = apitypes.SuspendTotals
	}
	if !sharing.GetHasOrdered() {
		return list, nil
	}
	uses, err := st.Ledger.SharedUses(ctx, dataset.ID, days)
	if _, whole := st.stock.Refresh(st.ctx, dataset.ID, days, listedPoll); err != nil || !whole {
		return list, cmp.Or(err, error(errUnlisted))
	}
	spent, covered := map[string]float64{}, map[string][]day.Day{}
	for i, has := range st.stock.Days(dataset, days) {
		has.AddSpend(spent)
		for _, purchase := range has.Usable {
			covered[purchase.Shared.Name] = append(covered[purchase.Shared.Name], days.First+day.Day(i))
		}
	}
	show := func(name, source string, cost int64) {
		on := slices.Compact(covered[name])
		shown := apitypes.SharedTable{Name: name, Source: source, Rho: privacy.Rho(cost), Days: len(on), Spent: spent[name], Jobs: uses[stock.Key(name)]}
		if len(on) > 0 {
			shown.From, shown.To = &on[0], &on[len(on)-1]
		}
		list.SharedTables = append(list.SharedTables, shown)
		delete(spent, name)
	}
	for _, order := range dataset.Settings.Orders() {
		if sharedtable.IsDeclared(dataset.Settings, order.Name) {
			show(order.Name, "declared", order.Cost)
		} else {
			show(order.Name, "demand", order.Cost)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(spent)) {
		show(name, "earlier", 0)
	}
	return list, nil
}

// quoteShared says in a quote what shared tables can do for its job, and returns their match if it only falls short.
// It works the answer out as the job would, since nothing else tells whether that can be done and kept.
func (st *sharedTables) quoteShared(ctx context.Context, quote *apitypes.Quote, p prepared, user *catalog.User, request apitypes.JobRequest) (*stock.Match, error) {
	question := p.sharedQuestion(user, request)
	if question == nil {
		if p.mayShare(user, request) {
			quote.NotFree = "Shared tables answer only counts of rows, and sums, means and variances of one column, with no comparison between columns."
		}
		return nil, nil
	}
	t := &turn{ctx: ctx}
	defer t.end()
	if err := st.executor.reserveMemory(ctx, t, p.Plan); err != nil {
		return nil, err
	}
	m, free, err := st.deriveIf(ctx, p, question, (*stock.Match).Suffices)
	switch {
	case err != nil:
		return nil, err
	case m == nil:
		quote.NotFree = st.whyNoMatch(p, question)
	case free == nil && m.Suffices():
		quote.NotFree = "Its answer is too large to be given from shared tables. Ask for fewer groups or days at a time."
	case !m.Suffices():
		quote.NotFree = "The shared tables of these days are less accurate than it asks."
		return m, nil
	default:
		quote.FromSharedTables, quote.Errors = true, columnErrors(m.Errors())
	}
	return nil, nil
}

func (st *sharedTables) whyNoMatch(p prepared, question *free.Question) string {
	lacking, newest := 0, p.Days.First
	for i, has := range st.stock.Days(p.dataset, p.Days) {
		if !slices.ContainsFunc(has.Usable, func(purchase free.Purchase) bool { return question.Fits(purchase.Shared) }) {
			lacking, newest = lacking+1, p.Days.First+day.Day(i)
		}
	}
	if needed := question.SharedTable(); needed != nil && lacking > 0 {
		return fmt.Sprintf("It needs a shared table such as %q, which is missing on %d of its days, most recently %s.", needed.Name, lacking, newest)
	}
	return "It tells too many combinations of values apart for a shared table, or those that fit it cannot be read now."
}
