package repair

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ration/internal/day"
	"ration/internal/server/health"
	"ration/internal/store/blockstore"
	"ration/internal/store/migration"
)

// A Migration moves the datasets of earlier releases to segments.
type Migration struct {
	*health.Survey
	Migrator *migration.Migrator
	Blocks   *blockstore.Store
	Logger   *slog.Logger

	lostBlocks atomic.Pointer[map[string][]day.Range]
}

// LostBlocks has, by dataset, the days that kept this node's last try from migrating it. It is nil before the first.
func (m *Migration) LostBlocks() *map[string][]day.Range { return m.lostBlocks.Load() }

// Run migrates datasets while this node leads the catalog. Every node then deletes its blocks.
func (m *Migration) Run(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	migrate := func() error {
		if !m.LeadsCatalog() {
			return nil
		}
		if err := m.Catalog.ExcludeOldReleases(ctx); err != nil {
			return err
		}
		lost, err := m.Migrator.MigrateAll(ctx)
		m.lostBlocks.Store(&lost)
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(ChoreInterval):
		}
		if err := errors.Join(migrate(), m.Blocks.Sweep()); err != nil && ctx.Err() == nil {
			warning.Do(func() { m.Logger.Warn("cannot yet move a dataset to this release's format", "error", err) })
		}
	}
}
