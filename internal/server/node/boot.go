package node

import (
	"context"
	"slices"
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
	// isBehindFence says that the vault has fenced the catalog, and has changes that the copy lacks. That needs no boot.
	isBehindFence atomic.Bool
}

// checkNotRestored is catalog.Config.CheckNotRestored.
func (b *bootCheck) checkNotRestored() error {
	switch {
	case b.isBehindFence.Load():
		return catalog.ErrNeedsRestore
	case b.awaitsCheck():
		return catalog.ErrMayBeRestored
	}
	return nil
}

func (b *bootCheck) awaitsCheck() bool {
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
	const interval, group = 500 * time.Millisecond, shipping.Group(catalog.Group)
	for host := b.host.Load(); ; {
		boot := host.UncheckedBoot()
		isFenced := slices.ContainsFunc(host.Shipping(), func(s shipping.Status) bool { return s.Group == group && s.FenceLogged })
		isBehind := false
		if isFenced || b.awaitsCheck() {
			found, _ := shipping.Read(b.node.groupFiles(ctx), group) // the status reports an outage
			if isBehind = !b.node.catalog.View().HasAllOf(found.Record); !isBehind {
				host.NoteBootChecked(boot)
			}
		}
		b.isBehindFence.Store(isFenced && isBehind)
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}
