package client

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
)

type (
	// Price gives a cost as a part of the caller's share and of a day's cap.
	Price = apitypes.Price
	// Slice names the values of one column on which a job is charged.
	Slice = apitypes.Slice
	// WideCharge is the part of a job's cost that the days within a year of its own pay too.
	WideCharge = apitypes.WideCharge
	// SliceBudget says what the held and spent budget of a range of days is made of.
	SliceBudget = apitypes.SliceBudget
	// ColumnBudget describes the counters of one column.
	ColumnBudget = apitypes.ColumnBudget
	// ValueBudget is a set of values whose counters reach the same height.
	ValueBudget = apitypes.ValueBudget
	// Level is an amount that differs from day to day.
	Level = apitypes.Level
)

// Price returns the price that one of the caller's jobs asked for, whether or not it was charged.
func (c *Client) Price(ctx context.Context, id string) (Price, error) {
	if err := apitypes.CheckID(id); err != nil {
		return Price{}, err
	}
	return call[Price](ctx, c, request{method: http.MethodGet, path: "/v1/prices/" + id, hedgeAfter: hedgeAfter})
}

// Slices returns the budget of a range by slice. It is for stewards and auditors.
func (c *Client) Slices(ctx context.Context, dataset string, days Range) (SliceBudget, error) {
	return call[SliceBudget](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/slices", query: rangeQuery(days)})
}
