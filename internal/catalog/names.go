package catalog

import (
	"slices"
	"strings"
)

// DatasetsWith returns the datasets that a query's tables and lookups can belong to. Each name is such as "labs" or "health.labs".
// A query can run only if there is exactly one.
//
// Each name in turn narrows the choice, unless it would leave none: the planner then says what that dataset lacks.
// If several remain, one that has the name of one of the tables wins.
func (v *datasetList) DatasetsWith(names ...string) []*Dataset {
	candidates, found := v.Datasets(), false
	for _, name := range names {
		var holders []*Dataset
		for _, dataset := range candidates {
			own := name
			if qualifier, table, qualified := strings.Cut(name, "."); qualified && qualifier == dataset.Schema.Name {
				own = table
			}
			if dataset.Schema.Table(own) != nil || dataset.Schema.IsPublicTable(own) {
				holders = append(holders, dataset)
			}
		}
		if holders != nil {
			candidates, found = holders, true
		}
	}
	if !found {
		return nil
	}
	if i := slices.IndexFunc(candidates, func(dataset *Dataset) bool { return slices.Contains(names, dataset.Schema.Name) }); i >= 0 {
		return candidates[i : i+1]
	}
	return candidates
}
