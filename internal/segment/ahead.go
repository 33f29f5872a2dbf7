package segment

import "slices"

// Counterpart returns the place of the section that holds, in this segment, what another of the same table holds at
// an offset. The length is 0 if there is none, or if the table has changed between the two.
func (s *Segment) Counterpart(other *Segment, otherOffset int) (offset, length int) {
	at := slices.IndexFunc(other.sections, func(one *section) bool { return one.offset == otherOffset && one.length > 0 })
	if at < 0 || len(s.sections) != len(other.sections) {
		return 0, 0
	}
	return s.sections[at].offset, s.sections[at].length
}
