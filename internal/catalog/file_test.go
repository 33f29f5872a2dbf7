package catalog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/raftlog"
)

type fullFile struct{ raftlog.File }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestAFailedWriteLeavesNoHole(t *testing.T) {
	config := Config{Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Release: ThisRelease}
	f, err := openFile(config, nil)
	if err != nil {
		t.Fatal(err)
	}
	add := func(version uint64) error {
		entry := &catalogpb.Entry{Version: version, Change: &catalogpb.Entry_Settle{}}
		return f.append([][]byte{encode(entry)}, version)
	}
	sound := f.entries
	f.entries = fullFile{sound}
	if add(2) == nil {
		t.Fatal("a full disk took an entry")
	}
	f.entries = sound
	if err := add(3); err != nil || f.close() != nil {
		t.Fatal(err)
	}
	var entries [][]byte
	f, err = openFile(config, func(entry []byte, _ *catalogpb.Entry) { entries = append(entries, entry) })
	if err != nil || len(entries) != 2 || f.close() != nil {
		t.Errorf("the file has %d entries: %v", len(entries), err)
	}
}

func TestNoEntryIsConfirmedUntilAThinnedFilesNameIsDurable(t *testing.T) {
	config := Config{Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Release: ThisRelease}
	f, err := openFile(config, nil)
	if err != nil {
		t.Fatal(err)
	}
	var fault error = syscall.EIO
	f.disk = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync { // of the folder, as the files are open already
			return fault
		}
		return nil
	}))
	if isReplaced, err := f.rewrite(t.Context(), nil); !isReplaced || !errors.Is(err, fault) {
		t.Fatalf("the thinning gave %v, %v", isReplaced, err)
	}
	if f.append([][]byte{encode(&catalogpb.Entry{Version: 2, Change: &catalogpb.Entry_Settle{}})}, 2) == nil {
		t.Error("an entry was confirmed in a file that a power cut could take")
	}
	fault = nil
	if err := errors.Join(f.append(nil, 2), f.close()); err != nil {
		t.Error(err)
	}
}

// Release 0.2.0 refuses a file of entries with a number above 2, and 0.1.0 a folder in place of its own.
func TestAnOpenedFolderStopsEarlierReleases(t *testing.T) {
	config := Config{Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Release: ThisRelease}
	f, err := openFile(config, nil)
	if err != nil {
		t.Fatal(err)
	}
	_, for010 := os.ReadDir(filepath.Join(config.Dir, "entries.1"))
	_, for020 := os.Stat(filepath.Join(config.Dir, "entries.3"))
	if err := errors.Join(f.close(), for010, for020, CheckFormat(config.Dir)); err != nil {
		t.Error(err)
	}
}
