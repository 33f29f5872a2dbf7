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
		draws, next, err := c.askUnvaulted(ctx, shard, &pb.Request{Kind: &pb.Request_Vaulted{Vaulted: saved}})
		if err != nil || len(draws) == 0 || jobs <= 0 {
			return err
		}
		if err := save(draws); isTooLarge(err) && c.host.View().Allows(catalog.Release070) {
			return errors.Join(err, c.saveAhead(ctx, shard, next, jobs, save))
		} else if err != nil {
			return err
		}
		saved, jobs = next, jobs-len(draws)
		c.caller.shards[shard].savedAhead.Store(0)
	}
}

// saveAhead saves the jobs behind an answer that this node can't compute again. They stay in the queue, which forgets only its first jobs.
func (c *Client) saveAhead(ctx context.Context, shard int, first uint64, jobs int, save func([]*Draw) error) error {
	for saved := &c.caller.shards[shard].savedAhead; jobs > 0; {
		draws, next, err := c.askUnvaulted(ctx, shard, &pb.Request{Kind: &pb.Request_UnvaultedFrom{UnvaultedFrom: max(first, saved.Load())}})
		if err != nil || len(draws) == 0 {
			return err
		}
		if err := save(draws); err != nil && !isTooLarge(err) {
			return err
		}
		jobs -= len(draws)
		saved.Store(next)
	}
	return nil
}

func isTooLarge(err error) bool { return errors.As(err, new(TooLargeError)) }

func (c *Client) askUnvaulted(ctx context.Context, shard int, request *pb.Request) (draws []*Draw, next uint64, _ error) {
	reply, err := c.caller.wait(ctx, c.caller.begin(shard, required, request), 0)
	if err != nil {
		return nil, 0, err
	}
	for _, encoded := range reply.Unvaulted {
		record := pb.Decode[pb.Record](encoded)
		draw := drawOf(record)
		draw.Stored, draws = storedIn(record.Draw), append(draws, draw)
	}
	return draws, reply.Next, nil
}
