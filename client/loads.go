package client

import (
	"context"
	"fmt"
	"net/http"

	"ration/internal/apitypes"
)

// These calls are the steps of a load. Package ration/client/load reads a file
// and makes them in order.

type (
	// LoadRequest names the days of a load.
	LoadRequest = apitypes.LoadRequest
	// LoadTicket holds a load's ID, and what is needed to code its rows.
	LoadTicket = apitypes.LoadTicket
	// UploadReply holds what the commit needs of an upload.
	UploadReply = apitypes.UploadReply
	// CommitRequest lists a load's uploads, and what its sender allows.
	CommitRequest = apitypes.CommitRequest
	// LoadTrial says what a commit would do.
	LoadTrial = apitypes.LoadTrial
	// LoadCommit is the outcome of a load.
	LoadCommit = apitypes.LoadCommit
)

// DatasetToLoad is Dataset for whoever may load it, which a source's own token may too.
func (c *Client) DatasetToLoad(ctx context.Context, dataset string) (Dataset, error) {
	return call[Dataset](ctx, c, request{method: http.MethodGet, path: loadsPath(dataset)})
}

// BeginLoad starts a load. Nothing changes until CommitLoad.
func (c *Client) BeginLoad(ctx context.Context, dataset string, load LoadRequest) (LoadTicket, error) {
	ticket, err := call[LoadTicket](ctx, c, request{method: http.MethodPost, path: loadsPath(dataset), body: load})
	if apitypes.HasCode(err, "unknown_field") {
		err = fmt.Errorf("a node is of an earlier release, so load with that release's command or finish the upgrade: %w", err)
	} else if err == nil && !load.HasNoRows {
		err = c.giveConcepts(ctx, dataset, ticket)
	}
	return ticket, err
}

// UploadDays sends the coded rows of consecutive days, from first on.
func (c *Client) UploadDays(ctx context.Context, dataset, loadID string, first Day, body []byte) (UploadReply, error) {
	return call[UploadReply](ctx, c, request{
		method:  http.MethodPut,
		path:    loadsPath(dataset) + "/" + loadID + "/days/" + first.String(),
		body:    body,
		watch:   loadsPath(dataset) + "/" + loadID,
		timeout: longSilence,
	})
}

// CommitLoad makes all of a load's days change at once.
func (c *Client) CommitLoad(ctx context.Context, dataset, loadID string, commit CommitRequest) (LoadCommit, error) {
	load := loadsPath(dataset) + "/" + loadID
	return call[LoadCommit](ctx, c, request{method: http.MethodPost, path: load + "/commit", body: commit, watch: load, timeout: longSilence})
}

// TryLoad says what CommitLoad would do now, and changes nothing.
func (c *Client) TryLoad(ctx context.Context, dataset, loadID string, commit CommitRequest) (LoadTrial, error) {
	load := loadsPath(dataset) + "/" + loadID
	return call[LoadTrial](ctx, c, request{method: http.MethodPost, path: load + "/trial", body: commit, watch: load, timeout: longSilence})
}

// AbandonLoad makes sure that a load is never published, and frees the disk that its uploads take.
func (c *Client) AbandonLoad(ctx context.Context, dataset, loadID string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: loadsPath(dataset) + "/" + loadID})
	return err
}

func loadsPath(dataset string) string { return "/v1/datasets/" + dataset + "/loads" }
