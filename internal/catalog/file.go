package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"
)

// The files of stored format 1.
const (
	entriesName   = "entries.1"   // records of length, checksum and Entry, from version 2
	confirmedName = "confirmed.1" // a version, and when it was known to be the newest
	headerBytes   = 8
)

// file is a node's copy of the catalog on disk. The durable original is the
// group's Raft log, so a torn or damaged tail is cut off and fetched again, and
// nothing waits for a sync.
type file struct {
	dir     string
	entries *os.File
}

func openFile(dir string) (*file, [][]byte, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	handle, err := os.OpenFile(filepath.Join(dir, entriesName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(handle)
	if err != nil {
		return nil, nil, errors.Join(err, handle.Close())
	}
	entries, intactBytes := readRecords(data)
	if err := handle.Truncate(int64(intactBytes)); err != nil {
		return nil, nil, errors.Join(err, handle.Close())
	}
	return &file{dir, handle}, entries, nil
}

func readRecords(data []byte) (entries [][]byte, intactBytes int) {
	for rest := data; len(rest) >= headerBytes; rest = data[intactBytes:] {
		size := int(binary.BigEndian.Uint32(rest))
		if size == 0 || size > len(rest)-headerBytes {
			break
		}
		record := rest[headerBytes:][:size]
		if crc32.ChecksumIEEE(record) != binary.BigEndian.Uint32(rest[4:]) {
			break
		}
		if decodeEntry(record).Version != uint64(len(entries)+2) {
			break
		}
		entries = append(entries, record)
		intactBytes += headerBytes + size
	}
	return entries, intactBytes
}

func (f *file) append(entries [][]byte) error {
	var data []byte
	for _, record := range entries {
		data = binary.BigEndian.AppendUint32(data, uint32(len(record)))
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(record))
		data = append(data, record...)
	}
	_, err := f.entries.Write(data)
	return err
}

// confirm syncs the entries, and notes when they were known to be all there are.
func (f *file) confirm(version uint64, at time.Time) error {
	if err := f.entries.Sync(); err != nil {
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
	if _, err := fmt.Sscan(string(note), &noted, &unixMillis); err != nil || noted > version {
		return time.Time{}
	}
	// From here on the monotonic clock measures the age.
	return time.Now().Add(-max(0, time.Since(time.UnixMilli(unixMillis))))
}
