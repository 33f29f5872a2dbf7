package segment

import (
	"encoding/binary"
	"slices"

	"ration/internal/planes"
)

// A segment with few rows is mostly zeros: its spare room, its planes' tails, and the starts of empty runs. So its file is packed, and has
// none of those. Reading puts them back, and scans see the same memory either way. journal/packed-segments.md says what a file's size can then show.

// packs follows from the stride, which has the spare room's noise in it. It is true if that room is about half of the planes, or more.
func (h *Header) packs(stride int, spareRange uint16) bool {
	return h.IsCompact && stride <= planes.ScanStride(2*meanSpareRows(spareRange))
}

// IsPacked reports whether the time to read a section follows the exact number of rows. A scan must then hide that time.
func (s *Segment) IsPacked() bool { return s.isPacked }

// packedLength returns the bytes that a section takes in a packed file. It follows from the number of rows, and from none of their values.
// No section that has any bytes in memory is empty there, so each has a place of its own.
func (c *contents) packedLength(s *section) int {
	if s.runs > 0 {
		return 4 * (1 + min(c.rows(), c.period.Days.Len()*s.runs))
	}
	return s.planes * c.usedBytes()
}

func (c *contents) rows() int { return int(c.period.DayStarts[c.period.Days.Len()]) }

// usedBytes is how much of each plane a packed file has.
func (c *contents) usedBytes() int { return c.rows()/8 + 1 }

// listsRuns reports whether a packed section of run starts has each row's run instead, which is then shorter.
func (c *contents) listsRuns(s *section) bool { return c.rows() < c.period.Days.Len()*s.runs }

// pack writes a section in its packed form. The target is zeros.
func (c *contents) pack(s *section, packed, whole []byte) {
	switch used := c.usedBytes(); {
	case s.runs == 0:
		for plane := range s.planes {
			copy(packed[plane*used:][:used], whole[plane*s.stride:])
		}
	case c.listsRuns(s):
		starts := c.asRunStarts(s, whole)
		for run, end := range starts[1:] {
			for row := starts[run]; row < end; row++ {
				binary.LittleEndian.PutUint32(packed[4*row:], uint32(run))
			}
		}
	default:
		copy(packed, whole)
	}
}

// unpack undoes pack in place. It makes some run starts of any bytes, and checkSection tests those.
func (c *contents) unpack(s *section, data []byte) {
	packed := slices.Clone(data[:s.fileLength])
	clear(data)
	switch used := c.usedBytes(); {
	case s.runs == 0:
		for plane := range s.planes {
			copy(data[plane*s.stride:], packed[plane*used:][:used])
		}
	case c.listsRuns(s):
		row := 0
		for run := range c.period.Days.Len() * s.runs {
			for row < c.rows() && binary.LittleEndian.Uint32(packed[4*row:]) == uint32(run) {
				row++
			}
			binary.LittleEndian.PutUint32(data[4*(run+1):], uint32(row))
		}
	default:
		copy(data, packed)
	}
}
