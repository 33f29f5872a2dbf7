package node

import (
	"context"
	"errors"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// sweepInterval is the pause between two sweeps of intents. One that finds any costs each shard a write to the vault.
const sweepInterval = 20 * time.Second

// filesInReach fail at once in an outage. But if no job can run without the vault, one whose check was only too slow is still tried.
func (l *vaultLink) filesInReach(ctx context.Context) shipping.Files {
	return restore.Files(ctx, vault.Finder(func(context.Context) (vault.Store, error) {
		outage, attached := l.Outage(), l.attached()
		if errors.Is(outage, context.DeadlineExceeded) && attached != nil && attached.Allowance == catalog.NoAllowance {
			return l, nil
		}
		return l, outage
	}))
}

// intentFiles is a client.Vault.
func (n *node) intentFiles(ctx context.Context, shard int, limit time.Duration) (shipping.Files, func()) {
	ctx, done := context.WithCancel(ctx)
	if limit > 0 {
		time.AfterFunc(limit, done) // a deadline would pass for the store's own delay, which sets the patience of later writes
	}
	return routedFiles(func(call fileCall) (fileReply, error) {
		reply, err := call.makeOn(n.vault.filesInReach(ctx))
		if err == nil {
			return reply, err
		}
		for _, peer := range n.catalog.View().Placement[catalog.ShardGroup(shard)] {
			if peer == n.transport.Self() || !n.transport.Up(peer) {
				continue
			}
			if reply, err := call.makeThrough(ctx, n.transport, peer); err == nil {
				return reply, nil
			}
		}
		if ctx.Err() != nil && n.vault.Outage() == nil { // it may only be slow
			return reply, err
		}
		return reply, errors.Join(client.ErrVaultIsOut, err)
	}), done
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
