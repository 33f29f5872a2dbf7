package pipeline

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
)

var errNoTables = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "A ledger shard did not list its tables in time. Try again.")

// Tables describes a dataset's shared tables, for a steward.
func (s *Service) Tables(ctx context.Context, dataset *catalog.Dataset) (apitypes.Tables, error) {
	settings, days := dataset.Settings, client.LoadedDays(dataset)
	described := apitypes.Tables{Percent: settings.TablePercent(), Forbidden: append([]string{}, settings.GetTables().GetForbidden()...), Tables: []apitypes.Table{}}
	var uses map[uint64]uint64
	bought := map[string]apitypes.Table{}
	if days.Len() > 0 {
		var err error
		uses, err = s.Ledger.TableUses(ctx, dataset.ID, days)
		if _, whole := s.listTables(dataset, days, 0); err != nil || !whole {
			return described, cmp.Or(err, error(errNoTables))
		}
	}
	for run := range days.Runs() {
		s.stock.sorted(dataset, run).tally(bought)
	}
	show := func(name, source string, cost int64) {
		if at := slices.IndexFunc(described.Tables, func(shown apitypes.Table) bool { return shown.Table == name }); at >= 0 {
			described.Tables[at].Rho = max(described.Tables[at].Rho, privacy.Rho(cost))
			return
		}
		shown := bought[name]
		shown.Table, shown.Source, shown.Rho, shown.Jobs = name, source, privacy.Rho(cost), uses[tableKey(name)]
		if table := s.stock.table(dataset, dataset.Schema.Revision, name); table != nil {
			shown.Cells = table.Cells
		}
		described.Tables = append(described.Tables, shown)
	}
	for i, order := range settings.TableOrders() {
		if i < len(settings.Tables.Declared) {
			show(order.Table, "declared", order.Cost)
		} else {
			show(order.Table, "demand", order.Cost)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(bought)) {
		show(name, "earlier", 0)
	}
	return described, nil
}

// tally adds a run's spend and days to those of each table.
func (r *sortedRun) tally(tables map[string]apitypes.Table) {
	for _, p := range r.all {
		table := tables[p.Table]
		table.Spent += p.cost.Float64()
		tables[p.Table] = table
	}
	for _, of := range r.days {
		counted := map[string]bool{}
		for _, p := range of.held {
			if table := tables[p.Table.Name]; !counted[p.Table.Name] {
				table.Days++
				tables[p.Table.Name], counted[p.Table.Name] = table, true
			}
		}
	}
}
