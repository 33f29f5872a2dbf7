package node

import (
	"context"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/durable"
)

// A process that dies in a write may leave a file in only one of three stores, and only it knew. So a node
// has the stores compared when it starts, unless its last run ended with no write under way.

// settledFile, in data_dir, says that. It is empty.
const settledFile = "vault.settled"

// settleTimeout bounds what a stop spends on saving the next start a comparison.
const settleTimeout = 2 * time.Second

// takeSettled removes the settledFile, and reports whether there was one.
func takeSettled() bool {
	return os.Remove(settledFile) == nil && durable.SyncFolder(vfs.Default, ".") == nil
}

// settle is for when no part of the node writes to the vault any more.
func (l *vaultLink) settle() {
	ctx, cancel := context.WithTimeout(context.Background(), settleTimeout)
	defer cancel()
	opened := l.current()
	if opened.err == nil && opened.vault.Stores() != nil && opened.vault.Settle(ctx) == nil && !l.owesComparison.Load() {
		_ = os.WriteFile(settledFile, nil, 0o600) // or else the stores are compared
	}
}

// resume is for before any part of the node writes to the vault.
func (l *vaultLink) resume() {
	if opened := l.current(); !takeSettled() && opened.err == nil {
		l.compare()
	}
}

// compare has the stores compared, as soon as every node is upgraded.
// A leader of release 0.6.0 would delete other people's files in that catch-up.
func (l *vaultLink) compare() {
	l.owesComparison.Store(true)
	if c := l.catalog.Load(); c != nil {
		l.compareIfOwed(c.View())
	}
}

// compareIfOwed follows each version of the catalog.
func (l *vaultLink) compareIfOwed(view *catalog.View) {
	if opened := l.opened.Load(); opened.err == nil && view.Allows(catalog.Release070) && l.owesComparison.Swap(false) {
		opened.vault.Compare()
	}
}
