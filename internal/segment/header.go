package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/format"
	"ration/internal/planes"
	"ration/internal/schema"
)

// Format is the number that starts a segment's file. Numbers up to 5 are those of day blocks.
//
// The header is little-endian: the fields of fixedHeader, and then uint32s. Those are each column's
// size and whether it is a category, each day's first row, the number of rows, and each section's
// checksum. Zeros fill its last page, which ends in the header's own checksum.
//
// Format 7 differs from formatWithOneDraw only in its spare room. Format 8 has no index, and is packed if it has few rows.
const Format, formatWithIndex, formatWithOneDraw = 8, 7, 6

func (h *Header) format() uint32 {
	if h.IsCompact {
		return Format
	} else if h.DrawsRoomAfresh {
		return formatWithIndex
	}
	return formatWithOneDraw
}

// Limits on one segment.
const (
	MaxDays = 1 << 12
	MaxRows = 1 << 31

	// mostCategorySize is far above what a schema allows. It bounds the tables that a scan builds.
	mostCategorySize = 1 << 23
)

type fixedHeader struct {
	Format, HeaderBytes uint32
	Bucket              Bucket
	Stamp               uint64
	Seed                [16]byte
	Days                day.Range
	Table, SpareRange   uint16
	Patients            uint32
	Widths              [labels]uint32
	Columns             uint32
}

var fixedBytes = binary.Size(fixedHeader{})

func (c *contents) headerBytes() int {
	return wholePages(fixedBytes + 4*(2*len(c.period.Shape)+len(c.period.DayStarts)+len(c.sections)+1))
}

func (h *Header) check() error {
	if h.Days.Len() == 0 || h.Days.Len() > MaxDays || h.Days.Last == math.MaxInt32 {
		return fmt.Errorf("a segment must have 1 to %d days", MaxDays)
	}
	if h.IsCompact && !h.DrawsRoomAfresh {
		return errors.New("no format is compact without drawing its room afresh")
	}
	if h.Table < 0 || h.Table > math.MaxUint16 {
		return errors.New("no table has that position")
	}
	return nil
}

// seal makes the file, with its checksums and its header, once the sections are complete.
func (s *Segment) seal() error {
	if s.file = s.data; s.isPacked {
		s.file = make([]byte, s.fileSize)
	}
	fixed := fixedHeader{
		Format: s.format(), HeaderBytes: uint32(s.headerBytes()), Bucket: s.Bucket, Stamp: s.Stamp, Seed: s.Seed, Days: s.Days,
		Table: uint16(s.Table), SpareRange: s.spareRange, Patients: s.Patients, Columns: uint32(len(s.period.Shape)),
	}
	for label, width := range s.widths {
		fixed.Widths[label] = uint32(width)
	}
	var numbers []uint32
	for _, shape := range s.period.Shape {
		numbers = append(numbers, shape.Size, 0)
		if shape.Category {
			numbers[len(numbers)-1] = 1
		}
	}
	numbers = append(numbers, s.period.DayStarts...)
	for _, section := range s.sections {
		stored := s.file[section.fileOffset:][:section.fileLength]
		if s.isPacked {
			s.pack(section, stored, s.data[section.offset:])
		}
		section.checksum = checksum(stored)
		numbers = append(numbers, section.checksum)
	}
	body := s.file[:fixed.HeaderBytes-4]
	_, fixedErr := binary.Encode(body, binary.LittleEndian, fixed)
	_, numbersErr := binary.Encode(body[fixedBytes:], binary.LittleEndian, numbers)
	binary.LittleEndian.PutUint32(s.file[len(body):], checksum(body))
	return errors.Join(fixedErr, numbersErr)
}

var errHeader = fmt.Errorf("%w: its header makes no sense", column.ErrDamaged)

// readHeader reads the first page, which says how long the header is. Later formats must keep
// that length and the checksum where they are, so that damage is never taken for a newer release's file.
func readHeader(size int, read ReadFunc) (*Segment, error) {
	if size < planes.PageBytes {
		return nil, errShort
	}
	lengthOf := func(data []byte) int { return int(binary.LittleEndian.Uint32(data[4:])) }
	check := func(data []byte) error {
		length := lengthOf(data)
		if length < len(data) || length > size || length%planes.PageBytes != 0 || len(data) > planes.PageBytes && length != len(data) {
			return errHeader
		}
		if length == len(data) && checksum(data[:length-4]) != binary.LittleEndian.Uint32(data[length-4:]) {
			return errChecksum
		}
		return nil
	}
	data, err := readExactly(read, 0, planes.PageBytes, check)
	if err == nil && lengthOf(data) > len(data) {
		data, err = readExactly(read, 0, lengthOf(data), check)
	}
	if err != nil {
		return nil, err
	}
	s, err := parseHeader(data)
	if err != nil {
		return nil, err
	}
	if s.fileSize != size {
		return nil, fmt.Errorf("%w: its size disagrees with its header", column.ErrDamaged)
	}
	return s.From(read), nil
}

func parseHeader(data []byte) (*Segment, error) {
	var fixed fixedHeader
	numbers := make([]uint32, (len(data)-fixedBytes)/4)
	_, fixedErr := binary.Decode(data, binary.LittleEndian, &fixed)
	_, numbersErr := binary.Decode(data[fixedBytes:], binary.LittleEndian, numbers)
	if fixed.Format > Format {
		return nil, format.Newer("a segment", uint64(fixed.Format), Format)
	}
	h := Header{int(fixed.Table), fixed.Bucket, fixed.Days, fixed.Stamp, fixed.Patients, fixed.Seed, fixed.Format >= formatWithIndex, fixed.Format == Format}
	if errors.Join(fixedErr, numbersErr, h.check()) != nil || fixed.Format != h.format() || slices.Max(fixed.Widths[:]) > 32 ||
		fixed.Columns > schema.MaxColumns || 2*int(fixed.Columns)+h.Days.Len()+1 > len(numbers) {
		return nil, errHeader
	}
	period := planes.Period{Days: h.Days, Patients: h.Patients}
	for range fixed.Columns {
		shape := planes.ColumnShape{Size: numbers[0], Category: numbers[1] != 0}
		if shape.Size == 0 || shape.Category && shape.Size > mostCategorySize {
			return nil, errHeader
		}
		period.Shape, numbers = append(period.Shape, shape), numbers[2:]
	}
	starts, checksums := slices.Clone(numbers[:h.Days.Len()+1]), numbers[h.Days.Len()+1:]
	if starts[0] != 0 || !slices.IsSorted(starts) || starts[h.Days.Len()] > MaxRows {
		return nil, errHeader
	}
	period.DayStarts = starts
	var widths [labels]int
	for label, width := range fixed.Widths {
		widths[label] = int(width)
	}
	c := layOut(&h, period, widths, fixed.SpareRange)
	if c.headerBytes() != len(data) {
		return nil, errHeader
	}
	for i, section := range c.sections {
		section.checksum = checksums[i]
	}
	return &Segment{Header: h, contents: c}, nil
}
