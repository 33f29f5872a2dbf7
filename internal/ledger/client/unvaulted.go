package client

import (
	"context"
	"errors"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// AwaitVault waits until every shard has logged a vault and its present allowance. Their first shipments may take far longer.
func (c *Client) AwaitVault(ctx context.Context, vault *catalog.Vault) error {
	return errNotInForce("The vault's allowance", c.livingLacking(ctx, &pb.Read{CatalogVersion: vault.AllowanceVersion}), repeatAdvice)
}

// ShippedPin is like OldestPin, and holds after any restore too. It fails in an outage of the vault.
func (c *Client) ShippedPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error) {
	// Its barrier is a new entry, which a group that a restore has replaced can never ship.
	return c.oldestPin(ctx, dataset, days, &pb.Read{Shipped: true, Freshness: pb.Freshness_FRESHNESS_CURRENT})
}

// DrainUnvaulted passes to save, page by page, the draws whose answers were stored without the vault, from the
// shards that this node leads. Each has both Seed and Stored. Once save returns nil, their homes forget those seeds.
func (c *Client) DrainUnvaulted(ctx context.Context, save func([]*Draw) error) (err error) {
	for shard := range c.caller.shards {
		if load := c.caller.shards[shard].backlog.Load(); load != nil && load.Unvaulted > 0 {
			err = errors.Join(err, c.drainUnvaulted(ctx, shard, load.Unvaulted, save))
		}
	}
	return err
}

// drainUnvaulted stops after some number of jobs, so that a queue which keeps growing leaves other shards a turn.
func (c *Client) drainUnvaulted(ctx context.Context, shard, jobs int, save func([]*Draw) error) error {
	for saved := uint64(0); ; {
		reply, err := c.caller.wait(ctx, c.caller.begin(shard, required, &pb.Request{Kind: &pb.Request_Vaulted{Vaulted: saved}}), 0)
		if err != nil || len(reply.Unvaulted) == 0 || jobs <= 0 {
			return err
		}
		draws := make([]*Draw, len(reply.Unvaulted))
		for i, encoded := range reply.Unvaulted {
			record := pb.Decode[pb.Record](encoded)
			draws[i] = drawOf(record)
			draws[i].Stored = storedIn(record.Draw)
		}
		if err := save(draws); err != nil {
			return err
		}
		saved, jobs = reply.Next, jobs-len(draws)
	}
}
