package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/durable/durabletest"
)

// openFile needs a real disk, so one process meets each failure here, and never restarts.
func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	open := func(disk vfs.FS) (*file, int64, error) {
		folder := raftlog.DiskFolder{FS: disk, Path: "/"}
		entries, sizeBytes, entriesErr := folder.Open(entriesName)
		mark, _, err := folder.Open("mark")
		return &file{entries: entries, mark: mark}, sizeBytes, errors.Join(entriesErr, err)
	}
	running := map[vfs.FS]func(int) error{}
	durabletest.Sweep(t, durabletest.Store{
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			if running[disk] == nil {
				f, _, err := open(disk)
				if err != nil {
					return nil, nil, err
				}
				version := uint64(1)
				running[disk] = func(item int) error {
					if version == uint64(item+2) { // the node has acted on it, and only saves it again
						return f.append(nil, version)
					}
					version++
					return f.append([][]byte{encode(&catalogpb.Entry{Version: version})}, version)
				}
			}
			return running[disk], func() {}, nil
		},
		Check: func(disk vfs.FS) error {
			f, sizeBytes, err := open(disk)
			if err != nil {
				return err
			}
			var mark [8]byte
			_, err = f.mark.ReadAt(mark[:], 0)
			count := 0
			for _, readErr := range records(f.entries, 0, sizeBytes) {
				count, err = count+1, errors.Join(err, readErr)
			}
			if marked := binary.BigEndian.Uint64(mark[:]); count != durabletest.Items || marked != durabletest.Items+1 {
				return fmt.Errorf("the copy has %d entries, and its mark is at %d", count, marked)
			}
			return err
		},
	})
}
