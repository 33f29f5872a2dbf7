package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"ration/internal/bloom"
)

// A kind is the keys of a store that have one first byte. Those that are often missed are few, and most of
// a store is of kinds that never are. So a kind's keys are read once its misses have cost about as much as that will.
type kind struct {
	missesLeft uint64
	stored     atomic.Pointer[bloom.Filter] // nil until the keys are read
}

// bytesPerMiss can be read in the time of one miss.
const bytesPerMiss = 8 << 10

func kindOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// lacks is true only for a key that Pebble did not have at some time since the store was opened.
func (k *kind) lacks(hash uint64) bool {
	if k == nil {
		return false
	}
	stored := k.stored.Load()
	return stored != nil && !stored.MayHave(hash)
}

func (s *Store) boundsOf(first byte) (lower, upper []byte) {
	lower, upper = prefix(s.id, tagPair), prefix(s.id, tagEnd)
	if first > 0 {
		lower = append(lower, first)
	}
	if next := first + 1; next > first {
		upper = append(prefix(s.id, tagPair), next)
	}
	return lower, upper
}

func (s *Store) noteMiss(first byte) {
	k := s.kinds[first]
	if k == nil {
		size, err := s.db.pebble.EstimateDiskUsage(s.boundsOf(first))
		check(err)
		k = &kind{missesLeft: 1 + size/bytesPerMiss}
		s.kinds[first] = k
	}
	if k.missesLeft--; k.missesLeft == 0 { // and never again
		s.db.tasks.Go(func() {
			if err := s.findKeys(first, k); err != nil {
				s.db.fail(err)
			}
		})
	}
}

func (s *Store) findKeys(first byte, k *kind) error {
	lower, upper := s.boundsOf(first)
	iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	var hashes []uint64
	for more := iterator.First(); more; more = iterator.Next() {
		if s.db.closing.Load() {
			return iterator.Close()
		}
		hashes = append(hashes, hashKey(iterator.Key()[prefixBytes:]))
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	stored := bloom.New(1 + len(hashes))
	for _, hash := range hashes {
		stored.Add(hash)
	}
	k.stored.Store(&stored)
	return nil
}
