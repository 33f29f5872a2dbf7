package simulation

import (
	"iter"
	"maps"
	"slices"
	"time"

	raftpb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
)

// A savepoint is a store's content, which is never changed, as of an entry.
type savepoint struct {
	content kv.Memory
	at      *raftpb.SnapshotMetadata
}

// stores stands in for Pebble without its log: a commit takes time, and outlives
// the process only once it has been flushed.
type stores struct {
	process   *process
	committed map[uint64]savepoint
	dropped   map[uint64]bool
}

func (s *stores) Open(id uint64) (core.Store, *raftpb.SnapshotMetadata, error) {
	opened := &store{Memory: kv.Memory{}, stores: s, id: id}
	maps.Copy(opened.Memory, s.committed[id].content)
	return opened, s.committed[id].at, nil
}

func (s *stores) Drop(id uint64) {
	s.dropped[id] = true
	delete(s.committed, id)
}

func (s *stores) DropOthers(keep []uint64) error {
	maps.DeleteFunc(s.committed, func(id uint64, _ savepoint) bool { return !slices.Contains(keep, id) })
	return nil
}

// flush returns the index of each store's durable savepoint.
func (s *stores) flush() map[uint64]uint64 {
	s.process.burnFuse()
	s.process.disk.stores = maps.Clone(s.committed)
	durable := map[uint64]uint64{}
	for id, saved := range s.committed {
		durable[id] = saved.at.GetIndex()
	}
	return durable
}

type store struct {
	kv.Memory
	stores      *stores
	id          uint64
	busy        bool
	uncommitted int
}

func (s *store) Set(key, value []byte) {
	s.Memory.Set(key, value)
	s.uncommitted += len(key) + len(value)
}

func (s *store) Commit(at *raftpb.SnapshotMetadata) {
	p, saved := s.stores.process, savepoint{maps.Clone(s.Memory), at}
	s.busy, s.uncommitted = true, 0
	p.later(p.diskDelay()+p.between(0, 20*time.Millisecond), func() {
		if s.busy = false; !s.stores.dropped[s.id] {
			s.stores.committed[s.id] = saved
		}
		if p.chance(0.2) {
			s.stores.flush()
		}
	})
}

func (s *store) Busy() bool            { return s.busy }
func (s *store) UncommittedBytes() int { return s.uncommitted }
func (s *store) Export() core.Export   { return export(maps.Clone(s.Memory)) }

type export kv.Memory

func (e export) Pairs() iter.Seq2[[]byte, []byte] { return kv.Memory(e).Range(nil, []byte{0xff, 0xff}) }
func (export) Close() error                       { return nil }
