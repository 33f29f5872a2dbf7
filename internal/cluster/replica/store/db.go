// Package store keeps the states of all of a node's machines in one Pebble
// database. Pebble's own log is off: the Raft log already has every change, and is
// trimmed only up to what a Flush has made durable.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/database"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
)

// A key is a store's ID (8 bytes, big-endian), a tag, and for tagPair the
// machine's key.
const (
	tagSavepoint = 1 // a raftpb.SnapshotMetadata
	tagPair      = 2
	tagEnd       = 3
	prefixBytes  = 9
)

// Pebble takes its memtables out of the cache's size, so that must cover them all.
// Otherwise nothing is cached, and each look-up reads whole filter blocks, which
// grow with the history. Neither takes memory until it is used.
const (
	memtables       = 4
	memtableBytes   = 32 << 20
	blockCacheBytes = 128 << 20
)

func prefix(id uint64, tag byte) []byte { return append(binary.BigEndian.AppendUint64(nil, id), tag) }

// DB is safe for concurrent use.
type DB struct {
	pebble  *database.DB
	options *pebble.Options
	path    string
	fail    func(error)
	tasks   sync.WaitGroup
	closing atomic.Bool
	commits chan struct{}

	mutex     sync.Mutex
	open      map[uint64]*Store
	committed map[uint64]uint64 // the index of each store's last savepoint
}

// Open opens or creates the database. fail is told of errors in the background,
// after which the DB should be closed.
func Open(fs vfs.FS, path string, logger *slog.Logger, fail func(error)) (*DB, error) {
	db := &DB{fail: func(err error) { fail(classify(err)) }, commits: make(chan struct{}, 1), open: map[uint64]*Store{}, committed: map[uint64]uint64{}}
	options := &pebble.Options{
		CacheSize:                   memtables*memtableBytes + blockCacheBytes,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: memtables,
		// Jobs' keys are random, so each compaction rewrites the whole next level. Letting a dozen
		// flushes gather cuts that work, and a read of an old record then asks as many filters.
		L0CompactionThreshold:      24,
		L0StopWritesThreshold:      64,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Earlier releases kept large values in blob files. Those are still read, but no more are
	// made. Pebble panics at a bad bit in one that it rewrites, and a ratio of 1 forbids that.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{TargetGarbageRatio: 1}
	}
	var err error
	db.pebble, err = database.Open(newPacedFS(fs, &db.closing), path, options, logger, db.fail)
	if err != nil {
		return nil, classify(err)
	}
	db.options, db.path = options, path
	return db, nil
}

func classify(err error) error {
	err = database.Classify(err)
	if errors.Is(err, database.ErrDamaged) {
		return fmt.Errorf("%w: %w", raftlog.ErrStateLost, err)
	}
	return err
}

// Open returns a store and its last savepoint, or nil if it has none.
func (db *DB) Open(id uint64) (core.Store, *pb.SnapshotMetadata, error) {
	var at *pb.SnapshotMetadata
	switch value, closer, err := db.pebble.Get(prefix(id, tagSavepoint)); {
	case err == nil:
		at = new(pb.SnapshotMetadata)
		if err := errors.Join(proto.Unmarshal(value, at), closer.Close()); err != nil {
			return nil, nil, err
		}
	case !errors.Is(err, pebble.ErrNotFound):
		return nil, nil, classify(err)
	}
	s := &Store{db: db, id: id, key: prefix(id, tagPair), recent: newOverlay()}
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.open[id], db.committed[id] = s, at.GetIndex()
	return s, at, nil
}

// Drop deletes a store in the background.
func (db *DB) Drop(id uint64) {
	db.mutex.Lock()
	s := db.open[id]
	delete(db.open, id)
	db.mutex.Unlock()
	db.tasks.Go(func() {
		if s != nil {
			s.committing.Wait()
		}
		db.mutex.Lock()
		delete(db.committed, id)
		db.mutex.Unlock()
		if err := db.delete(id); err != nil {
			db.fail(err)
		}
	})
}

func (db *DB) delete(id uint64) error {
	return db.pebble.DeleteRange(prefix(id, 0), prefix(id, tagEnd), pebble.NoSync)
}

// DropOthers deletes what a crash left of replaced and half-received stores.
func (db *DB) DropOthers(keep []uint64) error {
	iterator, err := db.pebble.NewIter(nil)
	if err != nil {
		return classify(err)
	}
	for found := iterator.First(); found && err == nil; {
		id := binary.BigEndian.Uint64(iterator.Key())
		if !slices.Contains(keep, id) {
			err = db.delete(id)
		}
		found = iterator.SeekGE(prefix(id, tagEnd))
	}
	return classify(errors.Join(err, iterator.Close()))
}

// Commits has a value whenever some store has finished a commit since the last was taken.
func (db *DB) Commits() <-chan struct{} { return db.commits }

// Flush makes the finished commits durable, and returns the index of each store's.
func (db *DB) Flush(cancel <-chan struct{}) (map[uint64]uint64, error) {
	db.mutex.Lock()
	durable := maps.Clone(db.committed)
	db.mutex.Unlock()
	if err := db.pebble.Flush(cancel); err != nil {
		return nil, classify(err)
	}
	return durable, nil
}

// Quiesce waits for the commits under way, before a last Flush.
func (db *DB) Quiesce() {
	db.closing.Store(true)
	db.tasks.Wait()
}

// Close drops what has not been flushed. Every Export must have been closed.
func (db *DB) Close() error {
	db.Quiesce()
	return db.pebble.Close()
}
