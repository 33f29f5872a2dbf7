// Package migration moves datasets from the day blocks of release 0.3.0 and earlier to segments.
//
// It copies the blocks of each old load into parcels, and tells the catalog. The store for segments then
// applies those loads like any others. A migration keeps no state on disk: one that is interrupted starts
// again, and makes the same parcels. journal/migration.md says why no row and no pinned job is lost.
package migration

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
)

// Catalog is what a migration needs of a *catalog.Catalog.
type Catalog interface {
	View() *catalog.View
	CommitMigration(ctx context.Context, dataset *catalog.Dataset, parcels map[uint64][]catalog.Parcel, counted uint64) error
}

// DayBlocks is the store that a migration reads. A Dataset value that it is given may be an earlier one.
type DayBlocks interface {
	Get(ctx context.Context, dataset *catalog.Dataset, of day.Day) (column.Rows, error)
	// Absent returns those of some days whose block no node has named. They are lost if every node has answered.
	Absent(ctx context.Context, dataset *catalog.Dataset, days day.Range) (absent []day.Range, areLost bool)
}

// Parcels is the store that a migration writes.
type Parcels interface {
	Put(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, parcel catalog.Parcel, data []byte) (catalog.Parcel, error)
	// Confirm fails unless all of a load's parcels are as durable as the ledger.
	Confirm(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) error
	// Lost reports whether every node, and the vault, lacks a file that one of some days needs.
	Lost(dataset *catalog.Dataset, days day.Range) bool
}

// Config is what a Migrator needs.
type Config struct {
	Catalog   Catalog
	DayBlocks DayBlocks
	Parcels   Parcels
	// OldestPin returns a catalog version such that no job on some days needs a block that was replaced by then.
	// With a vault, that must hold after a restore too.
	OldestPin func(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error)
}

// A Migrator is safe for concurrent use, and those of several nodes may work on the same dataset.
type Migrator struct {
	Config
	turn chan struct{} // is held while a dataset is migrated, and guards copied
	// copied has the parcels of earlier tries, by the load's history, so that a try goes on where the last one failed.
	copied map[uint64][]catalog.Parcel
}

// A lostError lists the days whose blocks every node lacks.
type lostError []day.Range

func (e lostError) Error() string { return fmt.Sprintf("every copy of %v is lost", []day.Range(e)) }

// New returns a Migrator.
func New(config Config) *Migrator {
	return &Migrator{config, make(chan struct{}, 1), map[uint64][]catalog.Parcel{}}
}

// MigrateAll migrates each dataset that is still on day blocks. It leaves one that has lost days,
// since their blocks may only be on a disk that is not mounted, and returns those days by the dataset's name.
func (m *Migrator) MigrateAll(ctx context.Context) (lost map[string][]day.Range, err error) {
	lost = map[string][]day.Range{}
	for _, dataset := range m.Catalog.View().Datasets() {
		failure := m.migrate(ctx, dataset.ID, false)
		if loss, isLoss := errors.AsType[lostError](failure); isLoss {
			lost[dataset.Schema.Name] = loss
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", dataset.Schema.Name, failure))
		}
	}
	return lost, err
}

// BeforeLoad returns the error for a load into a dataset that can't migrate, because it has lost days. No guard can try a load
// until it has. So only if a steward replaces a lost day, and says that the lost blocks may go, does BeforeLoad migrate the dataset without them.
func (m *Migrator) BeforeLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, replaces bool) error {
	switch {
	case !m.needsParcels(dataset) || !m.hasLost(ctx, dataset, dataset.LoadedDays()):
		return nil
	case replaces && m.hasLost(ctx, dataset, days):
		// It goes on if the client gives up, or else a large dataset would never get through.
		if err := m.migrate(context.WithoutCancel(ctx), dataset.ID, true); err != nil {
			return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading, "%s can't yet move to this release's format: %v", dataset.Schema.Name, err)
		}
		return nil
	}
	return apitypes.Errorf(http.StatusConflict, apitypes.CodeDayLost, "every copy of some days of %s is lost, so it can't yet move to this release's format; "+
		`put their files back, or give up all days that "ration status" lists as lost: load one again with --allow-fewer, and without --append or --dry-run`, dataset.Schema.Name)
}

// hasLost reports whether every node lacks the block of one of some days.
func (c Config) hasLost(ctx context.Context, dataset *catalog.Dataset, days day.Range) bool {
	_, areLost := c.DayBlocks.Absent(ctx, dataset, days)
	return areLost
}

// needsParcels is true again if some have lost every copy before their checkpoint. Until that, the blocks have all rows.
func (m *Migrator) needsParcels(dataset *catalog.Dataset) bool {
	return !dataset.OnSegments() || dataset.KeepsBlocks() && m.Parcels.Lost(dataset, dataset.LoadedDays())
}

func (m *Migrator) migrate(ctx context.Context, id uint32, givesUpLostDays bool) error {
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	dataset := m.Catalog.View().DatasetByID(id)
	if !m.needsParcels(dataset) {
		return nil
	}
	if givesUpLostDays {
		defer clear(m.copied) // no later try may take these parcels for whole
	} else if absent, areLost := m.DayBlocks.Absent(ctx, dataset, dataset.LoadedDays()); areLost {
		return lostError(absent)
	} else if absent != nil {
		return fmt.Errorf("no node that can be reached has a sound copy of %v", absent)
	}
	needed, err := m.neededDays(ctx, dataset)
	if err != nil {
		return err
	}
	for i, load := range dataset.Loads {
		if _, isCopied := m.copied[load.History]; isCopied {
			continue
		}
		c := &copier{Config: m.Config, dataset: dataset, load: load, givesUpLostDays: givesUpLostDays}
		if err := c.copy(ctx, needed[i]); err != nil {
			return err
		}
		m.copied[load.History] = c.parcels
	}
	return m.commit(ctx, dataset)
}

func (m *Migrator) commit(ctx context.Context, dataset *catalog.Dataset) error {
	counted, parcels := m.Catalog.View().Version, map[uint64][]catalog.Parcel{}
	for _, load := range dataset.Loads {
		if load.Parcels = m.copied[load.History]; load.Parcels == nil {
			continue
		}
		if err := m.Parcels.Confirm(ctx, dataset.WithEmptyStorage(), load); err != nil {
			clear(m.copied)
			return err
		}
		parcels[load.Version] = load.Parcels
	}
	hasOthers := func(load catalog.Load) bool { return !slices.Equal(load.Parcels, parcels[load.Version]) }
	if !dataset.OnSegments() || slices.ContainsFunc(dataset.Loads, hasOthers) {
		if err := m.Catalog.CommitMigration(ctx, dataset, parcels, counted); err != nil {
			return err
		}
	}
	for _, load := range dataset.Loads {
		delete(m.copied, load.History)
	}
	return nil
}
