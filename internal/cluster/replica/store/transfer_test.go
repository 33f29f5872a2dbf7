package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestExportIsOneMomentAndOthersCanBeDropped(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	defer db.Close()
	source, _ := openStore(t, db, 1<<64-1)
	source.Set([]byte("kept"), []byte("1"))
	source.Set([]byte("deleted"), []byte("2"))
	source.Commit(&pb.SnapshotMetadata{})
	source.Delete([]byte("deleted"))
	source.Set([]byte("recent"), []byte("3"))
	want, contents := everything(source), source.Export()

	source.Set([]byte("later"), []byte("4"))
	source.(*Store).committing.Wait()
	source.Commit(&pb.SnapshotMetadata{})
	source.(*Store).committing.Wait()
	must(t, db.Import(2, contents.Pairs(), &pb.SnapshotMetadata{Index: new(uint64(9))}))
	must(t, contents.Close())
	must(t, db.DropOthers([]uint64{2}))

	if copied, index := openStore(t, db, 2); index != 9 || !slices.Equal(everything(copied), want) {
		t.Errorf("the copy is %v at %d, want %v at 9", everything(copied), index, want)
	}
	if dropped, _ := openStore(t, db, 1<<64-1); everything(dropped) != nil {
		t.Errorf("a dropped store has %v", everything(dropped))
	}
}
