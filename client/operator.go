package client

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
)

// The replies of the methods below.
type (
	SlowJobs     = apitypes.SlowJobs
	StrandedJobs = apitypes.StrandedJobs
)

// SlowJobs lists the slowest recent submissions of the node that answers, with their time by stage.
func (c *Client) SlowJobs(ctx context.Context) (SlowJobs, error) {
	return call[SlowJobs](ctx, c, request{method: http.MethodGet, path: "/v1/slow-jobs"})
}

// Stranded lists the charged jobs whose data is lost.
func (c *Client) Stranded(ctx context.Context) (StrandedJobs, error) {
	return call[StrandedJobs](ctx, c, request{method: http.MethodGet, path: "/v1/stranded-jobs"})
}

// Abandon gives those jobs up for good, and lists them. Their spend stays.
func (c *Client) Abandon(ctx context.Context) (StrandedJobs, error) {
	return call[StrandedJobs](ctx, c, request{method: http.MethodDelete, path: "/v1/stranded-jobs"})
}
