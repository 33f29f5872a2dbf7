package account

import (
	"cmp"
	"context"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// mostTiers is how many sets of values are listed for one column.
const mostTiers = 10

// Slices returns the budget of a range by slice. That shows what analysts ask about, so it is not for analysts.
func (s *Service) Slices(ctx context.Context, dataset *catalog.Dataset, days day.Range) (apitypes.SliceBudget, error) {
	shown := apitypes.SliceBudget{Cap: dataset.Schema.DayCap(), Columns: []apitypes.ColumnBudget{}}
	if days = days.Intersect(dataset.LoadedDays()); days.Len() == 0 {
		return shown, nil
	}
	makeup, err := s.Makeup(ctx, dataset, days)
	if err != nil || len(makeup.Levels) == 0 {
		return shown, err
	}
	shown.FullestDay, shown.Base = &makeup.FullestDay, apitypes.Level(makeup.Levels[0])
	for index, level := range makeup.Levels[1:] {
		if level.Largest == 0 {
			continue
		}
		tiers, cut, err := s.Fullest(ctx, dataset, days, uint32(index+1))
		if err != nil {
			return shown, err
		}
		table, declared := dataset.Schema.ColumnByNumber(uint32(index + 1))
		column := apitypes.ColumnBudget{Column: dataset.Schema.NameOf(table, declared), Counter: apitypes.Level(level), Fullest: []apitypes.ValueBudget{}}
		column.More = cut || len(tiers) > mostTiers
		for _, tier := range tiers[:min(len(tiers), mostTiers)] {
			column.Fullest = append(column.Fullest, apitypes.ValueBudget{Values: valuesInWords(declared, tier.Values), Largest: tier.Amount})
		}
		shown.Columns = append(shown.Columns, column)
	}
	slices.SortStableFunc(shown.Columns, func(a, b apitypes.ColumnBudget) int { return cmp.Compare(b.Counter.Largest, a.Counter.Largest) })
	return shown, nil
}
