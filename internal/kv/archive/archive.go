// Package archive keeps values that never change, under keys that come in no order.
//
// The simple version sets each key in the store. But the store keeps its keys sorted, so it
// rewrites such keys again and again as more arrive. An archive appends keys and values to
// pages, which are numbered in order and so are left alone. An index finds them by their hashes.
//
// Nothing about its layout is replicated. Two replicas may differ in their pages and hashes,
// and still give the same values for every key.
package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/minio/minlz"

	"ration/internal/kv"
)

// After the archive's prefix, a key has one of these. Numbers are big-endian.
const (
	tagHeader  = 'h' // → the salt, the number of closed pages, and the number of values
	tagPage    = 'p' // page → a MinLZ block of items: a key and a value, each after its length as a varint
	tagBucket  = 'b' // bucket, sweep → entries of the index
	tagJournal = 'j' // slot → entries of the index, in the order added
)

const (
	// pageBytes is where a page ends, unless it has only one item. Reading a value reads its page.
	pageBytes = 16 << 10
	// A place is a page's number and, in offsetBits, where an item starts in it.
	offsetBits = 16
	saltBytes  = 16
)

// Archive is used by one goroutine at a time. What is added is durable with the store's
// first savepoint after a call of Savepoint.
type Archive struct {
	store  kv.Store
	prefix byte
	// salt is secret, so that nobody can choose keys that crowd one bucket of the index.
	salt   [saltBytes]byte
	pages  uint64 // that are closed
	page   []byte // the next
	packed []byte // the last, whose memory is used again
	index  index
	// lastRead is a closed page. A new leader sends other shards IDs that they have, in the order that they were added.
	lastRead       []byte
	lastReadNumber uint64
}

// Open returns the archive whose keys in store start with prefix. If it is new, random fills its salt.
func Open(store kv.Store, prefix byte, random func([]byte)) *Archive {
	return open(store, prefix, random, usualShape)
}

func open(store kv.Store, prefix byte, random func([]byte), shape shape) *Archive {
	a := &Archive{store: store, prefix: prefix}
	var count uint64
	if header := store.Get([]byte{prefix, tagHeader}); header != nil {
		a.salt = [saltBytes]byte(header)
		a.pages, count = binary.BigEndian.Uint64(header[saltBytes:]), binary.BigEndian.Uint64(header[saltBytes+8:])
	} else {
		random(a.salt[:])
	}
	a.index = openIndex(store, prefix, shape, count)
	return a
}

func (a *Archive) hash(key []byte) uint64 {
	var buffer [192]byte
	sum := sha256.Sum256(append(append(buffer[:0], a.salt[:]...), key...))
	return binary.BigEndian.Uint64(sum[:])
}

// Add gives a key one more value. It keeps neither slice. Together they must be under 8 MiB.
func (a *Archive) Add(key, value []byte) {
	if len(a.page)+len(key)+len(value) > pageBytes {
		a.closePage()
	}
	a.index.add(a.hash(key), a.pages<<offsetBits|uint64(len(a.page)))
	a.page = append(binary.AppendUvarint(a.page, uint64(len(key))), key...)
	a.page = append(binary.AppendUvarint(a.page, uint64(len(value))), value...)
}

// Get returns the first value of a key, or nil.
func (a *Archive) Get(key []byte) []byte {
	value, _ := a.Find(key)
	return value
}

// Find is Get, and also returns the page that has the value.
func (a *Archive) Find(key []byte) (value []byte, page uint64) {
	for _, place := range a.index.find(a.hash(key)) {
		if value := a.valueAt(place, key); value != nil {
			return value, place >> offsetBits
		}
	}
	return nil, 0
}

// All yields the values of a key in the order that they were added.
func (a *Archive) All(key []byte) iter.Seq[[]byte] { return a.Since(key, 0) }

// End returns a place that is after every value so far, and not after any that is added later.
func (a *Archive) End() uint64 { return a.pages<<offsetBits | uint64(min(len(a.page), pageBytes)) }

// Since is All for the values that were added after End returned a place.
func (a *Archive) Since(key []byte, end uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		places := a.index.find(a.hash(key))
		earlier, _ := slices.BinarySearch(places, end)
		for _, place := range places[earlier:] {
			if value := a.valueAt(place, key); value != nil && !yield(value) {
				return
			}
		}
	}
}

// valueAt returns nil if the item there is of another key with the same hash.
func (a *Archive) valueAt(place uint64, key []byte) []byte {
	found, rest := cut(a.readPage(place >> offsetBits)[uint16(place):])
	if !bytes.Equal(found, key) {
		return nil
	}
	value, _ := cut(rest)
	return slices.Clone(value) // the open page's memory is used again
}

func cut(data []byte) (first, rest []byte) {
	size, start := binary.Uvarint(data)
	return data[start:][:size], data[start:][size:]
}

func (a *Archive) pageKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{a.prefix, tagPage}, number)
}

// closePage compresses the page itself, so that the store has fewer bytes to copy and rewrite.
func (a *Archive) closePage() {
	if len(a.page) == 0 {
		return
	}
	var err error
	a.packed, err = minlz.Encode(a.packed[:0], a.page, minlz.LevelFastest)
	if err != nil {
		panic("archive: " + err.Error())
	}
	a.store.Set(a.pageKey(a.pages), slices.Clone(a.packed))
	a.pages, a.page = a.pages+1, a.page[:0]
}

// Savepoint writes to the store all that is only in memory.
func (a *Archive) Savepoint() {
	if len(a.page) == 0 {
		return // nothing was added since the last
	}
	a.closePage()
	a.index.savepoint()
	header := binary.BigEndian.AppendUint64(slices.Clone(a.salt[:]), a.pages)
	a.store.Set([]byte{a.prefix, tagHeader}, binary.BigEndian.AppendUint64(header, a.index.count))
}
