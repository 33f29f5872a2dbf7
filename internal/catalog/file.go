package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/durable"
	"ration/internal/stall"
)

// The files of stored format 3.
const (
	entriesName   = "entries.2"   // records of length, checksum and Entry, from version 2
	confirmedName = "confirmed.1" // a version, and when it was known to be the newest
	// barredName had the same records in format 1, and is now an empty folder. Version 0.1.0
	// opens it before any other data, so it stops there and changes nothing.
	barredName = "entries.1"
	// formatName is empty. Version 0.2.0 stops at its number, and so never reads the
	// newer entries here, nor the ledger's state as this release writes it.
	formatName = "entries.3"
	// setAsidePrefix, and then the time, names a file of entries that was found forked.
	setAsidePrefix = "forked."
	// salvagedPrefix takes its place once the file is kept only for its loads.
	salvagedPrefix = "salvaged."
	// draftName is the file that will replace entriesName, while that is being thinned.
	draftName   = "thinning"
	headerBytes = 8
	markBytes   = 8
)

// file is a node's copy of the catalog on disk. The original is the group's Raft log,
// so a torn or damaged tail is cut off and fetched again.
type file struct {
	disk          vfs.FS
	dir           string
	entries, mark raftlog.File

	// reading keeps entries open while it is read outside mutex. It is taken first.
	reading sync.RWMutex

	mutex      stall.Mutex
	size       int64   // of the records that are synced
	index      []int64 // where every indexStep-th record starts
	unsaved    []byte  // the records that follow, which the disk has refused so far
	isSetAside bool
	isRenamed  bool // and the new name is not yet durable

	// markedAtOpen is the newest version that the node ever had before it started. With an
	// older one it could accept a token that it has refused.
	markedAtOpen atomic.Uint64
}

// openFile passes each stored entry to replay, in order. It changes nothing if the copy is from a later release.
func openFile(config Config, replay func(encoded []byte, entry *catalogpb.Entry)) (*file, error) {
	return openFileOn(vfs.Default, os.Truncate, config, replay)
}

func openFileOn(disk vfs.FS, truncate func(string, int64) error, config Config, replay func([]byte, *catalogpb.Entry)) (*file, error) {
	folder, err := raftlog.MakeFolder(disk, config.Dir)
	if err != nil {
		return nil, err
	}
	if err := barEarlierReleases(folder); err != nil {
		return nil, err
	}
	if err := disk.RemoveAll(filepath.Join(config.Dir, draftName)); err != nil {
		return nil, err
	}
	f, version := &file{disk: disk, dir: config.Dir}, uint64(1)
	var sizeBytes int64
	if f.entries, sizeBytes, err = folder.Open(entriesName); err != nil {
		return nil, err
	}
	for encoded, err := range records(f.entries, 0, sizeBytes) {
		if err != nil {
			return nil, errors.Join(err, f.entries.Close())
		}
		entry := decodeEntry(encoded)
		if entry.Version != version+1 {
			break
		}
		if err := config.Release.understands(entry); err != nil {
			return nil, errors.Join(err, f.entries.Close())
		}
		replay(encoded, entry)
		f.noteRecord(entry.Version, f.size)
		version, f.size = entry.Version, f.size+int64(headerBytes+len(encoded))
	}
	if f.size < sizeBytes {
		err = truncate(filepath.Join(config.Dir, entriesName), f.size)
	}
	if err == nil {
		err = f.openMark(disk, config.MarkFile)
	}
	if err != nil {
		return nil, errors.Join(err, f.entries.Close())
	}
	writeAgain(f.entries, f.size)
	writeAgain(f.mark, markBytes)
	if err := errors.Join(f.sync(version), f.mark.SyncData()); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// writeAgain has the next sync store a file's first bytes. After an earlier process's failed sync, they may be
// readable and count as clean, and yet not be on the disk. A full disk may refuse, and the node must start on one.
func writeAgain(file raftlog.File, sizeBytes int64) {
	_, _ = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, sizeBytes))
}

func barEarlierReleases(folder raftlog.DiskFolder) error {
	barred := filepath.Join(folder.Path, barredName)
	if IsOfFirstRelease(folder.Path) {
		if err := os.Rename(barred, filepath.Join(folder.Path, entriesName)); err != nil {
			return err
		}
	}
	if _, err := raftlog.MakeFolder(folder.FS, barred); err != nil {
		return err
	}
	bar, _, err := folder.Open(formatName)
	if err != nil {
		return err
	}
	return bar.Close()
}

