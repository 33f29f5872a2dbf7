package node

import (
	"context"
	"log/slog"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/repair"
	"ration/internal/vault"
)

// storeTender keeps the three stores of a vault in step. Unlike the other chores it works in an outage, which it may be the one to end.
type storeTender struct {
	link         *vaultLink
	view         func() *catalog.View
	leadsCatalog func() bool
	backfill     func(context.Context) error
	self         transport.NodeID
	logger       *slog.Logger
	// Only publish uses these.
	logged []vault.StoreState
	peers  int
}

// The catalog's leader stores a new ring of keys. If it has not after ringPatience, the others try one after another.
const ringPatience, ringSpacing = 2 * time.Second, 250 * time.Millisecond

// publish is each node's part. It also logs each change in a store's condition.
func (t *storeTender) publish(ctx context.Context) {
	opened := t.link.current()
	if opened.err != nil {
		return
	}
	if t.leadsCatalog() {
		t.link.keyring.Defer(0)
	} else {
		t.link.keyring.Defer(ringPatience + time.Duration(t.self)*ringSpacing)
	}
	t.link.compareIfOwed(t.view()) // also for a vault that has been opened anew
	peers := len(t.view().Peers())
	if peers < t.peers && t.leadsCatalog() { // the node that has left may have died in a write
		t.link.compare()
	}
	t.peers = peers
	states := opened.vault.Stores()
	for store, state := range states {
		if store < len(t.logged) && state.Condition != t.logged[store].Condition {
			t.logger.Info("a store of the vault has changed", "store", store+1, "condition", state.Condition, "fault", state.Fault)
		}
	}
	t.logged = states
	ctx, cancel := context.WithTimeout(ctx, vault.ProbeTimeout)
	defer cancel()
	_ = opened.vault.Publish(ctx) // the status shows an outage
}

// longestCatchUpPause follows a catch-up that took long, since each lists all of the vault's rows.
const longestCatchUpPause = time.Minute

// catchUp is the part of the catalog's leader.
func (t *storeTender) catchUp(ctx context.Context) {
	opened, attached := t.link.current(), t.link.attached()
	if opened.err != nil || attached == nil || len(attached.URLs) == 1 || !t.leadsCatalog() {
		t.link.catchUpFault.Store(nil)
		return
	}
	working, stop := context.WithCancel(ctx)
	defer stop()
	go repair.Repeat(working, repair.ChoreInterval, func() {
		if !t.leadsCatalog() || t.link.current() != opened {
			stop()
		}
	})
	if t.isFenced(working, opened.vault) {
		return
	}
	// Under a URL of its own, this node might be the only one to find a store empty.
	mayRefill := func(store int) bool { return opened.config.Slots()[store].URL == attached.URLs[store] }
	began := time.Now()
	hasWorked, err := opened.vault.CatchUp(working, vault.Care{MayRefill: mayRefill, Backfill: t.backfill})
	if t.link.catchUpFault.Store(nil); err != nil && working.Err() == nil {
		t.link.catchUpFault.Store(&err)
	}
	if hasWorked {
		t.link.hasStrayRows.Store(true) // the store may have missed deletions too
		select {
		case <-time.After(min(time.Since(began), longestCatchUpPause)):
		case <-ctx.Done():
		}
	}
}

// isFenced keeps the machines from before a restore from bringing back a store that has since been replaced.
func (t *storeTender) isFenced(ctx context.Context, opened *vault.Vault) bool {
	if opened.IsSound() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, vaultCheckTimeout)
	defer cancel()
	return (&fencedLink{Link: t.link, view: t.view}).checkEpoch(ctx) == errReplacedByRestore
}
