package store

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
)

// An overlay holds writes that Pebble may not have. A nil value is a deletion.
// It is sorted, since a short Range must not cost a pass over all of them.
type overlay = btreemap.BTreeMap[string, []byte]

func newOverlay() *overlay {
	const degree = 16
	return btreemap.New[string, []byte](degree, strings.Compare)
}

// Store is one machine's state: its recent writes, over those being committed,
// over Pebble. A key that is written many times between two savepoints reaches
// Pebble once, and a stall in Pebble does not stall the machine.
type Store struct {
	db  *DB
	id  uint64
	key []byte // the store's prefix, with room to build a key after it

	recent      *overlay
	recentBytes int
	frozen      atomic.Pointer[overlay] // not nil during a commit, and never changed
	committing  sync.WaitGroup

	// Most keys that are looked up are new job IDs. Filters keep those from the
	// overlays and from Pebble, where a miss costs more the more has been stored.
	written filter     // keys set since the store was opened
	kinds   [256]*kind // nil until a key of that kind is missed
}

func (s *Store) Get(key []byte) []byte {
	if hash := hashKey(key); s.kinds[kindOf(key)].lacks(hash) && !s.written.mayHave(hash) {
		return nil
	}
	if _, value, ok := s.recent.Get(string(key)); ok {
		return value
	}
	if frozen := s.frozen.Load(); frozen != nil {
		if _, value, ok := frozen.Get(string(key)); ok {
			return value
		}
	}
	// Pebble's own Get would skip the filters of the last level.
	iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{UseL6Filters: true})
	check(err)
	var value []byte
	if s.key = append(s.key[:prefixBytes], key...); iterator.SeekPrefixGE(s.key) {
		value, err = iterator.ValueAndErr()
		value = bytes.Clone(value)
	}
	check(errors.Join(err, iterator.Close()))
	if value == nil {
		s.noteMiss(kindOf(key))
	}
	return value
}

func check(err error) {
	if err != nil {
		panic(core.Failure{Err: classify(err)})
	}
}

func (s *Store) Set(key, value []byte) {
	s.recent.ReplaceOrInsert(string(key), value)
	s.recentBytes += len(key) + len(value)
	s.written.add(hashKey(key))
}

func (s *Store) Delete(key []byte) { s.Set(key, nil) }

func (s *Store) Range(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if bytes.Compare(start, end) < 0 {
			writes := s.writes(btreemap.GE(string(start)), btreemap.LT(string(end)))
			own := s.key[:prefixBytes]
			check(merge(s.db.pebble, slices.Concat(own, start), slices.Concat(own, end), writes, yield))
		}
	}
}

// ReadAhead leaves any fault to the read that needs the keys.
func (s *Store) ReadAhead(start, end []byte) {
	own := s.key[:prefixBytes]
	lower, upper := slices.Concat(own, start), slices.Concat(own, end)
	s.db.tasks.Go(func() {
		_ = merge(s.db.pebble, lower, upper, nil, func(_, _ []byte) bool { return !s.db.closing.Load() })
	})
}

// writes copies the overlays' keys between two bounds. It must come before Pebble is read, so
// that a commit that ends in between is seen twice and not never.
func (s *Store) writes(lower btreemap.LowerBound[string], upper btreemap.UpperBound[string]) map[string][]byte {
	layers := []*overlay{s.recent}
	if frozen := s.frozen.Load(); frozen != nil {
		layers = []*overlay{frozen, s.recent}
	}
	writes := map[string][]byte{}
	for _, layer := range layers {
		maps.Insert(writes, layer.Ascend(lower, upper))
	}
	return writes
}

// merge yields Pebble's pairs between two bounds, as changed by the writes.
func merge(reader pebble.Reader, lower, upper []byte, writes map[string][]byte, yield func(key, value []byte) bool) (err error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	keys := slices.Sorted(maps.Keys(writes))
	for stored := iterator.First(); (stored || len(keys) > 0) && iterator.Error() == nil; {
		if len(keys) > 0 && (!stored || keys[0] <= string(iterator.Key()[prefixBytes:])) {
			if stored && keys[0] == string(iterator.Key()[prefixBytes:]) {
				stored = iterator.Next()
			}
			if value := writes[keys[0]]; value != nil && !yield([]byte(keys[0]), value) {
				return nil
			}
			keys = keys[1:]
			continue
		}
		value, err := iterator.ValueAndErr()
		if err != nil || !yield(iterator.Key()[prefixBytes:], value) {
			return err
		}
		stored = iterator.Next()
	}
	return nil
}

func (s *Store) Busy() bool { return s.frozen.Load() != nil }

func (s *Store) UncommittedBytes() int { return s.recentBytes }

// Commit writes one batch in the background. Pebble flushes batches whole and in
// order, so after a crash the store is at some savepoint.
func (s *Store) Commit(at *pb.SnapshotMetadata) {
	writes, size := s.recent, s.recentBytes
	s.frozen.Store(writes)
	s.recent, s.recentBytes = newOverlay(), 0
	s.committing.Add(1)
	s.db.tasks.Go(func() {
		defer s.committing.Done()
		// After an error the store stays busy, since Pebble lacks the frozen writes.
		if err := s.commit(writes, size, at); err != nil {
			s.db.fail(err)
			return
		}
		s.frozen.Store(nil)
		s.db.mutex.Lock()
		defer s.db.mutex.Unlock()
		s.db.committed[s.id] = at.GetIndex()
		select {
		case s.db.commits <- struct{}{}:
		default:
		}
	})
}

func (s *Store) commit(writes *overlay, size int, at *pb.SnapshotMetadata) error {
	const batchBytesPerKey = prefixBytes + 8
	batch := s.db.pebble.NewBatchWithSize(size + batchBytesPerKey*writes.Len() + 1024)
	defer batch.Close()
	full := prefix(s.id, tagPair)
	// Pebble's memtable takes keys in order several times faster.
	for key, value := range writes.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		full = append(full[:prefixBytes], key...)
		var err error
		if value != nil {
			err = batch.Set(full, value, nil)
		} else {
			err = batch.Delete(full, nil)
		}
		if err != nil {
			return err
		}
	}
	return commitSavepoint(batch, s.id, at)
}

func commitSavepoint(batch *pebble.Batch, id uint64, at *pb.SnapshotMetadata) error {
	encoded, err := proto.Marshal(at)
	if err != nil {
		return err
	}
	if err := batch.Set(prefix(id, tagSavepoint), encoded, nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
