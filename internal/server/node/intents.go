package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// sweepInterval is the pause between two sweeps of intents. One that finds any costs each shard a write to the vault.
const sweepInterval = 20 * time.Second

const (
	retryIntentAfter = 250 * time.Millisecond
	// mostTryingAnyway leaves most of a user's places free for retries of answered jobs.
	mostTryingAnyway = 8
)

// filesInReach fail at once in an outage.
func (l *vaultLink) filesInReach(ctx context.Context) shipping.Files {
	return restore.Files(ctx, vault.Finder(func(context.Context) (vault.Store, error) { return l, l.Outage() }))
}

// intentFiles is a client.Vault.
func (n *node) intentFiles(ctx context.Context, shard int, limit time.Duration) (shipping.Files, func()) {
	ctx, done := context.WithCancel(ctx)
	if limit > 0 {
		time.AfterFunc(limit, done) // a deadline would pass for the store's own delay, which sets the patience of later writes
	}
	return routedFiles(func(call fileCall) (fileReply, error) {
		reply, err := call.makeAnyWay(ctx, n, shard)
		// Only failures that last are an outage, which an allowance excuses. A node that leads no group finds out here that the vault is full.
		hasAllowance, failed := n.catalog.View().Vault.Allowance != catalog.NoAllowance, &vaultOutage{since: time.Now()}
		for ; err != nil && hasAllowance && ctx.Err() == nil; reply, err = call.makeAnyWay(ctx, n, shard) {
			own, failing := cmp.Or(n.vault.outage.Load(), n.vault.unwritable.Load(), failed), time.Since(failed.since)
			// The node's own outage says nothing of its peers' failures. A caller in a hurry has every shard in reach, or a bound ID.
			peersAreOut := failing > shipping.OutageAfter || limit < shipping.SilentAfter
			if peersAreOut && max(time.Since(own.since), failing) > shipping.SilentAfter {
				return reply, errors.Join(client.ErrVaultIsOut, err)
			}
			_ = admission.Sleep(ctx, retryIntentAfter) // the next try then fails too
		}
		return reply, err
	}), done
}

// makeAnyWay tries the node's own way to the vault, and then those of a shard's nodes.
func (c fileCall) makeAnyWay(ctx context.Context, n *node, shard int) (fileReply, error) {
	view, outage := n.catalog.View(), n.vault.Outage()
	reply, err := c.makeOn(n.vault.filesInReach(ctx))
	for _, peer := range view.Placement[catalog.ShardGroup(shard)] {
		if err != nil && peer != n.transport.Self() && n.transport.Up(peer) {
			reply, err = c.makeThrough(ctx, n.transport, peer)
		}
	}
	// The vault may only be slower than a check, and no job runs without it. If it is silent, only a few requests need wait to find out.
	if err != nil && errors.Is(outage, context.DeadlineExceeded) && view.Vault.Allowance == catalog.NoAllowance {
		defer n.vault.tryingAnyway.Add(-1)
		if n.vault.tryingAnyway.Add(1) <= mostTryingAnyway {
			return c.makeOn(restore.Files(ctx, n.vault))
		}
	}
	return reply, err
}

func (n *node) intentSweeper(ctx context.Context) chore {
	sweptAt := time.Now()
	return func(*catalog.View) error {
		if time.Since(sweptAt) < sweepInterval {
			return nil
		}
		defer func() { sweptAt = time.Now() }()
		return n.ledger.Intents.Sweep(ctx)
	}
}
