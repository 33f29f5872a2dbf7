package raftlog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/durable/durabletest"
)

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	open := func(disk vfs.FS) (*Log, error) {
		folder, err := MakeFolder(disk, "/data/log")
		if err != nil {
			return nil, err
		}
		mark, _, err := DiskFolder{disk, "/"}.Open("mark")
		if err != nil {
			return nil, err
		}
		l, err := Open(Config{Folder: folder, MarkFile: mark, Memory: MapMemory{}, LogFileBytes: 512, KeptLogFiles: 2, Random: rand.Uint64, Wake: func() {}})
		if err == nil && l.Group(0).Origin() != nil {
			err = l.Group(0).Follow(0, 0)
		}
		return l, err
	}
	durabletest.Sweep(t, durabletest.Store{
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			l, err := open(disk)
			return func(item int) error {
				index := uint64(item + 1)
				entry := &pb.Entry{Index: &index, Term: new(uint64(1)), Data: fmt.Appendf(nil, "%200d", item)}
				write := Write{Group: l.Group(0), HardState: &pb.HardState{Term: entry.Term}, Entries: []*pb.Entry{entry}, Done: func() {}}
				if write.Group.Origin() == nil {
					write.Origin = &Origin{Replica: 1, Store: 1}
				} else if last, _ := write.Group.LastIndex(); last == index {
					return nil // a replica counts whatever it finds in its log
				}
				l.Append(write)
				_, err := l.Sync()
				return err
			}, func() { _ = l.Close() }, err
		},
		Check: func(disk vfs.FS) error {
			l, err := open(disk)
			if err != nil {
				return err
			}
			if last, _ := l.Group(0).LastIndex(); last != durabletest.Items {
				return fmt.Errorf("the log ends at %d", last)
			}
			_, err = l.Group(0).Entries(1, durabletest.Items+1, math.MaxUint64)
			return err
		},
	})
}
