package client

import (
	"context"
	"net/http"
	"net/url"

	"ration/internal/apitypes"
)

// StrandedJobs is the reply of the methods below.
type StrandedJobs = apitypes.StrandedJobs

// Stranded lists the charged jobs whose data is lost.
func (c *Client) Stranded(ctx context.Context) (StrandedJobs, error) {
	return call[StrandedJobs](ctx, c, request{method: http.MethodGet, path: "/v1/stranded-jobs"})
}

// Abandon gives those jobs up for good, and lists them. Their spend stays.
func (c *Client) Abandon(ctx context.Context) (StrandedJobs, error) {
	for {
		list, err := c.Stranded(ctx)
		if err != nil {
			return StrandedJobs{}, unsent{err}
		}
		list, err = call[StrandedJobs](ctx, c, request{method: http.MethodDelete, path: "/v1/stranded-jobs", query: url.Values{"digest": {list.Digest}}})
		if !apitypes.HasCode(err, "concurrent_change") {
			return list, err
		}
	}
}
