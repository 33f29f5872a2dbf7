package client

import (
	"context"
	"net/http"
	"net/url"
	"os"

	"ration/internal/apitypes"
	"ration/internal/schema"
)

type (
	// Schema declares a dataset's cap, protected unit, tables and lookups.
	Schema = schema.Dataset
	// Table is one of a Schema's tables.
	Table = schema.Schema
	// Unlock is "paced" or "immediate".
	Unlock = schema.Unlock
	// Dataset is a schema and its loaded days.
	Dataset = apitypes.Dataset
	// SchemaUpdate says what an update changed.
	SchemaUpdate = apitypes.SchemaUpdate
	// Span is a range of days, both ends included.
	Span = apitypes.Span
	// Policy holds a steward's choices for a dataset.
	Policy = apitypes.Policy
	// PolicyChange alters the fields of a Policy that it names.
	PolicyChange = apitypes.PolicyChange
)

// ReadSchema reads a YAML schema file, and the code lists that it names. A lookup's file must be
// plain CSV, with its columns' names in lower case. load.ReadSchema reads any file that a load does.
func ReadSchema(path string) (*Schema, error) {
	return schema.ReadFile(path, func(path string, _ schema.LookupFile, _ int) ([]byte, error) { return os.ReadFile(path) })
}

// CreateDataset creates an empty dataset. Send any vocabulary first, with load.SendVocabulary.
func (c *Client) CreateDataset(ctx context.Context, schema *Schema) (Dataset, error) {
	if err := schema.CheckSize(); err != nil {
		return Dataset{}, err
	}
	return order[Dataset](ctx, c, request{method: http.MethodPost, path: "/v1/datasets", body: schema.Pack()})
}

// UpdateDataset gives the dataset of the schema's name the values, columns, tables and lookups that it adds.
func (c *Client) UpdateDataset(ctx context.Context, schema *Schema) (SchemaUpdate, error) {
	if err := schema.CheckSize(); err != nil {
		return SchemaUpdate{}, err
	}
	return order[SchemaUpdate](ctx, c, request{method: http.MethodPut, path: "/v1/datasets/" + schema.Name + "/schema", body: schema.Pack()})
}

// PreviewUpdate says what UpdateDataset would change, or why it would refuse.
func (c *Client) PreviewUpdate(ctx context.Context, schema *Schema) (SchemaUpdate, error) {
	stored, err := c.Dataset(ctx, schema.Name)
	if err != nil {
		return SchemaUpdate{}, err
	}
	updated, err := stored.Schema.Updated(schema)
	if err != nil {
		return SchemaUpdate{}, err
	}
	return SchemaUpdate{Name: schema.Name, Changes: updated.ChangesSince(stored.Schema)}, nil
}

// Datasets lists every dataset.
func (c *Client) Datasets(ctx context.Context) ([]Dataset, error) {
	list, err := call[apitypes.DatasetList](ctx, c, request{method: http.MethodGet, path: "/v1/datasets"})
	return list.Datasets, err
}

// Dataset returns a dataset's schema and loaded days.
func (c *Client) Dataset(ctx context.Context, name string) (Dataset, error) {
	return call[Dataset](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + name})
}

// Policy returns a dataset's policy.
func (c *Client) Policy(ctx context.Context, dataset string) (Policy, error) {
	return call[Policy](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/policy"})
}

// ChangePolicy alters a dataset's policy and returns the new one.
func (c *Client) ChangePolicy(ctx context.Context, dataset string, change PolicyChange) (Policy, error) {
	return order[Policy](ctx, c, request{method: http.MethodPatch, path: "/v1/datasets/" + dataset + "/policy", body: change})
}

// UnlockEarly unlocks each block of days to at least a fraction of its cap.
func (c *Client) UnlockEarly(ctx context.Context, dataset string, days Range, fraction float64) error {
	unlock := apitypes.EarlyUnlock{From: &days.First, To: &days.Last, Fraction: fraction}
	_, err := order[apitypes.EarlyUnlock](ctx, c, request{method: http.MethodPost, path: "/v1/datasets/" + dataset + "/unlock", body: unlock})
	return err
}

// AllDays stands for every loaded day in a call to Budget or Usage.
func AllDays() Range { return Range{First: Date(1, 1, 1), Last: Date(9999, 12, 31)} }

// Budget returns the balance of each loaded day in a range.
func (c *Client) Budget(ctx context.Context, dataset string, days Range) (Budget, error) {
	return call[Budget](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/budget", query: rangeQuery(days)})
}

// Usage returns each analyst's spend in a range.
func (c *Client) Usage(ctx context.Context, dataset string, days Range) (Usage, error) {
	return call[Usage](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/usage", query: rangeQuery(days)})
}

// Holds lists the reservations in doubt.
func (c *Client) Holds(ctx context.Context) (Holds, error) {
	return call[Holds](ctx, c, request{method: http.MethodGet, path: "/v1/holds"})
}

func rangeQuery(days Range) url.Values {
	return url.Values{"from": {days.First.String()}, "to": {days.Last.String()}}
}
