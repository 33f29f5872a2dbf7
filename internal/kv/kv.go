// Package kv is the storage that a replicated state machine sees. It has no
// errors: a replica whose disk fails stops, because carrying on with a guess
// would let its state differ from its peers'.
package kv

import (
	"iter"
	"maps"
	"slices"
)

// Store is one replica's ordered key space. A write is readable at once.
// Writes become durable together, as of a savepoint between two log entries.
// A Store is used by one goroutine at a time.
type Store interface {
	// Get returns nil for a missing key. Callers must not change the value.
	Get(key []byte) []byte
	// Set copies key and keeps value, which must not be empty or changed later.
	Set(key, value []byte)
	Delete(key []byte)
	// Range yields the keys in [start, end) in order. Keys and values are valid
	// until the next one is yielded, and the loop must not write to the Store.
	Range(start, end []byte) iter.Seq2[[]byte, []byte]
}

// A ReaderAhead is a Store that can fetch the keys in [start, end) from its disk in the background. Only speed depends on that.
type ReaderAhead interface {
	ReadAhead(start, end []byte)
}

// Memory is a Store for tests and simulations.
type Memory map[string][]byte

func (m Memory) Get(key []byte) []byte { return m[string(key)] }
func (m Memory) Set(key, value []byte) { m[string(key)] = value }
func (m Memory) Delete(key []byte)     { delete(m, string(key)) }

func (m Memory) Range(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if key >= string(start) && key < string(end) && !yield([]byte(key), m[key]) {
				return
			}
		}
	}
}