func (f *file) openMark(disk vfs.FS, path string) error {
	folder, err := raftlog.MakeFolder(disk, filepath.Dir(path))
	if err != nil {
		return err
	}
	if f.mark, _, err = folder.Open(filepath.Base(path)); err != nil {
		return err
	}
	var version [markBytes]byte // stays zero if the file is new
	if _, err := f.mark.ReadAt(version[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return errors.Join(err, f.mark.Close())
	}
	f.markedAtOpen.Store(binary.BigEndian.Uint64(version[:]))
	return nil
}

func (f *file) close() error { return errors.Join(f.entries.Close(), f.mark.Close()) }

func (f *file) lock() (unlock func()) {
	f.mutex.Lock()
	return f.mutex.Unlock
}

// append durably adds the entries that lead to a version.
func (f *file) append(entries [][]byte, version uint64) error {
	defer f.lock()()
	for i, record := range entries {
		f.noteRecord(version-uint64(len(entries)-1-i), f.size+int64(len(f.unsaved)))
		f.unsaved = appendRecord(f.unsaved, record)
	}
	return f.sync(version)
}

func appendRecord(data, entry []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, uint32(len(entry)))
	return append(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(entry)), entry...)
}

// save writes the unsaved records. After a failure it writes them all again, at the same
// place, so the file never has a hole.
func (f *file) save() error {
	if _, err := f.entries.WriteAt(f.unsaved, f.size); err != nil {
		return err
	}
	if err := f.entries.SyncData(); err != nil {
		return err
	}
	if f.isRenamed {
		if err := durable.SyncFolder(f.disk, f.dir); err != nil {
			return err
		}
		f.isRenamed = false
	}
	f.size, f.unsaved = f.size+int64(len(f.unsaved)), nil
	return nil
}

// sync marks a version after its entries, so a power cut never leaves a sound copy behind
// its mark. It marks it even if they could not be stored, since the node has acted on them.
func (f *file) sync(version uint64) error {
	entriesErr := f.save()
	if version <= f.markedAtOpen.Load() {
		return entriesErr
	}
	_, err := f.mark.WriteAt(binary.BigEndian.AppendUint64(nil, version), 0)
	return errors.Join(entriesErr, err, f.mark.SyncData())
}

// overruleMark replaces a mark that is past any version there is.
func (f *file) overruleMark(version uint64) error {
	defer f.lock()()
	f.markedAtOpen.Store(0)
	return f.sync(version)
}

// confirm syncs the entries, and notes when they were known to be all there are.
func (f *file) confirm(version uint64, at time.Time) error {
	defer f.lock()()
	if f.isSetAside {
		return nil
	}
	if err := f.save(); err != nil {
		return err
	}
	note, err := os.OpenFile(filepath.Join(f.dir, confirmedName), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	// The width is fixed, so one write in place replaces the note whole.
	_, err = fmt.Fprintf(note, "%20d %20d\n", version, at.UnixMilli())
	return errors.Join(err, note.Close())
}

// confirmed returns the time last noted, or zero if the note is missing or the
// entries have since been cut short.
func (f *file) confirmed(version uint64) time.Time {
	note, _ := os.ReadFile(filepath.Join(f.dir, confirmedName))
	var noted uint64
	var unixMillis int64
	if _, err := fmt.Sscan(string(note), &noted, &unixMillis); err != nil || max(noted, f.markedAtOpen.Load()) > version {
		return time.Time{}
	}
	// From here on the monotonic clock measures the age. The wall clock may have gone back,
	// and must not make the copy so recent that peers would take its word for the group's.
	return time.Now().Add(-max(recentAge, time.Since(time.UnixMilli(unixMillis))))
}

// setAside leaves the next Open an empty copy. The mark goes too, since its version is of
// the other history. After a crash in between, the fork is found again.
func (f *file) setAside() error {
	defer f.lock()()
	f.isSetAside = true
	if _, err := f.mark.WriteAt(binary.BigEndian.AppendUint64(nil, 0), 0); err != nil {
		return err
	}
	if err := errors.Join(f.mark.SyncData(), os.RemoveAll(filepath.Join(f.dir, confirmedName))); err != nil {
		return err
	}
	aside := fmt.Sprint(setAsidePrefix, time.Now().UnixNano())
	return os.Rename(filepath.Join(f.dir, entriesName), filepath.Join(f.dir, aside))
}

func (f *file) setAsidePaths() []string { return f.pathsWith(setAsidePrefix) }

func (f *file) markSalvaged(path string) error {
	return os.Rename(path, filepath.Join(f.dir, salvagedPrefix+strings.TrimPrefix(filepath.Base(path), setAsidePrefix)))
}

func (f *file) pathsWith(prefix string) (paths []string) {
	files, _ := os.ReadDir(f.dir) // after an error they wait for the next start
	for _, file := range files {
		if strings.HasPrefix(file.Name(), prefix) {
			paths = append(paths, filepath.Join(f.dir, file.Name()))
		}
	}
	return paths
}
