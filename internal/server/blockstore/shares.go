package blockstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/column"
)

const (
	// entriesPerShare bounds the rows that one pass holds.
	// At up to 10 bytes each, they fit one reply.
	entriesPerShare = 24 << 20
	// mostPatientScans is how many such passes a node gathers at a time.
	mostPatientScans = 2
	// patientHedgeDelay is added for them, as they are slow and dear to repeat.
	patientHedgeDelay = time.Second
)

func patientSets(scan *column.Scan) (count uint32) {
	for _, m := range scan.Measures {
		if m.Kind == column.Distinct {
			count++
		}
	}
	return count
}

// scanInShares bounds the memory of a scan for distinct patients, by running it
// once for each such measure and share of the patients.
func (s *Store) scanInShares(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan, sets uint32) (*column.Partial, error) {
	rows, err := s.scanOnce(ctx, dataset, &column.Scan{Days: scan.Days, Measures: []column.Measure{{Kind: column.Count}}})
	if err != nil {
		return nil, err
	}
	// With a fixed size, one row could decide between two numbers of passes.
	entries := s.limits.entriesPerShare - rand.Uint64N(s.limits.entriesPerShare/4)
	shares := 1 + uint32(rows.Cells(0)[0].Low/entries)
	var total *column.Partial
	var mutex sync.Mutex
	passes, ctx := errgroup.WithContext(ctx)
	passes.SetLimit(mostPatientScans) // one is counted while the next is scanned
	for pass := range sets * shares {
		passes.Go(func() error {
			part := *scan
			part.Share = column.Share{Index: pass % shares, Last: shares - 1, Set: 1 + pass/shares}
			partial, err := s.scanShare(ctx, dataset, &part)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if total != nil {
				partial.Merge(total)
			}
			total = partial
			return nil
		})
	}
	if err := passes.Wait(); err != nil {
		return nil, err
	}
	return total, nil
}

func (s *Store) scanShare(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan) (*column.Partial, error) {
	select {
	case s.patientScans <- struct{}{}:
		defer func() { <-s.patientScans }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	partial, err := s.scanOnce(ctx, dataset, scan)
	if err == nil {
		partial.CountPatients()
	}
	return partial, err
}
