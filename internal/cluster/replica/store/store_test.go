package store

import (
	"bytes"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
)

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDB(t rapid.TB, fs vfs.FS) *DB {
	db, err := Open(fs, "state", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	return db
}

func openStore(t rapid.TB, db *DB, id uint64) (core.Store, uint64) {
	s, at, err := db.Open(id)
	must(t, err)
	return s, at.GetIndex()
}

func list(pairs iter.Seq2[[]byte, []byte]) (listed []string) {
	for key, value := range pairs {
		listed = append(listed, fmt.Sprintf("%q=%q", key, value))
	}
	return listed
}

func everything(s kv.Store) []string { return list(s.Range(nil, []byte{0xff, 0xff, 0xff})) }

// The store must behave as a map does, and after a power cut be the map as of a
// savepoint that is no older than the last flush.
func TestStoreMatchesAMap(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		db := openDB(t, fs)
		defer func() { must(t, db.Close()) }()
		s, _ := openStore(t, db, 7)
		twin, savepoints, flushed := kv.Memory{}, []kv.Memory{{}}, uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.SampledFrom([]int{1, 300}).Draw(t, "size"))
				s.Set(key, value)
				twin.Set(key, value)
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				s.Delete(key)
				twin.Delete(key)
			},
			"commit": func(*rapid.T) {
				s.(*Store).committing.Wait()
				s.Commit(&pb.SnapshotMetadata{Index: new(uint64(len(savepoints)))})
				savepoints = append(savepoints, maps.Clone(twin))
			},
			"flush": func(t *rapid.T) {
				durable, err := db.Flush(nil)
				must(t, err)
				flushed = durable[7]
			},
			"power cut": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				must(t, db.Close())
				db = openDB(t, fs)
				var index uint64
				if s, index = openStore(t, db, 7); index < flushed {
					t.Fatalf("came back at savepoint %d, after %d was flushed", index, flushed)
				}
				twin, savepoints = maps.Clone(savepoints[index]), savepoints[:index+1]
			},
			"": func(t *rapid.T) {
				start, end := keys.Draw(t, "start"), keys.Draw(t, "end")
				if got, want := s.Get(start), twin.Get(start); !bytes.Equal(got, want) {
					t.Fatalf("Get gives %q, want %q", got, want)
				}
				if got, want := list(s.Range(start, end)), list(twin.Range(start, end)); !slices.Equal(got, want) {
					t.Fatalf("Range gives %v, want %v", got, want)
				}
			},
		})
	})
}
