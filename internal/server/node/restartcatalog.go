package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/kv"
	"ration/internal/server/health"
	"ration/internal/server/repair"
)

const restartCatalogOrder = "restart-catalog"

// OrderCatalogRestart has the running node of a configuration folder restart a frozen catalog. A dry run only checks that it would.
func OrderCatalogRestart(ctx context.Context, dir string, dryRun bool) error {
	return placeOrder(ctx, dir, restartCatalogOrder, dryRun)
}

func (n *node) followCatalogRestarts(ctx context.Context) {
	repair.Repeat(ctx, recoveryInterval, func() {
		obeyOrders(n, restartCatalogOrder, func(dryRun bool) error { return n.restartCatalog(ctx, dryRun) })
	})
}

func (n *node) restartCatalog(ctx context.Context, dryRun bool) error {
	view := n.catalog.View()
	if err := n.checkCatalogRestart(ctx, view); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	epoch, err := view.EpochOf(catalog.Group).Next(rand.Uint64())
	if err != nil || dryRun {
		return err
	}
	return n.host.Found(replica.Restoration{Group: catalog.Group, Epoch: epoch, Index: 1, Term: 1, Fill: func(store kv.Store, flush func()) error {
		return n.catalog.Restart(epoch, store, flush)
	}})
}

// checkCatalogRestart fails unless a view has every change that is left anywhere, and no other node can be doing the same.
func (n *node) checkCatalogRestart(ctx context.Context, view *catalog.View) error {
	nodes := slices.Sorted(maps.Keys(view.Peers()))
	if nodes[0] != n.transport.Self() {
		return fmt.Errorf("run this on the machine of node %d", nodes[0])
	}
	reports := n.survey.Gather(ctx, view)
	for _, id := range nodes {
		switch said := reports[id-1]; {
		case view.Vault != nil || said.Vault.Unknown:
			return errors.New(`the cluster has a vault: use "ration restore"`)
		case !said.Node.Up:
			return fmt.Errorf("node %d may have a later change: start it, with empty disks if its own are lost", id)
		case !said.IsReady():
			return fmt.Errorf("node %d is not ready: %s", id, said.Node.NotReady)
		case said.Node.CatalogVersion != view.Version:
			return fmt.Errorf("node %d has another version of the catalog: try again", id)
		}
	}
	switch {
	case n.host.Leader(catalog.Group) != 0 || !health.Frozen(view, catalog.Group, reports):
		return errors.New("the catalog is not known to have lost most of its disks")
	case !view.Allows(catalog.Release050):
		return errors.New("the catalog was lost before every node had release 0.5.0")
	case n.host.Lineage() == 0:
		return errors.New("this node is still joining the cluster: try again")
	}
	for shard := range view.Shards {
		if health.Frozen(view, catalog.ShardGroup(shard), reports) {
			continue
		}
		if version, err := n.ledger.CatalogVersionOf(ctx, shard); err != nil {
			return err
		} else if version > view.Version {
			return fmt.Errorf("shard %d has logged a change that no node's copy has", shard)
		}
	}
	return nil
}
