package client

import (
	"context"
	"slices"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
)

// A load is confirmed only once the shards of its days have logged it, and a revocation once
// every shard has. So the shards can stand in for the catalog's majority in showing that a
// node has missed neither. Frozen shards log nothing, and need not answer.

// LoggedCatalog returns a version of the catalog that has every load of days which was confirmed
// before the call. It fails with catalog.ErrRevokedToken if the user's token is revoked.
func (c *Client) LoggedCatalog(ctx context.Context, user *catalog.User, days day.Range) (uint64, error) {
	version, silent, err := c.askForCatalog(ctx, user, ledger.ShardsOf(days, c.Shards()))
	if lacking := c.withoutFrozen(ctx, silent); len(lacking) > 0 {
		return 0, c.errSilent(lacking[0])
	}
	return version, err
}

// CheckToken returns nil once any shard has shown that the user's token is not revoked.
func (c *Client) CheckToken(ctx context.Context, user *catalog.User) error {
	_, silent, err := c.askForCatalog(ctx, user, c.everyShard())
	if len(silent) < c.Shards() {
		return err
	}
	if lacking := c.withoutFrozen(ctx, silent); len(lacking) > 0 {
		return c.errSilent(lacking[0])
	}
	return nil
}

// askForCatalog returns the newest version that any of the shards has logged.
func (c *Client) askForCatalog(ctx context.Context, user *catalog.User, shards []int) (version uint64, silent []int, err error) {
	var calls []*call
	for _, shard := range shards {
		// No job has this ID, and the reply to any lookup has a majority's word behind it.
		calls = append(calls, c.caller.begin(shard, required, lookupRequest(user, "", true)))
	}
	for i, pending := range calls {
		reply, err := c.caller.wait(ctx, pending, 0)
		if catalog.IsOutOfStanding(err) {
			return 0, nil, err
		}
		if err != nil {
			silent = append(silent, shards[i])
		}
		version = max(version, reply.GetCatalogVersion())
	}
	return version, silent, nil
}

func (c *Client) withoutFrozen(ctx context.Context, shards []int) []int {
	if len(shards) == 0 || c.Frozen == nil {
		return shards
	}
	frozen := c.Frozen(ctx)
	return slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(frozen, shard) })
}
