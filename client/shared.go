package client

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
)

type (
	// SharedTables describes a dataset's shared tables.
	SharedTables = apitypes.SharedTables
	// SharingChange declares, forbids or bounds them.
	SharingChange = apitypes.SharingChange
	// Declaration orders a shared table for every day.
	Declaration = apitypes.Declaration
)

// SharedTables lists a dataset's shared tables.
func (c *Client) SharedTables(ctx context.Context, dataset string) (SharedTables, error) {
	return call[SharedTables](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/shared-tables"})
}

// ChangeSharing alters which shared tables a dataset buys. They are bought after it returns.
func (c *Client) ChangeSharing(ctx context.Context, dataset string, change SharingChange) (SharedTables, error) {
	return order[SharedTables](ctx, c, request{method: http.MethodPatch, path: "/v1/datasets/" + dataset + "/shared-tables", body: change})
}
