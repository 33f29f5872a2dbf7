package blockstore

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/schema"
	"ration/internal/store/scanning"
)

const (
	// A block is expected to take typicalBlock, or for a heavy scan what column.Cost gives for typicalRows.
	// That estimate is several times too high, so these are fewer rows than a day of a real dataset has.
	typicalBlock, typicalRows = 10 * time.Microsecond, 10_000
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
	bytes := cost.WorkerBytes + cost.PartialBytes()*int64(partialCopies+s.mostHelpers(cost.PartialBytes()))
	if cost.Distinct {
		return passesAtOnce * bytes
	}
	return bytes
}

// mostHelpers returns how many cores a scan may borrow, if each needs this much memory.
// A helper has working memory only while it has a core, so only its result is reserved.
func (s *Store) mostHelpers(bytes int64) int {
	return min(s.admission.Cores.Count()-1, int(helpersBytes/max(1, bytes)))
}

// checkedScan is a scan with its cost. It is compiled only on a node that reads rows for it.
type checkedScan struct {
	*column.Checked
	cost       column.Cost
	jitter     time.Duration
	lastResort bool // see scanning.LastResortChecks
}

func checkScan(table *schema.Schema, scan *column.Scan) (checkedScan, error) {
	checked, err := column.Check(table, scan)
	if err != nil {
		return checkedScan{}, err
	}
	return checkedScan{Checked: checked, cost: scan.Cost(table), jitter: scan.Jitter}, nil
}

func (s *Store) compile(ctx context.Context, scan checkedScan) (program *column.Program, err error) {
	ended := s.admission.Cores.Compute(ctx, scan.cost.Compile, func() { program, err = scan.Compile() })
	return program, cmp.Or(ended, err)
}

// overCells runs work that passes once over a result's cells.
func (s *Store) overCells(ctx context.Context, cost column.Cost, work func()) error {
	return s.admission.Cores.Compute(ctx, time.Duration(cost.Cells)*cellTime, work)
}

// scanHeld scans those of the blocks that this node has and can read, each exactly once.
func (s *Store) scanHeld(ctx context.Context, dataset *catalog.Dataset, scan checkedScan, keys []key) (scanned, error) {
	if !slices.IsSortedFunc(keys, compareKeys) {
		keys = slices.SortedFunc(slices.Values(keys), compareKeys)
	}
	local := localScan{store: s, dataset: dataset, mostChecks: scanning.StallChecks}
	if scan.lastResort {
		local.mostChecks = scanning.LastResortChecks
	}
	local.copies, local.skipped = s.shelf.find(keys)
	pass := scanning.Spread[*column.Partial]{
		Cores: s.admission.Cores, Pieces: len(local.copies), Typical: max(typicalBlock, scan.cost.Time(typicalRows)), MostTotals: 1,
		NewTotal: scan.NewPartial, Rest: (*column.Partial).Settle, Do: local.do, Progress: &s.progress,
	}
	if len(local.copies) > 0 {
		program, err := s.compile(ctx, scan)
		if err != nil {
			return scanned{}, err
		}
		local.program, pass.Jitter = program, scan.jitter
		pass.MostTotals += s.mostHelpers(scan.cost.PartialBytes() + program.WorkerBytes())
	}
	partials, err := pass.Run(ctx)
	if err != nil {
		return scanned{}, err
	}
	for _, other := range partials[1:] {
		if err := s.overCells(ctx, scan.cost, func() { partials[0].Merge(other) }); err != nil {
			return scanned{}, err
		}
	}
	slices.SortFunc(local.skipped, compareKeys)
	return scanned{partials[0], local.skipped, local.stalled.Load(), pass.Worked}, nil
}

// localScan is a scan's pieces of work, which are single blocks.
type localScan struct {
	store   *Store
	dataset *catalog.Dataset
	copies  []*blockCopy
	program *column.Program // nil if there are none

	mostChecks int64 // see reader.Read
	stalled    atomic.Bool

	mutex   sync.Mutex
	skipped []key
}

func (l *localScan) do(partial *column.Partial, piece int, proceed func() bool) {
	c := l.copies[piece]
	l.read(c, func(block *column.DayBlock) bool { return l.program.AddWhile(partial, c.key.day, block, proceed) })
}

// read reports whether add took all of a block. Otherwise the block is skipped, or the scan has ended.
func (l *localScan) read(c *blockCopy, add func(*column.DayBlock) bool) bool {
	opened, err := c.open(l.dataset, l.store.memory, l.mostChecks)
	if err != nil {
		l.stalled.CompareAndSwap(false, errors.Is(err, scanning.ErrDiskHangs))
		l.skip(c.key)
		return false
	}
	defer runtime.KeepAlive(opened)
	return add(opened.block)
}

func (l *localScan) skip(keys ...key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.skipped = append(l.skipped, keys...)
}
