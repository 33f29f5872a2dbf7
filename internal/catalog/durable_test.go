package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/durable/durabletest"
)

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	open := func(disk vfs.FS) (_ *file, version uint64, _ error) {
		blank := func(path string, from int64) error { // the disk cannot cut a file, and zeros end the records too
			entries, sizeBytes, err := raftlog.DiskFolder{FS: disk, Path: "/"}.Open(path)
			if err != nil {
				return err
			}
			_, err = entries.WriteAt(make([]byte, sizeBytes-from), from)
			return errors.Join(err, entries.Close())
		}
		config := Config{Dir: "/data/catalog", MarkFile: "/config/mark", Release: ThisRelease}
		f, err := openFileOn(disk, blank, config, func(_ []byte, entry *catalogpb.Entry) { version = entry.Version })
		return f, version, err
	}
	durabletest.Sweep(t, durabletest.Store{
		CarriesOn: true,
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			f, version, err := open(disk)
			return func(item int) error {
				if version == uint64(item+2) { // the node has acted on it, and only saves it again
					return f.append(nil, version)
				}
				version = uint64(item + 2)
				return f.append([][]byte{encode(&catalogpb.Entry{Version: version, Change: &catalogpb.Entry_Settle{}})}, version)
			}, func() { _ = f.close() }, err
		},
		Check: func(disk vfs.FS) error {
			f, version, err := open(disk)
			if err != nil {
				return err
			}
			if marked := f.markedAtOpen.Load(); version != durabletest.Items+1 || marked != version {
				return fmt.Errorf("the copy has version %d, and its mark is at %d", version, marked)
			}
			return nil
		},
	})
}
