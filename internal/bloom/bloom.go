// Package bloom has a Bloom filter over keys that are hashed already.
package bloom

import "math/bits"

// A Filter has a fixed size. A key sets one bit in each word of one block, so it costs one
// cache miss. When full, it takes two bytes a key and gives about 0.1% false positives.
type Filter []block

type block [8]uint64

const keysPerBlock = 32

// New returns an empty filter for this many keys, which must be at least one.
func New(keys int) Filter { return make(Filter, (keys+keysPerBlock-1)/keysPerBlock) }

// place gives a hash its block, and six bits for each word that say which bit is its own. The
// block follows from the hash's low half. Filters of different sizes err on different keys.
func (f Filter) place(hash uint64) (words *block, choices uint64) {
	at, _ := bits.Mul64(hash<<32, uint64(len(f)))
	return &f[at], (hash ^ uint64(len(f))) * 0x9e3779b97f4a7c15 >> 16
}

// Add puts a key in the filter.
func (f Filter) Add(hash uint64) {
	words, choices := f.place(hash)
	for i := range words {
		words[i] |= 1 << (choices & 63)
		choices >>= 6
	}
}

// MayHave is true for every key that was added.
func (f Filter) MayHave(hash uint64) bool {
	words, choices := f.place(hash)
	all := uint64(1)
	for _, word := range words {
		all &= word >> (choices & 63)
		choices >>= 6
	}
	return all != 0
}
