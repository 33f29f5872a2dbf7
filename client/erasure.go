package client

import (
	"context"
	"net/http"
	"time"

	"ration/internal/apitypes"
)

// Erasure says how far a dataset's last erasure or retirement has come.
type Erasure = apitypes.Erasure

// withdrawalTimeout allows for the loads that are ahead, and for rewriting many segments.
const withdrawalTimeout = 30 * time.Minute

// Erase removes patients for good, by the keyed hashes of their IDs. Erase in package ration/client/load makes those from a file.
// No job that is charged after it returns counts them.
func (c *Client) Erase(ctx context.Context, dataset string, patients []uint64) (Erasure, error) {
	body := apitypes.EraseRequest{Patients: patients}
	return call[Erasure](ctx, c, request{method: http.MethodPost, path: "/v1/datasets/" + dataset + "/erasure", body: body, timeout: withdrawalTimeout})
}

// Erasure says whether all erased and retired rows have left every node and the vault.
func (c *Client) Erasure(ctx context.Context, dataset string) (Erasure, error) {
	return call[Erasure](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/erasure"})
}
