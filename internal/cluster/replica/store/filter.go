package store

import "hash/maphash"

// A filter is a Bloom filter that grows: a chain of levels, each twice the size of
// the one before. A key sets one bit in each word of a block, so a level costs one
// cache miss, and gives about 0.1% false positives when full.
type filter struct {
	levels [][]block
	room   int // keys that the last level can still take
}

type block [8]uint64

const (
	firstLevelBlocks = 1 << 9
	keysPerBlock     = 32
)

// The seed is secret, so analysts cannot choose job IDs that collide.
var filterSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(filterSeed, key) }

// place gives a hash its block in a level, and six bits for each word that say
// which bit is its own. Levels mix differently, so they err on different keys.
func place(hash uint64, level []block) (words *block, choices uint64) {
	return &level[hash&uint64(len(level)-1)], (hash ^ uint64(len(level))) * 0x9e3779b97f4a7c15 >> 16
}

func (f *filter) mayHave(hash uint64) bool {
	for _, level := range f.levels {
		words, choices := place(hash, level)
		all := uint64(1)
		for _, word := range words {
			all &= word >> (choices & 63)
			choices >>= 6
		}
		if all != 0 {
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
		blocks := firstLevelBlocks << len(f.levels)
		f.levels, f.room = append(f.levels, make([]block, blocks)), blocks*keysPerBlock
	}
	words, choices := place(hash, f.levels[len(f.levels)-1])
	for i := range words {
		words[i] |= 1 << (choices & 63)
		choices >>= 6
	}
	f.room--
}
