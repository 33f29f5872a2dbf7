package client

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
)

// LanesPrice is what a dataset of an earlier release pays, once, to run in lanes.
type LanesPrice = apitypes.LanesPrice

// PayForLanes has such a dataset pay, unless it is a dry run. If some day has too little left, no day pays.
func (c *Client) PayForLanes(ctx context.Context, dataset string, dryRun bool) (LanesPrice, error) {
	return call[LanesPrice](ctx, c, queued(http.MethodPost, dataset, "/lanes", apitypes.LanesRequest{DryRun: dryRun}))
}
