package blockstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/privacy"
	"ration/internal/store/scanning"
)

const (
	// entriesPerPortion bounds the rows that one pass holds, if memory does not.
	// At up to entryBytes each, they fit one reply.
	entriesPerPortion = 24 << 20
	entryBytes        = 10
	// blurBytes is a hundred thousand entries.
	blurBytes = 1 << 20
	// passesAtOnce lets one pass be counted while the next is scanned.
	passesAtOnce = 2
	mostCounters = 8
	// entryTime is what counting takes for one row.
	entryTime = 15 * time.Nanosecond
)

func patientSets(scan *column.Scan) (count uint32) {
	for _, m := range scan.Measures {
		if m.Kind == column.Distinct {
			count++
		}
	}
	return count
}

// scanInPortions bounds the memory of a scan for distinct patients, by running it
// once for each such measure and portion of the patients.
func (s *Store) scanInPortions(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan, sets uint32) (*column.Partial, error) {
	sizing := &column.Scan{Days: scan.Days, Measures: []column.Measure{{Kind: column.Count}}, Jitter: scan.Jitter / column.LightStage}
	rows, err := s.scanOnce(ctx, dataset, sizing, 0)
	if err != nil {
		return nil, err
	}
	// With a fixed size, one row could decide between two numbers of passes.
	entries := min(s.limits.entriesPerPortion, uint64(s.admission.Patients.LargestTake()/entryBytes))
	entries -= rand.Uint64N(entries / 4)
	count := rows.Cells(0)[0].Low + uint64(privacy.Delay(scan.Jitter)/column.PaddingRowTime)
	portions := 1 + uint32(count/entries)
	cost, passJitter := scan.Cost(dataset.Schema.Tables[0]), scan.PassJitter(dataset.Schema.Tables[0], sets, portions)
	// Nor may one row decide whether a pass waits for memory, or show in a gauge of it.
	patientBytes := int64(count) * entryBytes / int64(portions)
	patientBytes += rand.Int64N(blurBytes+patientBytes/8) + rand.Int64N(blurBytes+patientBytes/8)
	var total *column.Partial
	var mutex sync.Mutex
	passes, ctx := errgroup.WithContext(ctx)
	passes.SetLimit(passesAtOnce)
	for pass := range sets * portions {
		passes.Go(bug.Contained(func() error {
			part := *scan
			part.Portion = column.Portion{Index: pass % portions, Last: portions - 1, Set: 1 + pass/portions}
			part.Jitter = passJitter
			partial, err := s.scanPortion(ctx, dataset, &part, patientBytes, scan.CountingJitter(sets))
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if total == nil {
				total = partial
				return nil
			}
			return s.overCells(ctx, cost, func() { total.Merge(partial) })
		}))
	}
	if err := passes.Wait(); err != nil {
		return nil, err
	}
	return total, nil
}

func (s *Store) scanPortion(
	ctx context.Context, dataset *catalog.Dataset, scan *column.Scan, patientBytes int64, countingJitter time.Duration,
) (*column.Partial, error) {
	// A job that has begun goes on for as long as its context lasts.
	memory, err := s.admission.Patients.Take(admission.For(ctx, admission.UserOf(ctx)), patientBytes)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	partial, err := s.scanOnce(ctx, dataset, scan, patientBytes)
	if err != nil {
		return nil, err
	}
	var newCounter func() *column.PatientCounter
	err = s.admission.Cores.Compute(ctx, admission.Quantum, func() { newCounter = partial.PatientCounters() })
	if err != nil {
		return nil, err
	}
	counting := scanning.Spread[*column.PatientCounter]{
		Cores: s.admission.Cores, Pieces: column.PatientParts, MostTotals: mostCounters, NewTotal: newCounter, Jitter: countingJitter,
		Progress: &s.progress,
		Rest:     func(*column.PatientCounter) {},
		Typical:  time.Duration(patientBytes/entryBytes) * entryTime / column.PatientParts,
		Do:       func(counter *column.PatientCounter, part int, _ func() bool) { counter.Count(part) },
	}
	counters, err := counting.Run(ctx)
	if err != nil {
		return nil, err
	}
	partial.KeepCounts(counters)
	return partial, nil
}
