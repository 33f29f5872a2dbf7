package store

import (
	"hash/maphash"
	"slices"
)

// A filter is a Bloom filter that grows: a chain of levels, each twice the size of
// the one before. A key sets five bits of one word, so a level costs one cache
// miss and gives about 0.5% false positives when full.
type filter struct {
	levels [][]uint64
	room   int // keys that the last level can still take
}

const (
	firstLevelWords = 1 << 12
	keysPerWord     = 4
)

// The seed is secret, so analysts cannot choose job IDs that collide.
var filterSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(filterSeed, key) }

// place gives a hash its word and bits in a level. Each level mixes the hash
// differently, so that their false positives are independent.
func place(hash uint64, level []uint64) (word *uint64, bits uint64) {
	hash = (hash ^ uint64(len(level))) * 0x9e3779b97f4a7c15
	hash ^= hash >> 32
	bits = 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63)
	return &level[hash&uint64(len(level)-1)], bits
}

func (f *filter) mayHave(hash uint64) bool {
	for _, level := range slices.Backward(f.levels) {
		if word, bits := place(hash, level); *word&bits == bits {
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
		words := firstLevelWords << len(f.levels)
		f.levels, f.room = append(f.levels, make([]uint64, words)), words*keysPerWord
	}
	word, bits := place(hash, f.levels[len(f.levels)-1])
	*word |= bits
	f.room--
}
