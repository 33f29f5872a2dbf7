package catalog

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica/raftlog"
)

// stored returns the size of the synced records, and whether the disk has refused none.
func (f *file) stored() (sizeBytes int64, hasAll bool) {
	defer f.lock()()
	return f.size, len(f.unsaved) == 0
}

// rewrite replaces the file with one whose entries have passed through alter. Entries may be
// added and read meanwhile, and a crash leaves the old file or the new one. Only one call may run at a time.
func (f *file) rewrite(ctx context.Context, alter func(version uint64, entry []byte) []byte) (isReplaced bool, err error) {
	folder, path := raftlog.DiskFolder{FS: vfs.Default, Path: f.dir}, filepath.Join(f.dir, draftName)
	if err := os.RemoveAll(path); err != nil {
		return false, err
	}
	draft := new(file)
	if draft.entries, _, err = folder.Open(draftName); err != nil {
		return false, err
	}
	// After the swap, the draft has the old file.
	defer func() { err = errors.Join(err, draft.entries.Close(), os.RemoveAll(path)) }()

	copied, version := int64(0), uint64(firstStoredVersion)
	copyUpTo := func(end int64) error {
		writer := bufio.NewWriterSize(io.NewOffsetWriter(draft.entries, draft.size), 1<<20)
		for entry, err := range records(f.entries, copied, end) {
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			record := appendRecord(writer.AvailableBuffer(), alter(version, entry))
			_, _ = writer.Write(record) // Flush returns the error
			draft.noteRecord(version, draft.size)
			version, copied, draft.size = version+1, copied+int64(headerBytes+len(entry)), draft.size+int64(len(record))
		}
		if copied < end {
			return errDamaged
		}
		return cmp.Or(writer.Flush(), draft.entries.SyncData())
	}
	most, _ := f.stored()
	if err := copyUpTo(most); err != nil {
		return false, err
	}

	f.reading.Lock()
	defer f.reading.Unlock()
	defer f.lock()()
	if f.isSetAside || len(f.unsaved) > 0 {
		return false, nil
	}
	if err := copyUpTo(f.size); err != nil {
		return false, err
	}
	if err := os.Rename(path, filepath.Join(f.dir, entriesName)); err != nil {
		return false, err
	}
	f.entries, draft.entries, f.size, f.index = draft.entries, f.entries, draft.size, draft.index
	f.isRenamed = true
	return true, f.save()
}
