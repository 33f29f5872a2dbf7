package node

import (
	"context"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// sweepInterval is the pause between two sweeps of intents. One that finds any costs each shard a write to the vault.
const sweepInterval = 20 * time.Second

// filesInReach is a client.Vault.
func (l *vaultLink) filesInReach(ctx context.Context, limit time.Duration) (shipping.Files, func()) {
	ctx, done := context.WithCancel(ctx)
	if limit > 0 {
		time.AfterFunc(limit, done) // a deadline would pass for the store's own delay, which sets the patience of later writes
	}
	return restore.Files(ctx, vault.Finder(func(context.Context) (vault.Store, error) { return l, l.Outage() })), done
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
