package node

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cohort"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore"
)

// openSegments starts the store of segments, which shares its folder and its memory with the day blocks.
func (n *node) openSegments(memory *scanning.Memory) (*segmentstore.Store, error) {
	return segmentstore.Open(segmentstore.Config{
		Disk: vfs.Default, Dir: blocksFolder, Network: n.transport, Catalog: n.catalog, Vault: &fencedLink{Link: n.vault, view: n.catalog.View},
		Spared: n.ledger.Spared, Admission: n.admission, Memory: memory, Logger: n.logger,
		Leads:     func() bool { return n.host.Leader(catalog.Group) == n.transport.Self() },
		OldestPin: n.lastingPin,
	})
}

// lastingPin is the ledger's oldest pin. With a vault, it holds after a restore too.
func (n *node) lastingPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error) {
	if n.catalog.View().Vault != nil {
		return n.ledger.ShippedPin(ctx, dataset, days)
	}
	return n.ledger.OldestPin(ctx, dataset, days)
}

// rows is the pipeline's view of both stores. A dataset of an earlier release is read from its day blocks until it has migrated.
type rows struct {
	blocks   *blockstore.Store
	segments *segmentstore.Store
}

// reach is what both stores know of their copies.
type reach interface {
	Reachable(*catalog.Dataset, day.Range) bool
	ReachableByAny(*catalog.Dataset, day.Range) bool
	Lost(*catalog.Dataset, day.Range) bool
}

func (r rows) of(dataset *catalog.Dataset) reach {
	if dataset.KeepsBlocks() {
		return r.blocks
	}
	return r.segments
}

func (r rows) Reachable(dataset *catalog.Dataset, days day.Range) bool {
	return r.of(dataset).Reachable(dataset, days)
}

func (r rows) ReachableByAny(dataset *catalog.Dataset, days day.Range) bool {
	return r.of(dataset).ReachableByAny(dataset, days)
}

func (r rows) CanRead(dataset *catalog.Dataset, days day.Range, tables []int) bool {
	if dataset.KeepsBlocks() {
		return r.blocks.ReachableByAny(dataset, days)
	}
	return r.segments.CanRead(dataset, days, tables)
}

func (r rows) Lost(dataset *catalog.Dataset, days day.Range) bool {
	return r.of(dataset).Lost(dataset, days)
}

func (r rows) Scan(ctx context.Context, dataset *catalog.Dataset, table int, scan *column.Scan) (*column.Partial, error) {
	if dataset.KeepsBlocks() {
		return r.blocks.Scan(ctx, dataset, scan)
	}
	return r.segments.Scan(ctx, dataset, table, scan)
}

func (r rows) Run(ctx context.Context, dataset *catalog.Dataset, program *cohort.Program) (*column.Partial, error) {
	if dataset.KeepsBlocks() {
		return nil, errors.New("day blocks cannot run a program")
	}
	return r.segments.Run(ctx, dataset, program)
}

func (r rows) ScanBytes(cost column.Cost) int64 {
	return max(r.blocks.ScanBytes(cost), r.segments.ScanBytes(cost))
}

func (r rows) Advanced() bool {
	inBlocks := r.blocks.Advanced()
	return r.segments.Advanced() || inBlocks
}

// rowsStatus joins the two stores' figures.
func (n *node) rowsStatus() segmentstore.Status {
	status, blocks := n.segments.Status(), n.store.Status()
	status.Version, status.Missing = min(status.Version, blocks.Version), status.Missing+blocks.Missing
	status.AwaitsMerge = status.AwaitsMerge && blocks.Missing == 0
	if status.Whole = min(status.Whole, blocks.Version); blocks.Missing > 0 {
		status.Whole = 0
	}
	status.Segments, status.Fetched = status.Segments+blocks.Blocks, status.Fetched+blocks.Fetched
	status.Calls, status.Failures = status.Calls+blocks.Calls, status.Failures+blocks.Hedges
	status.Lost = slices.DeleteFunc(slices.Clone(status.Lost), func(lost segmentstore.LostDays) bool {
		dataset := n.catalog.View().Dataset(lost.Dataset)
		return dataset != nil && dataset.KeepsBlocks() // whose parcels are made again
	})
	for _, lost := range blocks.Lost {
		status.Lost = append(status.Lost, segmentstore.LostDays(lost))
	}
	return status
}
