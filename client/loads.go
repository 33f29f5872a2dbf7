package client

import (
	"bytes"
	"context"
	"net/http"
	"net/url"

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
	// UploadReply also says which rows those were.
	UploadReply = apitypes.UploadReply
	// Losses says what the limits and the bounds took from a load's file.
	Losses = apitypes.Losses
	// LossCheck says whether that is too much.
	LossCheck = apitypes.LossCheck
	// KeptRequest asks who was ever kept on some days.
	KeptRequest = apitypes.KeptRequest
	// Kept lists those patients.
	Kept = apitypes.Kept
	// CommitRequest holds what a load changes besides its days.
	CommitRequest = apitypes.CommitRequest
	// LoadTrial says what a commit would do.
	LoadTrial = apitypes.LoadTrial
	// LoadCommit is the outcome of a load.
	LoadCommit = apitypes.LoadCommit
)

// BeginLoad starts a load. Nothing changes until CommitLoad.
func (c *Client) BeginLoad(ctx context.Context, dataset string, load LoadRequest) (LoadTicket, error) {
	return call[LoadTicket](ctx, c, request{method: http.MethodPost, path: loadsPath(dataset), body: load, isForeign: isEarlierTicket})
}

// KeptPatients returns what a load needs to limit patients' days.
func (c *Client) KeptPatients(ctx context.Context, dataset, loadID string, days KeptRequest) (Kept, error) {
	path := loadsPath(dataset) + "/" + loadID + "/kept"
	return call[Kept](ctx, c, request{method: http.MethodPost, path: path, body: days, isLong: true, timeout: longSilence, isForeign: isUnknownLoad})
}

// UploadDays sends the coded rows of consecutive days, from first on.
func (c *Client) UploadDays(ctx context.Context, dataset, loadID string, first Day, body []byte) (UploadReply, error) {
	return c.putDays(ctx, dataset, loadID, first, body, nil)
}

// CompareDays says what UploadDays would do, and stores nothing.
func (c *Client) CompareDays(ctx context.Context, dataset, loadID string, first Day, body []byte) (UploadReply, error) {
	return c.putDays(ctx, dataset, loadID, first, body, url.Values{"dry_run": {"true"}})
}

func (c *Client) putDays(ctx context.Context, dataset, loadID string, first Day, body []byte, query url.Values) (UploadReply, error) {
	return call[UploadReply](ctx, c, request{
		method:    http.MethodPut,
		path:      loadsPath(dataset) + "/" + loadID + "/days/" + first.String(),
		query:     query,
		body:      body,
		isLong:    true,
		timeout:   longSilence,
		isForeign: isUnknownLoad,
	})
}

// CheckLosses says whether CommitLoad would be refused for a load's losses.
func (c *Client) CheckLosses(ctx context.Context, dataset, loadID string, losses Losses) (LossCheck, error) {
	return call[LossCheck](ctx, c, request{method: http.MethodPost, path: loadsPath(dataset) + "/" + loadID + "/losses", body: losses})
}

// CommitLoad makes all of a load's days change at once.
func (c *Client) CommitLoad(ctx context.Context, dataset, loadID string, commit CommitRequest) (LoadCommit, error) {
	path := loadsPath(dataset) + "/" + loadID + "/commit"
	return call[LoadCommit](ctx, c, request{method: http.MethodPost, path: path, body: commit, isLong: true, timeout: longSilence, isForeign: isUnknownLoad})
}

// TryLoad says what CommitLoad would do now, and changes nothing.
func (c *Client) TryLoad(ctx context.Context, dataset, loadID string, commit CommitRequest) (LoadTrial, error) {
	path := loadsPath(dataset) + "/" + loadID + "/trial"
	return call[LoadTrial](ctx, c, request{method: http.MethodPost, path: path, body: commit, isLong: true, timeout: longSilence})
}

// AbandonLoad makes sure that a load is never published, and frees the disk that its uploads take.
func (c *Client) AbandonLoad(ctx context.Context, dataset, loadID string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: loadsPath(dataset) + "/" + loadID})
	return err
}

func loadsPath(dataset string) string { return "/v1/datasets/" + dataset + "/loads" }

// While nodes are upgraded one at a time, those of each release refuse the other's tickets.

func isEarlierTicket(reply Reply) bool {
	return reply.Status == http.StatusOK && !bytes.Contains(reply.Body, []byte(`"loads":`))
}

func isUnknownLoad(reply Reply) bool { return apitypes.HasCode(reply.Err(), apitypes.CodeUnknownLoad) }
