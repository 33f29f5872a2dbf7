package door

import (
	"cmp"
	"context"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/server/pipeline"
)

// Each door names the caller in its context, with catalog.WithActor.

// permitted parses a query, and returns it with its dataset if the caller may query all that it reads.
func (c Checks) permitted(
	ctx context.Context, request apitypes.JobRequest, planning *admission.Planning,
) (*query.Statement, *catalog.Dataset, error) {
	return pipeline.Permitted(ctx, c.Catalog, catalog.ActorOf(ctx), request, planning)
}

// DatasetWith finds the one dataset that has some tables or lookups. It says that there is none only once the catalog's majority agrees.
func (c Checks) DatasetWith(ctx context.Context, names ...string) (*catalog.Dataset, error) {
	if dataset, err := pipeline.DatasetWith(c.Catalog.View(), catalog.ActorOf(ctx), names...); err == nil {
		return dataset, nil
	}
	doubt := c.Catalog.Recheck(ctx, "dataset")
	dataset, refusal := pipeline.DatasetWith(c.Catalog.View(), catalog.ActorOf(ctx), names...)
	if refusal == nil {
		return dataset, nil
	}
	return nil, cmp.Or(doubt, error(refusal))
}

// ConfirmStanding is for rows that pass no shard on their way out. It returns nil once it is sure
// that the user's tokens and access are still as they were when the user was accepted.
func (c Checks) ConfirmStanding(ctx context.Context, user *catalog.User) error {
	doubt := c.Witness.ConfirmToken(ctx, user)
	return cmp.Or(c.Catalog.View().CheckStanding(user), doubt)
}
