package answerstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable"
)

const segmentNamePattern = "%010d.answers"

var errDisplaced = errors.New("the newest file of answers was deleted, moved or replaced")

// A location says where a record is. The zero location is nowhere.
type location struct{ segment, offset, length uint32 }

func (l location) end() uint32 { return l.offset + l.length }

// segments are the numbered files that hold a node's records, in order of
// arrival. Only the newest grows. Reading is safe for concurrent use, and writing
// is not.
type segments struct {
	fs       vfs.FS
	dir      string
	maxBytes uint32 // after which the next segment is begun

	newest  uint32
	file    vfs.File // the newest, or nil if the next write must begin a segment
	size    uint32   // of what is synced in file
	written uint32   // the most that file can have, with the writes that failed

	displaced []uint32 // their names have come to mean another file, or none
}

func (s *segments) path(segment uint32) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(segmentNamePattern, segment))
}

// list returns the segments' numbers in order.
func (s *segments) list() ([]uint32, error) {
	names, err := s.fs.List(s.dir)
	var numbers []uint32
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, segmentNamePattern, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// append syncs data, and returns where it begins. After an error other than errDisplaced
// the next call writes at the same place, so a full disk does not fill with segments.
func (s *segments) append(data []byte) (location, error) {
	if s.file == nil || s.size >= s.maxBytes {
		if err := s.begin(); err != nil {
			return location{}, err
		}
	}
	if err := s.checkInPlace(); err != nil {
		return location{}, err
	}
	s.written = max(s.written, s.size+uint32(len(data)))
	if _, err := s.file.WriteAt(data, int64(s.size)); err != nil {
		return location{}, err
	}
	if err := s.file.SyncData(); err != nil {
		return location{}, err
	}
	if err := s.checkInPlace(); err != nil {
		return location{}, err
	}
	start := location{segment: s.newest, offset: s.size}
	s.size += uint32(len(data))
	return start, nil
}

// checkInPlace ends the newest segment unless readers, who open it by name, get the file that is written.
// A size that this node did not give it shows that another file was copied over it.
func (s *segments) checkInPlace() error {
	written, err := s.file.Stat()
	if err != nil {
		return err
	}
	named, err := s.fs.Stat(s.path(s.newest))
	switch {
	case err == nil && sameFile(written, named) && int64(s.size) <= named.Size() && named.Size() <= int64(s.written):
		return nil
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return err
	}
	s.displaced = append(s.displaced, s.newest)
	return errors.Join(errDisplaced, s.close())
}

// sameFile is os.SameFile, which does not take a vfs.FileInfo. Files in memory all count as the same.
func sameFile(a, b vfs.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x == nil || y == nil || x.Dev == y.Dev && x.Ino == y.Ino
}

// begin passes over a file that was put here with records in it. The next start indexes that.
func (s *segments) begin() error {
	if err := s.close(); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.path(s.newest+1), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, durable.SyncFolder(s.fs, s.dir)); err != nil {
		return errors.Join(err, file.Close())
	}
	s.newest, s.file, s.size, s.written = s.newest+1, file, 0, 0
	if info.Size() > 0 {
		return s.begin()
	}
	return nil
}

// close ends the newest segment.
func (s *segments) close() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

// readAll returns a whole segment.
func (s *segments) readAll(segment uint32) ([]byte, error) {
	file, err := s.fs.Open(s.path(segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// makeDurable writes again what was read at an offset, and syncs it. The end of a segment
// may be readable and yet not on the disk. After a failed sync Linux even counts its pages
// as clean, so another sync alone would do nothing.
func (s *segments) makeDurable(segment uint32, offset int, data []byte) error {
	file, err := s.fs.OpenReadWrite(s.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.SyncData(), file.Close())
}

// A reader reads records, and keeps open the segment of the last one.
type reader struct {
	segments *segments
	segment  uint32
	file     vfs.File
}

// read returns the record at a location, if it is intact and has the key.
func (r *reader) read(key recordKey, at location) (record, error) {
	if r.file == nil || r.segment != at.segment {
		r.close()
		file, err := r.segments.fs.Open(r.segments.path(at.segment))
		if err != nil {
			return nil, err
		}
		r.file, r.segment = file, at.segment
	}
	data := make([]byte, at.length)
	if _, err := r.file.ReadAt(data, int64(at.offset)); err != nil {
		return nil, err
	}
	found := firstRecord(data)
	if found == nil || found.key() != key {
		return nil, errDamaged
	}
	return found, nil
}

func (r *reader) close() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
	}
}
