package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// fill makes two savepoints in store 1, and returns its pairs at each from 0.
func fill(t *testing.T, fs vfs.FS) [][]string {
	db := openDB(t, fs)
	s, _ := openStore(t, db, 1)
	savepoints := [][]string{nil}
	for index := range byte(2) {
		s.Set([]byte{index}, bytes.Repeat([]byte{index}, 1000))
		s.Commit(&pb.SnapshotMetadata{Index: new(uint64(index + 1))})
		s.(*Store).committing.Wait()
		_, err := db.Flush(nil)
		must(t, err)
		savepoints = append(savepoints, everything(s))
	}
	must(t, db.Close())
	return savepoints
}

// readBack returns store 1's pairs and the index of its savepoint.
func readBack(fs vfs.FS) (pairs []string, index uint64, err error) {
	db, err := Open(fs, "state", slog.New(slog.DiscardHandler), func(error) {})
	if err != nil {
		return nil, 0, err
	}
	defer db.Close()
	s, at, err := db.Open(1)
	if err != nil {
		return nil, 0, err
	}
	contents := s.Export()
	return list(contents.Pairs()), at.GetIndex(), contents.Close()
}

// A disk that fails for a while, perhaps on every node at once, has lost nothing.
func TestFailingDiskIsNeverTakenForDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	want := fill(t, fs)
	for failing, reached := int64(1), true; reached; failing++ {
		var operations atomic.Int64
		disk := fs.CrashClone(vfs.CrashCloneCfg{})
		_, _, err := readBack(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if operations.Add(1) == failing {
				return &os.PathError{Op: "operation", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		if errors.Is(err, raftlog.ErrUntrusted) {
			t.Errorf("an error in operation %d gave %v", failing, err)
		}
		if pairs, _, err := readBack(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})); err != nil || !slices.Equal(pairs, want[len(want)-1]) {
			t.Errorf("after an error in operation %d there are %d pairs: %v", failing, len(pairs), err)
		}
		reached = operations.Load() >= failing
	}
}

// The disk fails from each operation of a session on, or for that operation alone.
func TestDiskThatFailsAtAnyWriteLosesNothingFlushed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	first := uint64(len(fill(t, fs)) - 1)
	// Large enough for several blocks of a blob file, and to outgrow its buffer.
	value := make([]byte, 20_000)
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	for _, lasting := range []bool{false, true} {
		for failing, reached := int64(1), true; reached; failing++ {
			var operations atomic.Int64
			disk := fs.CrashClone(vfs.CrashCloneCfg{})
			flushed, cause := savepointUntilFailure(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
					return nil
				}
				if count := operations.Add(1); count == failing || lasting && count > failing {
					return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
				}
				return nil
			})), first, value)
			if cause != nil && (errors.Is(cause, raftlog.ErrUntrusted) || !errors.Is(cause, syscall.ENOSPC)) {
				t.Errorf("an error in operation %d gave %v", failing, cause)
			}
			for _, unsynced := range []int{0, 100} {
				after := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: rand.New(rand.NewPCG(1, 1))})
				pairs, index, err := readBack(after)
				if err != nil || index < flushed || len(pairs) != int(index) {
					t.Errorf("after an error in operation %d, savepoint %d has %d pairs, and %d was flushed: %v",
						failing, index, len(pairs), flushed, err)
				}
				if name := emptyDataFile(t, after); name != "" {
					t.Errorf("after an error in operation %d, %s outlasted a restart", failing, name)
				}
			}
			reached = operations.Load() >= failing
		}
	}
}

func emptyDataFile(t *testing.T, fs vfs.FS) string {
	names, err := fs.List("state")
	must(t, err)
	for _, name := range names {
		info, err := fs.Stat("state/" + name)
		must(t, err)
		if info.Size() == 0 && (path.Ext(name) == ".blob" || path.Ext(name) == ".sst") {
			return name
		}
	}
	return ""
}

// savepointUntilFailure flushes a pair at a time, often enough for a compaction. It
// returns the last savepoint that was reported durable, and the first error.
func savepointUntilFailure(fs vfs.FS, flushed uint64, value []byte) (uint64, error) {
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	db, err := Open(fs, "state", slog.New(slog.DiscardHandler), fail)
	if err != nil {
		return flushed, err
	}
	defer db.Close()
	s, _, err := db.Open(1)
	for last := flushed + 3; err == nil && flushed < last; {
		s.Set([]byte{byte(flushed)}, value)
		s.Commit(&pb.SnapshotMetadata{Index: new(flushed + 1)})
		s.(*Store).committing.Wait()
		var durable map[uint64]uint64
		durable, err = db.Flush(ctx.Done())
		flushed = max(flushed, durable[1])
	}
	return flushed, cmp.Or(context.Cause(ctx), err)
}

// An older savepoint is allowed here: the Raft log then either has the rest or
// shows the gap.
func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	fs := vfs.NewCrashableMem()
	savepoints := fill(t, fs)
	names, err := fs.List("state")
	must(t, err)
	for _, name := range names {
		path := "state/" + name
		file, err := fs.Open(path)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, err)
		for offset := -1; offset < len(content); offset += 1 + len(content)/40 {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			if offset < 0 {
				_ = damaged.Remove(path) // the lock file was never synced
			} else {
				file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
				must(t, err)
			}
			pairs, index, err := readBack(damaged)
			if !errors.Is(err, raftlog.ErrUntrusted) && (err != nil || !slices.Equal(pairs, savepoints[index])) {
				t.Errorf("%s at %d: savepoint %d has %d pairs: %v", name, offset, index, len(pairs), err)
			}
		}
	}
}

func TestBlocksAreCachedOnceMemtablesHaveGrown(t *testing.T) {
	db, err := Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	// Memtables double in size at each flush, and an old one is kept for reuse.
	key, value := prefix(1, tagPair), make([]byte, 1<<20)
	for range memtables * memtableBytes / len(value) {
		if err := db.pebble.Set(key, value, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := db.Flush(nil); err != nil {
		t.Fatal(err)
	}
	if got := (&Store{recent: newOverlay(), db: db, key: key}).Get(nil); len(got) != len(value) {
		t.Fatalf("read %d bytes of %d", len(got), len(value))
	}
	if cached := db.pebble.Metrics().BlockCache.Size; cached == 0 {
		t.Error("nothing was cached")
	}
}
