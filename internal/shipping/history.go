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

func hashKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ownPrefix, 'h'}, index)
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
// The vault's head is the last noted one, or a later entry. So a replica keeps the hash of each later
// entry, to see whether its log contains the head. It keeps their data only in memory, and only
// up to a limit: a leader that lacks some ships a snapshot.
type history struct {
	*Progress
	store    kv.Store
	maxBytes int
	recent   run    // it ends at Applied
	stored   uint64 // the store has the hashes after the noted head, up to this index
}

func openHistory(store kv.Store, maxBytes int) *history {
	progress := loadProgress(store)
	return &history{progress, store, maxBytes, run{start: progress.Applied}, progress.Applied.GetIndex()}
}

func (h *history) add(entry *Entry) link {
	h.Applied = h.Applied.then(entry)
	added := link{entry, h.Applied}
	for h.recent.add(added); h.recent.bytes > h.maxBytes; {
		h.storeHashes()
		h.recent.dropThrough(h.recent.links[0].at.Index)
	}
	return added
}

func (h *history) storeHashes() {
	for _, l := range h.recent.links[h.recent.countThrough(h.stored):] {
		h.store.Set(hashKey(l.at.Index), l.at.Hash)
		h.stored = l.at.Index
	}
}

// note remembers a fence, or forgets the entries that a record is known to cover.
func (h *history) note(note *Note) {
	if h.Fence = note.Fence; h.Fence != "" {
		return
	}
	if from := h.Noted.GetHead().GetIndex(); h.stored > from {
		var keys [][]byte
		for key := range h.store.Range(hashKey(from), hashKey(note.Head.Index+1)) {
			keys = append(keys, slices.Clone(key))
		}
		for _, key := range keys {
			h.store.Delete(key)
		}
	}
	h.Noted = note
	h.recent.dropThrough(note.Head.Index)
}

// after returns the entries that follow a position, if they are all in memory.
func (h *history) after(position *Position) (_ []link, known bool) {
	count := h.recent.countThrough(position.GetIndex())
	return h.recent.links[count:], position.is(h.recent.positionAfter(count))
}

func (h *history) contains(head *Position) bool {
	_, recent := h.after(head)
	return recent || head.is(h.Noted.GetHead()) || bytes.Equal(h.store.Get(hashKey(head.Index)), head.Hash)
}

func (h *history) savepoint() {
	if h.Applied != nil {
		h.storeHashes()
		h.store.Set(progressKey, encode(h.Progress))
	}
}
