package store

import (
	"hash/maphash"

	"ration/internal/bloom"
)

// A filter is a Bloom filter that grows: a chain of levels, each four times the size of the one before.
type filter struct {
	levels []bloom.Filter
	room   int // keys that the last level can still take
}

const firstLevelKeys = 1 << 16

// The seed is secret, so analysts cannot choose job IDs that collide.
var filterSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(filterSeed, key) }

func (f *filter) mayHave(hash uint64) bool {
	for _, level := range f.levels {
		if level.MayHave(hash) {
			return true
		}
	}
	return false
}

func (f *filter) add(hash uint64) {
	if f.mayHave(hash) {
		return
	}
	if f.room == 0 {
		f.room = firstLevelKeys << (2 * len(f.levels))
		f.levels = append(f.levels, bloom.New(f.room))
	}
	f.levels[len(f.levels)-1].Add(hash)
	f.room--
}
