package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

// ExportAudit streams a dataset's signed ledger to w, for `ration audit verify`.
// It covers every answer that was released before the call. After ErrCutShort,
// discard what w has and call again.
func (c *Client) ExportAudit(ctx context.Context, dataset string, w io.Writer) error {
	// A node sends nothing while it waits out an election, which it may do more than once.
	const silence = 25 * time.Second
	return c.download(ctx, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/audit", timeout: silence}, w)
}
