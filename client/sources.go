package client

import (
	"context"
	"fmt"
	"net/http"

	"ration/internal/apitypes"
)

type (
	// Source describes what one sender has loaded into one table.
	Source = apitypes.Source
	// Expectation says which days a source is to load, and how soon.
	Expectation = apitypes.Expectation
	// DeclaredIDs says whose patient IDs some senders use.
	DeclaredIDs = apitypes.DeclaredIDs
	// HeldLoad is a load by a source's own token that a guard has stopped.
	HeldLoad = apitypes.HeldLoad
	// HeldLoadList has the held loads and the unfinished folders.
	HeldLoadList = apitypes.HeldLoadList
	// Acceptance has what a steward adds to a held load's commit.
	Acceptance = apitypes.Acceptance
	// ExpectedSources replaces what is expected of some sources.
	ExpectedSources = apitypes.ExpectedSources
)

// Sources lists a dataset's named sources.
func (c *Client) Sources(ctx context.Context, dataset string) ([]Source, error) {
	list, err := call[apitypes.SourceList](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/sources"})
	return list.Sources, err
}

// ExpectSources says which days some sources are to load, and returns all of the dataset's sources.
func (c *Client) ExpectSources(ctx context.Context, dataset string, expected ExpectedSources) ([]Source, error) {
	list, err := order[apitypes.SourceList](ctx, c, request{method: http.MethodPost, path: "/v1/datasets/" + dataset + "/sources", body: expected})
	return list.Sources, err
}

// DeclareIDs says whose patient IDs some senders use, and returns all of the dataset's sources.
func (c *Client) DeclareIDs(ctx context.Context, dataset string, declared DeclaredIDs) ([]Source, error) {
	list, err := order[apitypes.SourceList](ctx, c, request{method: http.MethodPost, path: "/v1/datasets/" + dataset + "/sources/ids", body: declared})
	return list.Sources, err
}

// HeldLoads lists the loads that wait for a steward, the oldest first.
func (c *Client) HeldLoads(ctx context.Context, dataset string) ([]HeldLoad, error) {
	list, err := c.UnsettledLoads(ctx, dataset)
	return list.Loads, err
}

// UnsettledLoads is HeldLoads, with the folders that jobs wait for.
func (c *Client) UnsettledLoads(ctx context.Context, dataset string) (HeldLoadList, error) {
	return call[HeldLoadList](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/held-loads"})
}

// AcceptLoad publishes a held load, unless a guard still stops it. It is safe to repeat.
func (c *Client) AcceptLoad(ctx context.Context, dataset string, number uint64, flags Acceptance) (LoadCommit, error) {
	return call[LoadCommit](ctx, c, queued(http.MethodPost, dataset, fmt.Sprint("/held-loads/", number), flags))
}

// DismissLoad gives up a held load for good, or the rest of an unfinished folder. It is safe to repeat.
func (c *Client) DismissLoad(ctx context.Context, dataset string, number uint64) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: fmt.Sprintf("/v1/datasets/%s/held-loads/%d", dataset, number)})
	return err
}
