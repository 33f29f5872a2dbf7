package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/migration"
)

func (n *node) newMigrator() *migration.Migrator {
	return migration.New(migration.Config{Catalog: n.catalog, DayBlocks: n.blocks, Parcels: n.segments, OldestPin: n.lastingPin})
}

// migrateDatasets moves the datasets of earlier releases to segments, while this node leads the catalog. Every node then deletes its blocks.
func (n *node) migrateDatasets(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	migrate := n.ifCatalogLeader(func(*catalog.View) error {
		if err := n.catalog.ExcludeOldReleases(ctx); err != nil {
			return err
		}
		lost, err := n.migrator.MigrateAll(ctx)
		n.lostBlocks.Store(&lost)
		return err
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(choreInterval):
		}
		if err := errors.Join(migrate(n.catalog.View()), n.blocks.Sweep()); err != nil && ctx.Err() == nil {
			warning.Do(func() { n.logger.Warn("cannot yet move a dataset to this release's format", "error", err) })
		}
	}
}

// checkMigrations lets "ration status --wait" end only once an upgraded cluster takes loads, and has its new allowance.
func checkMigrations(view *catalog.View, reports []report) (found problems) {
	for _, dataset := range view.Datasets() {
		if dataset.KeepsBlocks() {
			found.add(nothing, "%s is moving to this release's format, and its jobs and loads wait until it has", dataset.Schema.Name)
		}
	}
	if view.Vault != nil && view.Vault.HasOldDefault {
		found.add(nothing, "the vault's allowance has yet to change from the old default to none")
	}
	if silent := holdUpUpgrade(view, reports); silent != nil {
		found.add(nothing, "the upgrade can't finish while the lost nodes %v may come back with an older release: upgrade and start them, or remove them", silent)
	}
	return found
}

// holdUpUpgrade returns the silent nodes that are marked lost, if only they keep the cluster's release from being raised.
func holdUpUpgrade(view *catalog.View, reports []report) (lost []transport.NodeID) {
	for _, node := range view.Nodes {
		switch release := catalog.Release(reports[node.ID-1].Node.Release); {
		case node.State == catalog.Removed || release > view.Release:
		case release == 0 && node.State == catalog.Lost:
			lost = append(lost, node.ID)
		default:
			return nil
		}
	}
	return lost
}
