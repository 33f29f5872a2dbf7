package node

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/durable"
	"ration/internal/vault"
)

// A process that dies in a write may leave a file in only one of three stores, and only it knew. So a node
// has the stores compared when it starts, unless its last run ended with no write under way.

// settledFile, in data_dir, says that. It is empty.
const settledFile = "vault.settled"

// aliveFile, in data_dir, is empty too. Its time is the last at which the node knew that no store had missed its writes.
const aliveFile = "vault.alive"

const (
	aliveInterval = 10 * time.Second
	// A writer of which nothing is known counts as having died within unknownDeath. The scrub finds what it left earlier.
	unknownDeath = 24 * time.Hour
)

// An owedComparison is one that a node has yet to ask for.
type owedComparison struct {
	mutex  sync.Mutex
	isOwed bool
	since  time.Time // see vault.Vault.Compare
}

func (c *owedComparison) add(since time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOwed || since.Before(c.since) {
		c.isOwed, c.since = true, since
	}
}

func (c *owedComparison) exists() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isOwed
}

func (c *owedComparison) pay(opened *vault.Vault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isOwed {
		opened.Compare(c.since)
	}
	c.isOwed = false
}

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
	if opened.err == nil && opened.vault.Stores() != nil && opened.vault.Settle(ctx) == nil && !l.comparison.exists() {
		_ = os.WriteFile(settledFile, nil, 0o600) // or else the stores are compared
	}
}

// noteAlive keeps a comparison after a crash short.
func (l *vaultLink) noteAlive() {
	if opened := l.current(); opened.err == nil && opened.vault.Stores() != nil && !l.comparison.exists() && opened.vault.IsSound() {
		_ = os.WriteFile(aliveFile, nil, 0o600) // or else the comparison is longer
	}
}

// resume is for before any part of the node writes to the vault.
func (l *vaultLink) resume() {
	if opened := l.current(); takeSettled() || opened.err != nil {
		return
	}
	if alive, err := os.Stat(aliveFile); err == nil {
		l.comparison.add(alive.ModTime())
	} else {
		l.comparison.add(time.Now().Add(-unknownDeath))
	}
}

// compare has the stores compared, as soon as every node is upgraded.
// A leader of release 0.6.0 would delete other people's files in that catch-up.
func (l *vaultLink) compare() {
	l.comparison.add(time.Now().Add(-unknownDeath))
	if c := l.catalog.Load(); c != nil {
		l.compareIfOwed(c.View())
	}
}

// compareIfOwed follows each version of the catalog.
func (l *vaultLink) compareIfOwed(view *catalog.View) {
	switch opened := l.opened.Load(); {
	case opened.err != nil:
	case view.Allows(catalog.Release070):
		opened.vault.Narrow()
		l.comparison.pay(opened.vault)
	case view.Vault != nil && l.comparison.exists(): // release 0.6.0 may have left a file of any age in one store
		l.comparison.add(time.Time{})
	}
}
