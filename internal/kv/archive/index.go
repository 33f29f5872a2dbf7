package archive

import (
	"encoding/binary"
	"slices"

	"ration/internal/bloom"
	"ration/internal/kv"
)

// An index gives the places of the items that have a hash.
//
// A hash belongs to one of a fixed number of buckets. New entries gather in their buckets, in
// memory, and every few additions the next bucket in turn is written under a new key. So the store
// gets one key for dozens of entries, and all of a bucket's keys are neighbours. A sweep of all the
// buckets leaves no older entry in memory, so a journal of the last sweep is enough to restart from.
//
// Most hashes that are looked up are of new keys. Each bucket has a filter that answers for
// those. It is built when the bucket or a neighbour is first used, so a restart waits for nothing but the journal.
type index struct {
	store  kv.Store
	prefix byte
	shape
	count   uint64 // of all entries
	buckets []bucket
	journal []byte // the entries since its last full page
	// found has the places of hashes that were looked up lately, since a job that reuses an
	// answer or is retried needs the same few keys several times.
	found map[uint64][]uint64
}

// shape is part of the stored format. Only tests use another than usualShape.
type shape struct{ bucketCount, addsPerWrite, entriesPerPage uint64 }

// usualShape has a sweep of 262,144 entries, which is 4 MB. A year of 11 million jobs
// gives a bucket 42 keys and 21 KB.
var usualShape = shape{bucketCount: 1 << 13, addsPerWrite: 32, entriesPerPage: 1024}

func (s shape) sweep() uint64 { return s.bucketCount * s.addsPerWrite }

const (
	// An entry is a hash and a place.
	entryBytes = 16
	// A new filter has room for filterGrowth times its bucket's entries, and for leastFilterKeys.
	filterGrowth, leastFilterKeys = 3, 128
	mostFound                     = 1 << 14
	// Filters are built together for about spanEntries, since a seek in the store costs as much as thousands of entries.
	spanEntries, mostSpanBuckets = 1 << 14, 64
)

type bucket struct {
	filter    bloom.Filter // nil until it is needed, and again once it is full
	room      int
	unwritten []byte
}

func openIndex(store kv.Store, prefix byte, shape shape, count uint64) index {
	x := index{store: store, prefix: prefix, shape: shape, buckets: make([]bucket, shape.bucketCount), found: map[uint64][]uint64{}}
	if disk, readsAhead := store.(kv.ReaderAhead); readsAhead {
		x.readAhead(disk, tagJournal, x.journalSlots(), min(count, x.sweep()))
		x.readAhead(disk, tagBucket, x.bucketCount, count)
	}
	x.count = (count - min(count, x.sweep())) / x.entriesPerPage * x.entriesPerPage
	for x.count < count {
		x.journal = store.Get(x.journalKey())
		for entry := range slices.Chunk(x.journal, entryBytes) {
			x.take(entry, func([]byte, []byte) {}) // the store has what was written then
		}
	}
	x.journal = slices.Clone(x.journal[:count%x.entriesPerPage*entryBytes])
	return x
}

// readAhead has some entries fetched, which lie evenly under so many keys. The first few thousand jobs
// after a power cut need them all, and would otherwise wait for one read of the disk after another.
func (x *index) readAhead(disk kv.ReaderAhead, tag byte, keys, entries uint64) {
	const mostReaders = 8
	readers := min(mostReaders, entries/spanEntries)
	for i := range readers {
		disk.ReadAhead(x.key(tag, keys*i/readers), x.key(tag, keys*(i+1)/readers))
	}
}

func (x *index) key(tag byte, number uint64) []byte {
	return binary.BigEndian.AppendUint16([]byte{x.prefix, tag}, uint16(number))
}

// journalSlots are enough for one sweep. The journal's pages take turns in them.
func (s shape) journalSlots() uint64 { return s.sweep()/s.entriesPerPage + 1 }

// journalKey names the page of the next entry.
func (x *index) journalKey() []byte {
	return x.key(tagJournal, x.count/x.entriesPerPage%x.journalSlots())
}

