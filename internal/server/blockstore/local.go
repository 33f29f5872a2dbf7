package blockstore

import (
	"context"
	"runtime"
	"time"

	"ration/internal/column"
	"ration/internal/schema"
)

const (
	// typicalBlock estimates a block's time until a scan has measured its own.
	typicalBlock = 20 * time.Microsecond
	// cellTime is what merging, encoding or decoding takes for one cell.
	cellTime = 5 * time.Nanosecond
	// helpersBytes bounds the results that a scan's borrowed cores work on.
	helpersBytes = 16 << 20
	// partialCopies is how many results a scan is expected to have at once beside
	// those: its total, and another node's, encoded and decoded.
	partialCopies = 3
)

// ScanBytes estimates the memory of a scan, apart from its sets of patients, which
// the store reserves by itself.
func (s *Store) ScanBytes(cost column.Cost) int64 {
	return cost.PartialBytes() * int64(partialCopies+s.mostHelpers(cost))
}

func (s *Store) mostHelpers(cost column.Cost) int {
	return min(s.admission.Cores.Count()-1, int(helpersBytes/max(1, cost.PartialBytes())))
}

// compiled is a scan that is ready to run.
type compiled struct {
	*column.Program
	cost column.Cost
}

func (s *Store) compile(ctx context.Context, table *schema.Schema, scan *column.Scan) (program compiled, err error) {
	program.cost = scan.Cost()
	ended := s.admission.Cores.Compute(ctx, program.cost.Compile, func() {
		program.Program, err = column.Compile(table, scan)
	})
	if ended != nil {
		return program, ended
	}
	return program, err
}

// overCells runs work that passes once over a result's cells.
func (s *Store) overCells(ctx context.Context, cost column.Cost, work func()) error {
	return s.admission.Cores.Compute(ctx, time.Duration(cost.Cells)*cellTime, work)
}

// scanLocal scans copies, and returns the keys of those that were unreadable.
// The partial result counts each of the others exactly once.
func (s *Store) scanLocal(
	ctx context.Context, table *schema.Schema, program compiled, copies []*blockCopy,
) (*column.Partial, []key, error) {
	unreadable := make([]bool, len(copies))
	pass := spread[*column.Partial]{
		cores: s.admission.Cores, pieces: len(copies), typical: typicalBlock,
		mostTotals: 1 + s.mostHelpers(program.cost), newTotal: program.NewPartial,
		do: func(partial *column.Partial, i int, proceed func() bool) {
			opened, err := copies[i].open(table, &s.memory)
			if err != nil {
				unreadable[i] = true
				return
			}
			program.AddWhile(partial, copies[i].key.day, opened.block, proceed)
			runtime.KeepAlive(opened)
		},
	}
	partials, err := pass.run(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, other := range partials[1:] {
		if err := s.overCells(ctx, program.cost, func() { partials[0].Merge(other) }); err != nil {
			return nil, nil, err
		}
	}
	var skipped []key
	for i, c := range copies {
		if unreadable[i] {
			skipped = append(skipped, c.key)
		}
	}
	return partials[0], skipped, nil
}
