package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"

	"ration/internal/apitypes"
)

// Erasure says how far a dataset's last erasure or retirement has come.
type Erasure = apitypes.Erasure

// EraseRequest names the patients to erase.
type EraseRequest = apitypes.EraseRequest

// ErasureOutcome says what an erasure does, or would do.
type ErasureOutcome = apitypes.ErasureOutcome

// queued makes a request that may wait for the loads that are ahead, and so is watched as a step of a load is.
func queued(method, dataset, path string, body any) request {
	id := rand.Text()
	return request{
		method: method, path: "/v1/datasets/" + dataset + path, query: url.Values{"watch": {id}}, body: body,
		watch: loadsPath(dataset) + "/" + id, timeout: longSilence,
	}
}

// Erase removes patients and merges IDs for good, by the keyed hashes of their IDs. Erase in package ration/client/load makes those from a file.
// No job that is charged after it returns counts them.
func (c *Client) Erase(ctx context.Context, dataset string, body EraseRequest) (Erasure, error) {
	return call[Erasure](ctx, c, queued(http.MethodPost, dataset, "/erasure", body))
}

// TryErasure says what Erase would do now. Counting the rows that merged IDs would move takes as long as Erase does.
func (c *Client) TryErasure(ctx context.Context, dataset string, body EraseRequest, countsRows bool) (ErasureOutcome, error) {
	r := queued(http.MethodPost, dataset, "/erasure/trial", body)
	r.query.Set("count_rows", strconv.FormatBool(countsRows))
	return call[ErasureOutcome](ctx, c, r)
}

// Erasure says whether all erased and retired rows have left every node and the vault.
func (c *Client) Erasure(ctx context.Context, dataset string) (Erasure, error) {
	return call[Erasure](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/erasure"})
}

// RetireDays removes for good the rows of all days up to and including one. Their spend stays.
func (c *Client) RetireDays(ctx context.Context, dataset string, through Day) (Erasure, error) {
	body := apitypes.RetireRequest{Through: &through}
	return callAsOfNow[Erasure](ctx, c, queued(http.MethodPost, dataset, "/retirement", body))
}

// ReclaimDays lets some days count, under days_per_year, only against the patients who have rows on them now.
// It fails if anything was ever charged on one of them, or if the cluster has no vault.
func (c *Client) ReclaimDays(ctx context.Context, dataset string, days Range) error {
	body := apitypes.ReclaimRequest{From: &days.First, To: &days.Last}
	_, err := call[Erasure](ctx, c, queued(http.MethodPost, dataset, "/reclaim", body))
	return err
}

// DeleteDataset deletes a dataset on which nothing was charged, and frees its name.
func (c *Client) DeleteDataset(ctx context.Context, dataset string) error {
	_, err := callAsOfNow[struct{}](ctx, c, queued(http.MethodDelete, dataset, "", nil))
	return err
}

// callAsOfNow is call for a request that names the catalog's version, so that the cluster can refuse a late copy.
func callAsOfNow[Out any](ctx context.Context, c *Client, r request) (out Out, err error) {
	now, err := call[apitypes.Catalog](ctx, c, request{method: http.MethodGet, path: "/v1/catalog"})
	if err != nil {
		return out, err
	}
	r.query.Set("existed_at", strconv.FormatUint(now.Version, 10))
	return call[Out](ctx, c, r)
}
