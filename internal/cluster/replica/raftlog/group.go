package raftlog

import (
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// maxCachedBytes bounds the entries that a group keeps in memory until they are
// applied. The rest are read back from their log files.
const maxCachedBytes = 32 << 20

// Group is the durable part of one group's log. It has the methods of
// raft.Storage that concern entries.
type Group struct {
	id     uint32
	wanted atomic.Uint64

	mutex              sync.Mutex
	origin             *Origin
	term, vote, commit uint64
	base, baseTerm     uint64     // the entry before the first
	positions          []position // of the entries after base
	released           uint64     // no entry up to here is cached
	cachedBytes        int
}

type position struct {
	term      uint64
	logFile   *logFile
	cached    *pb.Entry
	offset    int64
	size, sum uint32
	entryType pb.EntryType
}

// Origin is nil if the disk never had a replica of the group.
func (g *Group) Origin() *Origin {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.origin
}

// HardState returns the term, vote and commit index last written.
func (g *Group) HardState() *pb.HardState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return &pb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commit)}
}

func (g *Group) last() uint64 { return g.base + uint64(len(g.positions)) }

func (g *Group) at(index uint64) *position { return &g.positions[index-g.base-1] }

func (g *Group) FirstIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.base + 1, nil
}

func (g *Group) LastIndex() (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.last(), nil
}

func (g *Group) Term(index uint64) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case index < g.base:
		return 0, raft.ErrCompacted
	case index == g.base:
		return g.baseTerm, nil
	case index > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.at(index).term, nil
}

// Contradicts reports whether a log that has the given entry must differ from this
// one at or before commit. Terms never fall along a log, so even an entry that is
// compacted here, or that lies past commit, may show that.
func (g *Group) Contradicts(commit, index, term uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	commit = min(commit, g.last())
	termAt := func(index uint64) uint64 {
		if index <= g.base {
			return g.baseTerm
		}
		return g.at(index).term
	}
	switch {
	case commit == 0 || index == 0:
		return false
	case index < g.base:
		return term > g.baseTerm
	case index > commit:
		return term < termAt(commit)
	}
	return term != termAt(index)
}

// Entries returns those in [low, high): the first, and as many more as fit.
func (g *Group) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if low <= g.base {
		return nil, raft.ErrCompacted
	}
	if high > g.last()+1 {
		return nil, raft.ErrUnavailable
	}
	const entryOverheadBytes = 32 // at least what Raft counts beside the data
	var entries []*pb.Entry
	for index, total := low, uint64(0); index < high; index++ {
		p := g.at(index)
		if total += uint64(p.size) + entryOverheadBytes; total > maxBytes && index > low {
			break
		}
		entry, err := p.read(index)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (p *position) read(index uint64) (*pb.Entry, error) {
	if p.cached != nil {
		return p.cached, nil
	}
	entry := &pb.Entry{Term: new(p.term), Index: new(index), Type: new(p.entryType)}
	if p.size == 0 {
		return entry, nil
	}
	entry.Data = make([]byte, p.size)
	if _, err := p.logFile.file.ReadAt(entry.Data, p.offset); err != nil {
		return nil, fmt.Errorf("reading %s: %w", p.logFile.name(), err)
	}
	if checksum(entry.Data) != p.sum {
		// It is for the next Open to mend the log, or to refuse it.
		return nil, fmt.Errorf("an entry in %s fails its checksum", p.logFile.name())
	}
	return entry, nil
}

// Release stops caching the entries up to an index.
func (g *Group) Release(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index = min(index, g.last())
	g.uncache(max(g.released, g.base), index)
	g.released = index
}

// uncache covers the entries in (after, last].
func (g *Group) uncache(after, last uint64) {
	for index := after + 1; index <= last; index++ {
		if p := g.at(index); p.cached != nil {
			g.cachedBytes -= int(p.size)
			p.cached = nil
		}
	}
}

// Want asks Trim to keep the entries from an index on, for a follower that is
// catching up. Zero asks for none.
func (g *Group) Want(index uint64) { g.wanted.Store(index) }

// Follow joins a log that was just opened to its store's last savepoint.
func (g *Group) Follow(index, term uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case index < g.base:
		return fmt.Errorf("%w: group %d has its state up to entry %d, but its log starts after %d", ErrStateLost, g.id, index, g.base)
	case index > g.last() || index > g.base && g.at(index).term != term:
		return fmt.Errorf("%w: the log of group %d lacks entry %d, which its state includes", ErrUntrusted, g.id, index)
	case index == g.base:
		g.baseTerm = term
	case g.baseTerm == 0: // its record was in a deleted log file
		g.compact(g.base + 1)
	}
	g.commit = max(g.commit, index)
	return nil
}

// compact forgets the entries up to an index.
func (g *Group) compact(index uint64) {
	g.uncache(g.base, index)
	g.baseTerm = g.at(index).term
	g.positions = append([]position(nil), g.positions[index-g.base:]...)
	g.base = index
}

// absorb takes in a record, whose entries' data starts the slice data and lies
// at offset in s. It caches the entries if they are given, and returns the
// length of their data.
func (g *Group) absorb(record *Record, entries []*pb.Entry, s *logFile, offset int64, data []byte) (size int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.term, g.vote, g.commit = record.Term, record.Vote, record.Commit
	fresh := record.Origin != nil && (record.Origin.Replica != g.origin.GetReplica() || record.Origin.Store != g.origin.GetStore())
	if record.Origin != nil {
		g.origin = record.Origin
	}
	// While the log is being opened, a cut may fall in a deleted log file.
	if fresh || record.After < g.base || record.After > g.last() {
		g.base, g.baseTerm, g.positions, g.cachedBytes = record.After, 0, nil, 0
		if record.After == g.origin.GetIndex() {
			g.baseTerm = g.origin.GetTerm()
		}
	}
	g.uncache(record.After, g.last())
	g.positions = g.positions[:record.After-g.base]
	g.released = min(g.released, record.After)
	for i, head := range record.Entries {
		p := position{
			term: head.Term, entryType: pb.EntryType(head.Type), size: head.Size,
			logFile: s, offset: offset + int64(size), sum: checksum(data[size:][:head.Size]),
		}
		if entries != nil && g.cachedBytes < maxCachedBytes {
			p.cached = entries[i]
			g.cachedBytes += int(p.size)
		}
		g.positions = append(g.positions, p)
		size += int(p.size)
	}
	s.entries += len(record.Entries)
	return size
}

// record restates the group without its entries. It needs the mutex.
func (g *Group) record() *Record {
	return &Record{Group: g.id, Origin: g.origin, Term: g.term, Vote: g.vote, Commit: g.commit, After: g.last()}
}
