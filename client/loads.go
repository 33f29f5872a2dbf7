package client

import (
	"context"
	"net/http"
	"time"

	"ration/internal/apitypes"
)

// These calls are the steps of a load. Package ration/client/load reads a file
// and makes them in order.

type (
	// LoadRequest names the days of a load.
	LoadRequest = apitypes.LoadRequest
	// LoadTicket holds a load's ID, and what is needed to code its rows.
	LoadTicket = apitypes.LoadTicket
	// Upload counts what became of appended rows.
	Upload = apitypes.Upload
	// LoadCommit is the outcome of a load.
	LoadCommit = apitypes.LoadCommit
)

// BeginLoad starts a load. Nothing changes until CommitLoad.
func (c *Client) BeginLoad(ctx context.Context, dataset string, load LoadRequest) (LoadTicket, error) {
	return call[LoadTicket](ctx, c, request{method: http.MethodPost, path: loadsPath(dataset), body: load})
}

// UploadDays sends the coded rows of consecutive days, from first on.
func (c *Client) UploadDays(ctx context.Context, dataset, loadID string, first Day, body []byte) (Upload, error) {
	const slowBytesPerSecond, leastTimeout = 128 << 10, 30 * time.Second
	return call[Upload](ctx, c, request{
		method:  http.MethodPut,
		path:    loadsPath(dataset) + "/" + loadID + "/days/" + first.String(),
		body:    body,
		timeout: leastTimeout + time.Duration(len(body)/slowBytesPerSecond)*time.Second,
	})
}

// CommitLoad makes all of a load's days change at once.
func (c *Client) CommitLoad(ctx context.Context, dataset, loadID string) (LoadCommit, error) {
	path := loadsPath(dataset) + "/" + loadID + "/commit"
	return call[LoadCommit](ctx, c, request{method: http.MethodPost, path: path, timeout: time.Minute})
}

func loadsPath(dataset string) string { return "/v1/datasets/" + dataset + "/loads" }
