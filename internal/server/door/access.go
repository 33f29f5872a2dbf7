package door

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

// Each door names the caller in its context, with catalog.WithActor.

// permitted parses a query, and returns it with its dataset if the caller may query all that it reads.
// This is the one check of a steward's rules, and it comes before anything else looks at a query.
func (c Checks) permitted(ctx context.Context, sql string, planning *admission.Planning) (*query.Statement, *catalog.Dataset, error) {
	statement, err := query.ParseSharing(sql, planning)
	if err != nil {
		return nil, nil, err
	}
	dataset, err := c.DatasetWith(ctx, statement.Tables()...)
	if err != nil {
		return nil, nil, err
	}
	user := catalog.ActorOf(ctx)
	if dataset, err = pipeline.CheckAccess(ctx, c.Catalog, user, dataset, statement); err != nil {
		return nil, nil, err
	}
	if visible := dataset.VisibleTo(user); visible != dataset.Schema {
		_, err = statement.Describe(visible) // so that the refusal of a wrong name lists no hidden one
	}
	return statement, dataset, err
}

// DatasetWith finds the one dataset that has some tables or lookups. It says that there is none only once the catalog's majority agrees.
func (c Checks) DatasetWith(ctx context.Context, names ...string) (*catalog.Dataset, error) {
	if dataset, err := pipeline.DatasetWith(c.Catalog.View(), names...); err == nil {
		return dataset, nil
	}
	doubt := c.Catalog.Recheck(ctx, "dataset")
	view := c.Catalog.View()
	dataset, refusal := pipeline.DatasetWith(view, names...)
	if refusal == nil {
		return dataset, nil
	}
	if slices.ContainsFunc(view.DatasetsWith(names...), func(d *catalog.Dataset) bool { return d.VisibleTo(catalog.ActorOf(ctx)) == nil }) {
		refusal = apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "several datasets have these tables: name one, as in FROM DATASET.%.80s", names[0])
	}
	return nil, cmp.Or(doubt, error(refusal))
}
