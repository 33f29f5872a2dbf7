package client

import (
	"context"
	"slices"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

// Reserves reads projects' reserves from the shards.
type Reserves struct{ Ledger *Client }

// AreTaken reports whether every shard of a project has its reserve, in a log that any restore would replay.
// Either answer is final for a project that is pending. It fails unless all of those shards reply.
func (r Reserves) AreTaken(ctx context.Context, view *catalog.View, project *catalog.Project) (bool, error) {
	read := &pb.Read{
		Dataset: project.Dataset, First: 1, Freshness: pb.Freshness_FRESHNESS_CURRENT, CatalogVersion: project.ID, ListProjects: true, Shipped: view.Vault != nil,
	}
	replies, err := r.Ledger.caller.askEach(ctx, project.Shards(view.Shards), required, readRequest(read))
	lacksIt := func(reply *pb.Reply) bool { return !slices.Contains(reply.GetProjects(), project.ID) }
	return !slices.ContainsFunc(replies, lacksIt), err
}

// On returns the reserves on some days' balances, as of every change that a dataset has had, and every answer that was released before the call.
func (r Reserves) On(ctx context.Context, dataset *catalog.Dataset, reserve budget.Claim) (budget.Projects, error) {
	replies, err := r.Ledger.settle(ctx, dataset, reserve.Charged())
	return assemble(replies).Projects(), err
}

// Await waits for the last change of a project, as the methods in binding.go do.
func (r Reserves) Await(ctx context.Context, project *catalog.Project) error {
	return r.Ledger.await(ctx, "The change of the project", project.Shards(r.Ledger.Shards()), project.Changed)
}
