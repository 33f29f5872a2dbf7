package shipping

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"ration/internal/kv"
)

// Keys and Raft entries that start with ownPrefix are shipping's, and no machine sees them. The replica has the key {0, 't'}.
const ownPrefix = 0

var progressKey = []byte{ownPrefix, 'p'}

// After ownPrefix, these begin the keys of an entry that is not known to be shipped. Its index follows.
const hashTag, entryTag = 'h', 'e'

func keyOf(tag byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ownPrefix, tag}, index)
}

// IsNote reports whether a Raft entry is a Note, and so not the machine's.
func IsNote(data []byte) bool { return len(data) > 0 && data[0] == ownPrefix }

func loadProgress(store kv.Store) *Progress {
	return decode(store.Get(progressKey), new(Progress))
}

// decode reads what this package wrote to a replica's log or store, where a checksum covers it.
func decode[M proto.Message](data []byte, message M) M {
	if err := proto.Unmarshal(data, message); err != nil {
		panic(err)
	}
	return message
}

// EpochOf returns the epoch that a replica's store belongs to.
func EpochOf(store kv.Store) Epoch { return Epoch(loadProgress(store).Epoch) }

// NotedExtent returns how much of its machine's Extent a replica's store knows the vault to have had.
func NotedExtent(store kv.Store) uint64 { return loadProgress(store).Noted.GetExtent() }

// A link is an entry and its position.
type link struct {
	entry *Entry
	at    *Position
}

// linkBytes is about what an entry takes in memory apart from its data.
const linkBytes = 200

func (l link) size() int { return linkBytes + len(l.entry.Data) }

// A run is the entries that follow a position.
type run struct {
	start *Position
	links []link
	bytes int
}

func (r *run) add(links ...link) {
	r.links = append(r.links, links...)
	for _, l := range links {
		r.bytes += l.size()
	}
}

// countThrough counts the entries up to an index.
func (r *run) countThrough(index uint64) int {
	return sort.Search(len(r.links), func(i int) bool { return r.links[i].at.Index > index })
}

// positionAfter returns where the first count entries end.
func (r *run) positionAfter(count int) *Position {
	if count == 0 {
		return r.start
	}
	return r.links[count-1].at
}

func (r *run) end() *Position { return r.positionAfter(len(r.links)) }

func (r *run) dropThrough(index uint64) {
	count := r.countThrough(index)
	for _, l := range r.links[:count] {
		r.bytes -= l.size()
	}
	r.start = r.positionAfter(count)
	clear(r.links[:count])
	r.links = r.links[count:]
}

func entriesOf(links []link) []*Entry {
	entries := make([]*Entry, len(links))
	for i, l := range links {
		entries[i] = l.entry
	}
	return entries
}

// history is what every replica remembers, so that it can take shipping over if it comes to lead.
// The vault's head is the last noted one, or a later entry. So a replica keeps each later entry, and
// its hash, to see whether its log contains the head. The newest are in memory, and the rest in the store.
type history struct {
	*Progress
	store    kv.Store
	maxBytes int
	recent   run // it ends at Applied
	// The store has the entries after the noted head up to stored, and none before forgotten.
	stored, forgotten uint64
}

func openHistory(store kv.Store, maxBytes int) *history {
	progress := loadProgress(store)
	return &history{Progress: progress, store: store, maxBytes: maxBytes, recent: run{start: progress.Applied}, stored: progress.Applied.GetIndex()}
}

func (h *history) add(entry *Entry) {
	h.Applied = h.Applied.then(entry)
	for h.recent.add(link{entry, h.Applied}); h.recent.bytes > h.maxBytes; {
		h.storeRecent()
		h.recent.dropThrough(h.recent.links[0].at.Index)
	}
}

func (h *history) storeRecent() {
	for _, l := range h.recent.links[h.recent.countThrough(h.stored):] {
		h.store.Set(keyOf(hashTag, l.at.Index), l.at.Hash)
		h.store.Set(keyOf(entryTag, l.at.Index), encode(l.entry))
		h.stored = l.at.Index
	}
}

// note remembers a fence, or forgets the entries that a record is known to cover.
func (h *history) note(note *Note) {
	if h.Fence = note.Fence; h.Fence != "" {
		return
	}
	if h.stored > h.Noted.GetHead().GetIndex() {
		h.forgetThrough(note.Head.Index)
	}
	h.Noted = note
	h.recent.dropThrough(note.Head.Index)
}

// forgetThrough begins at 0 in each process, since release 0.6.0 never deletes the entries that it is sent with a store.
func (h *history) forgetThrough(index uint64) {
	var keys [][]byte
	for _, tag := range []byte{hashTag, entryTag} {
		for key := range h.store.Range(keyOf(tag, min(h.forgotten, index)), keyOf(tag, index+1)) {
			keys = append(keys, slices.Clone(key))
		}
	}
	for _, key := range keys {
		h.store.Delete(key)
	}
	h.forgotten = min(index, h.stored)
}

// inMemoryAfter returns the entries that follow a position, if they are all in memory.
func (h *history) inMemoryAfter(position *Position) (_ []link, known bool) {
	count := h.recent.countThrough(position.GetIndex())
	return h.recent.links[count:], position.is(h.recent.positionAfter(count))
}

// after returns the first of the entries that follow a position, of which it reads about mostBytes.
// It returns none if it lacks them, as in a store that release 0.6.0 wrote.
func (h *history) after(position *Position, mostBytes int) []link {
	if links, known := h.inMemoryAfter(position); known {
		return links
	}
	read := run{start: position}
	for _, value := range h.store.Range(keyOf(entryTag, position.Index+1), keyOf(entryTag+1, 0)) {
		entry := decode(value, new(Entry))
		if read.add(link{entry, read.end().then(entry)}); read.bytes >= mostBytes {
			break
		}
	}
	if !h.contains(read.end()) {
		return nil
	}
	return read.links
}

func (h *history) contains(head *Position) bool {
	_, recent := h.inMemoryAfter(head)
	return recent || head.is(h.Noted.GetHead()) || bytes.Equal(h.store.Get(keyOf(hashTag, head.Index)), head.Hash)
}

func (h *history) savepoint() {
	if h.Applied != nil {
		h.storeRecent()
		h.store.Set(progressKey, encode(h.Progress))
	}
}