func (x *index) bucketKey(number uint64) []byte { return x.key(tagBucket, number) }

// bucketOf uses the half of a hash that does not choose its block in a filter.
func (x *index) bucketOf(hash uint64) uint64 { return (hash >> 32) * x.bucketCount >> 32 }

func (x *index) add(hash, place uint64) {
	x.journal = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(x.journal, hash), place)
	entry := x.journal[len(x.journal)-entryBytes:]
	if (x.count+1)%x.entriesPerPage == 0 {
		x.store.Set(x.journalKey(), x.journal)
		x.journal = make([]byte, 0, len(x.journal))
	}
	x.take(entry, x.store.Set)
	delete(x.found, hash)
}

// take puts an entry in its bucket, and writes the next bucket if that is due.
func (x *index) take(entry []byte, write func(key, value []byte)) {
	hash := binary.BigEndian.Uint64(entry)
	b := &x.buckets[x.bucketOf(hash)]
	b.unwritten = append(b.unwritten, entry...)
	if b.room == 0 {
		b.filter = nil
	} else {
		b.filter.Add(hash)
		b.room--
	}
	x.count++
	if x.count%x.addsPerWrite != 0 {
		return
	}
	turn := x.count/x.addsPerWrite - 1
	if due := &x.buckets[turn%x.bucketCount]; len(due.unwritten) > 0 {
		write(binary.BigEndian.AppendUint32(x.bucketKey(turn%x.bucketCount), uint32(turn/x.bucketCount)), slices.Clone(due.unwritten))
		due.unwritten = due.unwritten[:0]
	}
}

// entriesOf returns all entries of the buckets from first up to end. Each bucket's are oldest first.
func (x *index) entriesOf(first, end uint64) [][]byte {
	entries := make([][]byte, end-first)
	if hadTurn := first < x.count/x.addsPerWrite; hadTurn {
		for key, written := range x.store.Range(x.bucketKey(first), x.bucketKey(end)) {
			i := uint64(binary.BigEndian.Uint16(key[2:])) - first
			entries[i] = append(entries[i], written...)
		}
	}
	for i, b := range x.buckets[first:end] {
		entries[i] = append(entries[i], b.unwritten...)
	}
	return entries
}

// buildFiltersNear builds a bucket's filter, and those that its next neighbours lack.
func (x *index) buildFiltersNear(number uint64) {
	first, end, most := number, number+1, min(mostSpanBuckets, spanEntries*x.bucketCount/max(1, x.count))
	for end-first < most && first > 0 && x.buckets[first-1].filter == nil {
		first--
	}
	for end-first < most && end < x.bucketCount && x.buckets[end].filter == nil {
		end++
	}
	for i, entries := range x.entriesOf(first, end) {
		x.buckets[first+uint64(i)].buildFilter(entries)
	}
}

// find returns the places of a hash, oldest first.
func (x *index) find(hash uint64) (places []uint64) {
	number := x.bucketOf(hash)
	b := &x.buckets[number]
	if b.filter == nil {
		x.buildFiltersNear(number)
	}
	if !b.filter.MayHave(hash) {
		return nil
	}
	if places, known := x.found[hash]; known {
		return places
	}
	for entry := range slices.Chunk(x.entriesOf(number, number+1)[0], entryBytes) {
		if binary.BigEndian.Uint64(entry) == hash {
			places = append(places, binary.BigEndian.Uint64(entry[8:]))
		}
	}
	if len(x.found) == mostFound {
		clear(x.found)
	}
	x.found[hash] = places
	return places
}

func (b *bucket) buildFilter(entries []byte) {
	count := len(entries) / entryBytes
	size := max(leastFilterKeys, filterGrowth*count)
	b.filter, b.room = bloom.New(size), size-count
	for entry := range slices.Chunk(entries, entryBytes) {
		b.filter.Add(binary.BigEndian.Uint64(entry))
	}
}

func (x *index) savepoint() {
	if len(x.journal) > 0 {
		x.store.Set(x.journalKey(), slices.Clone(x.journal))
	}
}
