// Package segment stores the rows of one table, bucket and period as an immutable file, and
// reads them back for scans. It has no clock, disk or network: its callers supply the bytes.
//
// A file is a header and then sections, each with its own checksum. A scan fetches and checks
// only the sections that it reads. docs/storage.md has the layout.
package segment

import (
	"fmt"
	"slices"
	"unsafe"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
)

// Bucket is the patients whose keyed hashes lie from First to Last, both included.
type Bucket struct{ First, Last uint64 }

// Header says which rows a segment holds.
type Header struct {
	Table  int // the table's position in its dataset
	Bucket Bucket
	Days   day.Range
	Stamp  uint64 // of the last load that covered any of the days
	// Patients is above every patient's number. It sizes a scan's work, so it must not be an exact count.
	Patients uint32
	// Seed is secret randomness, such as that of the last load. It decides how much spare room the planes
	// have, so that nobody knows which row makes them grow by a page.
	Seed [16]byte
	// DrawsRoomAfresh has the Stamp decide half of that room. Release 0.4.0 cannot read such a segment.
	DrawsRoomAfresh bool
	// IsCompact leaves out the index, and packs a segment of few rows. Release 0.5.0 cannot read such a segment.
	IsCompact bool
}

// Segment is an open file. It is immutable and safe for concurrent use.
type Segment struct {
	Header
	*contents
	data []byte   // all sections, if they are in memory and have been checked
	file []byte   // is set with data
	read ReadFunc // otherwise
	// BeforeLongStep, if set, is called by scans: see [planes.Sections].
	BeforeLongStep func()
	// NeedArray, if set, is called by PrepareByPatient.
	NeedArray func(Array)
}

// ReadFunc returns length bytes, which start with those of a segment's file from an offset on, as far as it goes. It must call check
// on bytes that come fresh from a disk, and return check's error. Check rewrites them if the segment IsPacked. It may cache bytes that have passed.
//
// The bytes must not change while the call that asked for them runs. They scan fastest if they
// start at a multiple of 64.
type ReadFunc func(offset, length int, check func([]byte) error) ([]byte, error)

// Open checks a whole file. The segment refers to data, which must not change.
func Open(data []byte) (*Segment, error) {
	data = aligned(data)
	s, err := OpenFrom(len(data), func(offset, length int, check func([]byte) error) ([]byte, error) {
		header := data[offset : offset+length]
		return header, check(header)
	})
	if err != nil {
		return nil, err
	}
	if s.data, s.file, s.read = data, data, nil; s.isPacked {
		s.data = make([]byte, s.size)
	}
	for _, section := range s.sections {
		whole := s.data[section.offset:][:section.length]
		if s.isPacked {
			copy(whole, data[section.fileOffset:][:section.fileLength])
		}
		if err := s.checkSection(section, whole); err != nil {
			return nil, fmt.Errorf("read segment: %w", err)
		}
	}
	return s, nil
}

// OpenFrom reads and checks only the header of a file of some size. The segment keeps none of
// those bytes, and uses read again whenever it needs a section.
func OpenFrom(size int, read ReadFunc) (*Segment, error) {
	s, err := readHeader(size, read)
	if err != nil {
		return nil, fmt.Errorf("open segment: %w", err)
	}
	return s, nil
}

// From returns the same segment, reading through another function.
func (s *Segment) From(read ReadFunc) *Segment {
	return &Segment{Header: s.Header, contents: s.contents, read: read}
}

// Bytes returns the file of a segment from Build or Open, and otherwise nil.
func (s *Segment) Bytes() []byte { return s.file }

// MemoryBytes returns roughly the memory that the segment holds.
func (s *Segment) MemoryBytes() int {
	const bytesPerSection = 96
	return len(s.data) + bytesPerSection*len(s.sections) + 4*len(s.period.DayStarts)
}

// Len returns the number of rows on some days, which no analyst may learn.
func (s *Segment) Len(days day.Range) int {
	_, count := s.rowsOf(days)
	return count
}

func (c *contents) rowsOf(days day.Range) (first, count int) {
	if days = days.Intersect(c.period.Days); days.Len() == 0 {
		return 0, 0
	}
	starts := c.period.DayStarts[days.First-c.period.Days.First:]
	return int(starts[0]), int(starts[days.Len()] - starts[0])
}

// fetch returns a section's checked bytes.
func (s *Segment) fetch(section *section) ([]byte, error) {
	if section.length == 0 {
		return nil, nil
	}
	if s.data != nil {
		return s.data[section.offset:][:section.length], nil
	}
	data, err := readExactly(s.read, section.fileOffset, section.length, func(data []byte) error { return s.checkSection(section, data) })
	if err != nil {
		return nil, fmt.Errorf("read segment: %w", err)
	}
	return aligned(data), nil
}

var errShort = fmt.Errorf("%w: the file is cut short", column.ErrDamaged)

func readExactly(read ReadFunc, offset, length int, check func([]byte) error) ([]byte, error) {
	data, err := read(offset, length, func(data []byte) error {
		if len(data) != length {
			return errShort
		}
		return check(data)
	})
	if err == nil && len(data) != length {
		err = errShort
	}
	return data, err
}

// aligned returns data, or a copy of it, that can be read as 64-bit words.
func aligned(data []byte) []byte {
	if uintptr(unsafe.Pointer(unsafe.SliceData(data)))%8 != 0 {
		return slices.Clone(data)
	}
	return data
}

func (s *Segment) planes(section *section) (planes.Planes, error) {
	data, err := s.fetch(section)
	return section.asPlanes(data), err
}
