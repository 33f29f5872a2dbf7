package store

import (
	"errors"
	"iter"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/core"
)

type export struct {
	id       uint64
	writes   map[string][]byte
	snapshot *pebble.Snapshot
	err      error
}

func (s *Store) Export() core.Export {
	e := &export{id: s.id, writes: s.writes(btreemap.Min[string](), btreemap.Max[string]())}
	e.snapshot = s.db.pebble.NewSnapshot()
	return e
}

func (e *export) Pairs() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		e.err = merge(e.snapshot, prefix(e.id, tagPair), prefix(e.id, tagEnd), e.writes, yield)
	}
}

func (e *export) Close() error { return classify(errors.Join(e.err, e.snapshot.Close())) }

// Import adds pairs to a store that has not been opened. With a savepoint they
// are the last, and the store is whole once it has been flushed.
func (db *DB) Import(id uint64, pairs iter.Seq2[[]byte, []byte], at *pb.SnapshotMetadata) error {
	batch := db.pebble.NewBatch()
	defer batch.Close()
	full := prefix(id, tagPair)
	for key, value := range pairs {
		full = append(full[:prefixBytes], key...)
		if err := batch.Set(full, value, nil); err != nil {
			return err
		}
	}
	if at != nil {
		return commitSavepoint(batch, id, at)
	}
	return batch.Commit(pebble.NoSync)
}
