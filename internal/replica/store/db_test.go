package store

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/replica/raftlog"
)

// readBack returns store 1's pairs and the index of its checkpoint.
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

// An older checkpoint is allowed here: the Raft log then either has the rest or
// shows the gap.
func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := openDB(t, fs)
	s, _ := openStore(t, db, 1)
	checkpoints := [][]string{nil}
	for index := range byte(2) {
		s.Set([]byte{index}, bytes.Repeat([]byte{index}, 1000))
		s.Commit(&pb.SnapshotMetadata{Index: new(uint64(index + 1))})
		s.(*Store).committing.Wait()
		_, err := db.Flush(nil)
		must(t, err)
		checkpoints = append(checkpoints, everything(s))
	}
	must(t, db.Close())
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
			if !errors.Is(err, raftlog.ErrUntrusted) && (err != nil || !slices.Equal(pairs, checkpoints[index])) {
				t.Errorf("%s at %d: checkpoint %d has %d pairs: %v", name, offset, index, len(pairs), err)
			}
		}
	}
}
