// Package slicing meters privacy by the values of a column. A job about one facility tells
// nothing of a row from another, so it is charged only on a slice: the values that a row must
// have to add to its answer. A row has one value of each column, so all jobs that are sliced by one
// column cost a day only the largest of that column's counters. docs/privacy.md has the proof.
package slicing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"ration/internal/privacy"
)

const (
	// MaxRanges bounds a slice's size, and so the work and the memory that one charge can cause.
	MaxRanges = 64
	// MaxValue is the highest number of a value.
	MaxValue = 1<<32 - 1
)

// A Range of a column's values includes both ends. NULL is value 0, and a declared value is 1
// more than its position, so that adding a code to a column renumbers nothing.
type Range struct{ First, Last uint32 }

// A Slice is a set of values of one column. Equal sets are equal Slices, and the zero value is
// no slice. Its bytes are varints: the column's number, and then for each range the values that
// were skipped before it, and its length less 1.
type Slice string

// A Part is the part of a job's cost that is charged on a slice. The rest is charged on the day's
// base, which counts for every row. The zero value charges nothing on a slice.
type Part struct {
	Slice Slice
	// Cost is less than the job's, so a day whose spend has reached its cap takes no more jobs.
	Cost privacy.Rho
	// Version is a version of the catalog, which the ledger sets. The Part is for the rows that
	// its days had then, and so shares no counter with one from the other side of a fold.
	Version uint64
}

// New returns the slice of a column, counted from 1, that has the values of some ranges. Past
// MaxRanges it also has the values in the smallest gaps between them. There must be a range.
func New(column uint32, ranges ...Range) Slice {
	encoded, next := binary.AppendUvarint(nil, uint64(column)), uint32(0)
	for _, r := range closeSmallestGaps(unite(ranges)) {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(r.First-next)), uint64(r.Last-r.First))
		next = r.Last + 1
	}
	return Slice(encoded)
}

// unite returns the same values as ascending ranges, with a gap after each.
func unite(ranges []Range) (united []Range) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(united) - 1; last >= 0 && uint64(r.First) <= uint64(united[last].Last)+1 {
			united[last].Last = max(united[last].Last, r.Last)
		} else {
			united = append(united, r)
		}
	}
	return united
}

func closeSmallestGaps(ranges []Range) []Range {
	if len(ranges) <= MaxRanges {
		return ranges
	}
	var gaps []Range
	for i, r := range ranges[1:] {
		gaps = append(gaps, Range{ranges[i].Last + 1, r.First - 1})
	}
	slices.SortStableFunc(gaps, func(a, b Range) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
	return unite(append(ranges, gaps[:len(ranges)-MaxRanges]...))
}

// Parse accepts only the bytes that New makes.
func Parse(encoded []byte) (Slice, error) {
	s := Slice(encoded)
	ranges := s.Ranges()
	isBackwards := func(r Range) bool { return r.First > r.Last }
	if s.Column() == 0 || len(ranges) == 0 || slices.ContainsFunc(ranges, isBackwards) || New(s.Column(), ranges...) != s {
		return "", errors.New("a slice is malformed")
	}
	return s, nil
}

// Column returns the column's number, or 0 if there is no slice.
func (s Slice) Column() uint32 {
	column, _ := s.cutNumber()
	return column
}

// Ranges returns the values, in ascending order.
func (s Slice) Ranges() (ranges []Range) {
	var next, skipped, length uint32
	for _, s = s.cutNumber(); s != ""; next += skipped + length + 1 {
		skipped, s = s.cutNumber()
		length, s = s.cutNumber()
		ranges = append(ranges, Range{next + skipped, next + skipped + length})
	}
	return ranges
}

// Spans returns how many nodes of Counters a charge on the slice adds to.
func (s Slice) Spans() (count int) {
	for _, r := range s.Ranges() {
		for range r.spans() {
			count++
		}
	}
	return count
}

func (s Slice) cutNumber() (number uint32, rest Slice) {
	long, size := binary.Uvarint([]byte(s[:min(len(s), binary.MaxVarintLen32)]))
	if size <= 0 {
		return 0, ""
	}
	return uint32(long), s[size:]
}
