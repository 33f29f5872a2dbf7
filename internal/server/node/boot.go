package node

import (
	"context"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/shipping"
)

// A bootCheck keeps a node from accepting tokens by a copy of the catalog that may be a backup. Only a vault could
// have later changes than the catalog's own replicas. See journal/booting-in-an-outage.md.
type bootCheck struct {
	node *node
	host atomic.Pointer[replica.Host] // nil until the replicas have started
}

// mayBeRestored is catalog.Config.MayBeRestored.
func (b *bootCheck) mayBeRestored() bool {
	host := b.host.Load()
	if host == nil {
		return false // no token is asked about yet
	}
	boot := host.UncheckedBoot()
	if boot != nil && b.node.catalog.Age() < time.Since(*boot) { // a leader has vouched for the copy since
		host.NoteBootChecked(boot)
		return false
	}
	return boot != nil && b.node.vault.Named() && !b.node.config.NeverRolledBack
}

// run asks the vault too, so that jobs go on while the catalog has no leader.
func (b *bootCheck) run(ctx context.Context) {
	const interval = 500 * time.Millisecond
	for host := b.host.Load(); ; {
		if boot := host.UncheckedBoot(); b.mayBeRestored() {
			found, _ := shipping.Read(groupFiles{ctx, b.node}, shipping.Group(catalog.Group)) // the status reports an outage
			if b.node.catalog.View().HasAllOf(found.Record) {
				host.NoteBootChecked(boot)
			}
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}
