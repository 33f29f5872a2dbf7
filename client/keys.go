package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"

	"ration/internal/apitypes"
)

// The types of the operator's calls on keys.
type (
	ReceiptKey = apitypes.ReceiptKey
	Renewal    = apitypes.Renewal
)

// RotateReceiptKey retires the key that signs receipts and exports. It returns the
// new one once every ledger shard charges under it.
func (c *Client) RotateReceiptKey(ctx context.Context) (ReceiptKey, error) {
	rotation := apitypes.Rotation{ID: rand.Text()}
	return call[ReceiptKey](ctx, c, request{method: http.MethodPost, path: "/v1/receipt-keys", body: rotation})
}

// RenewCertificate records a node's new certificate. Status shows whether the node uses it.
func (c *Client) RenewCertificate(ctx context.Context, id uint32, renewal Renewal) error {
	path := fmt.Sprintf("/v1/nodes/%d/certificate", id)
	_, err := order[struct{}](ctx, c, request{method: http.MethodPut, path: path, body: renewal})
	return err
}
