package client

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
)

// Retention says how long a cluster keeps stored answers.
type Retention = apitypes.Retention

// Retention returns the cluster's retention period.
func (c *Client) Retention(ctx context.Context) (Retention, error) {
	return call[Retention](ctx, c, request{method: http.MethodGet, path: "/v1/retention"})
}

// SetRetention has the cluster drop every answer so many seconds after its charge, or none if that is 0.
func (c *Client) SetRetention(ctx context.Context, answerSeconds uint32) error {
	_, err := call[Retention](ctx, c, request{method: http.MethodPut, path: "/v1/retention", body: Retention{AnswerSeconds: &answerSeconds}})
	return err
}
