package node

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/store/migration"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore"
	"ration/internal/vault"
)

// openSegments starts the store of segments, which shares its folder with any day blocks.
func (n *node) openSegments(memory *scanning.Memory, started <-chan struct{}) (*segmentstore.Store, error) {
	countNodes := func() int { return len(n.catalog.View().Nodes) }
	return segmentstore.Open(segmentstore.Config{
		Disk: vfs.Default, Dir: blocksFolder, Network: n.transport, Catalog: n.catalog, Vault: vault.Paced(&fencedLink{Link: n.vault, view: n.catalog.View}, countNodes),
		Spared: n.ledger.Spared, Admission: n.admission, Memory: memory, Started: started, Logger: n.logger,
		Leads:     n.survey.LeadsCatalog,
		OldestPin: n.lastingPin,
		SlackFile: "overruns.json",
	})
}

// lastingPin is the ledger's oldest pin. With a vault, it holds after a restore too.
func (n *node) lastingPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error) {
	if n.catalog.View().Vault != nil {
		return n.ledger.ShippedPin(ctx, dataset, days)
	}
	return n.ledger.OldestPin(ctx, dataset, days)
}

// rows is the pipeline's view of the segments. Those of an earlier release's dataset are out of reach until it has migrated, so its jobs wait.
type rows struct{ *segmentstore.Store }

var errMigrating = errors.New("the dataset has yet to move to this release's format")

func (r rows) Reachable(dataset *catalog.Dataset, days day.Range) bool {
	return !dataset.KeepsBlocks() && r.Store.Reachable(dataset, days)
}

func (r rows) ReachableByAny(dataset *catalog.Dataset, days day.Range) bool {
	return !dataset.KeepsBlocks() && r.Store.ReachableByAny(dataset, days)
}

func (r rows) CanRead(dataset *catalog.Dataset, days day.Range, tables []int) bool {
	return !dataset.KeepsBlocks() && r.Store.CanRead(dataset, days, tables)
}

func (r rows) Lost(dataset *catalog.Dataset, days day.Range) bool {
	return !dataset.KeepsBlocks() && r.Store.Lost(dataset, days)
}

func (r rows) Scan(ctx context.Context, dataset *catalog.Dataset, table int, spec *scan.Scan) (*scan.Partial, error) {
	if dataset.KeepsBlocks() {
		return nil, errMigrating
	}
	return r.Store.Scan(ctx, dataset, table, spec)
}

func (r rows) Run(ctx context.Context, dataset *catalog.Dataset, program *cohort.Program) (*scan.Partial, error) {
	if dataset.KeepsBlocks() {
		return nil, errMigrating
	}
	return r.Store.Run(ctx, dataset, program)
}

// rowsStatus is that of the segments. A dataset that has yet to migrate has lost only the days whose blocks are lost,
// since its parcels are made again. The catalog's leader knows those.
func (n *node) rowsStatus() segmentstore.Status {
	status, view := n.segments.Status(), n.catalog.View()
	keepsBlocks := func(name string) bool { return view.Dataset(name) != nil && view.Dataset(name).KeepsBlocks() }
	status.Lost = slices.DeleteFunc(slices.Clone(status.Lost), func(lost segmentstore.LostDays) bool { return keepsBlocks(lost.Dataset) })
	if lost := n.migration.LostBlocks(); lost != nil && n.survey.LeadsCatalog() {
		for _, name := range slices.Sorted(maps.Keys(*lost)) {
			for i := 0; i < len((*lost)[name]) && keepsBlocks(name); i++ {
				status.Lost = append(status.Lost, segmentstore.LostDays{Dataset: name, Days: (*lost)[name][i]})
			}
		}
	}
	return status
}

func (n *node) newMigrator() *migration.Migrator {
	return migration.New(migration.Config{Catalog: n.catalog, DayBlocks: n.blocks, Parcels: n.segments, OldestPin: n.lastingPin})
}
