package segment

import (
	"slices"

	"ration/internal/planes"
)

// Counterpart returns the place of the section that holds, in this segment, what another of the same table holds at
// an offset. The length is 0 if there is none, or if the table has changed between the two.
func (s *Segment) Counterpart(other *Segment, otherOffset int) (offset, length int) {
	at := slices.IndexFunc(other.sections, func(one *section) bool { return one.fileOffset == otherOffset && one.length > 0 })
	if at < 0 || len(s.sections) != len(other.sections) {
		return 0, 0
	}
	return s.sections[at].fileOffset, s.sections[at].length
}

// LengthWith returns about the length that the section at an offset would have with so many rows. It does not depend on the segment's own.
func (s *Segment) LengthWith(rows, offset int) int {
	at := slices.IndexFunc(s.sections, func(one *section) bool { return one.fileOffset == offset && one.length > 0 })
	switch found, stride := s.sections[at], planes.ScanStride(rows+3*int(s.spareRange)); {
	case found.runs > 0:
		return found.length
	case found == s.index:
		return s.period.Index.Bytes(stride)
	default:
		return found.planes * stride
	}
}
