package pipeline

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query/syntax"
)

// DatasetWith returns the one dataset that a query's tables and lookups belong to, or says why there is none.
func DatasetWith(view *catalog.View, names ...string) (*catalog.Dataset, *apitypes.Error) {
	switch datasets := view.DatasetsWith(names...); {
	case len(names) == 0:
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.BadSyntax, "the query names no table: add FROM, as in SELECT COUNT(*) FROM visits")
	case len(datasets) == 0:
		return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, "There is no dataset %.80q, and no table of that name. List them with: ration dataset list", names[0])
	case len(datasets) > 1:
		first, second := datasets[0].Schema.Name, datasets[1].Schema.Name
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "the datasets %s and %s both have these tables: name one, as in FROM %[1]s.%.80[3]s", first, second, names[0])
	default:
		return datasets[0], nil
	}
}
