package httpapi

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/privacy"
)

func (h *datasetRoutes) getUsage(c *call, _ none) (usage apitypes.Usage, err error) {
	dataset, days, err := c.datasetDays()
	if err != nil || days.Len() == 0 {
		return apitypes.Usage{Analysts: []apitypes.AnalystUsage{}}, err
	}
	if usage, err = h.accounts.Usage(c.context(), dataset, days); err != nil {
		return usage, err
	}
	balances, err := h.accounts.Budget(c.context(), c.user, dataset, days)
	usage.Analysts, usage.Others = orEmpty(usage.Analysts), otherUsage(balances.Blocks)
	return usage, err
}

// otherUsage sums up the spend that is no analyst's, under names that no user can have.
func otherUsage(blocks []apitypes.Block) []apitypes.AnalystUsage {
	others := []apitypes.AnalystUsage{{Name: "(shared tables)"}, {Name: "(projects)"}, {Name: "(written off)"}}
	for _, block := range blocks {
		for i, spent := range []privacy.Rho{block.Shared, block.Projects, block.WrittenOff} {
			if other := &others[i]; spent > 0 {
				other.Largest, other.Total, other.Blocks = max(other.Largest, spent), other.Total+spent.Float64(), other.Blocks+1
			}
		}
	}
	return slices.DeleteFunc(others, func(other apitypes.AnalystUsage) bool { return other.Blocks == 0 })
}
