package client

import (
	"context"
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
