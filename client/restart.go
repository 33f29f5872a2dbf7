package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"ration/internal/apitypes"
)

// copyingTimeout allows for a copy of what is left of a shard.
const copyingTimeout = 30 * time.Minute

// Restart says what restarting a shard gives up.
type Restart = apitypes.Restart

// RestartShard starts a frozen shard again without a vault. Each of its loaded days
// is then spent to the cap, for good. A dry run only says which those are.
func (c *Client) RestartShard(ctx context.Context, shard int, dryRun bool) (Restart, error) {
	path := fmt.Sprintf("/v1/shards/%d/restart", shard)
	return order[Restart](ctx, c, request{method: http.MethodPost, path: path, body: apitypes.RestartRequest{DryRun: dryRun}, timeout: copyingTimeout})
}
