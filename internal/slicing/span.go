package slicing

import (
	"iter"
	"math/bits"
	"sort"
)

// A Span is the values that a node of a binary tree stands for: a power of two of them, starting
// at a multiple of that. Its number is twice its first value plus its length, so its lowest set
// bit is its length, and the Spans of its lower half have lower numbers than it has.
type Span uint64

func (s Span) length() uint64 { return uint64(s & -s) }
func (s Span) first() uint64  { return (uint64(s) - s.length()) / 2 }
func (s Span) last() uint64   { return s.first() + s.length() - 1 }

// half returns 0 for a Span within the lower half of s, and 1 for one within the upper.
func (s Span) half(within Span) int {
	if within < s {
		return 0
	}
	return 1
}

// enclosing returns the smallest Span that has two others.
func enclosing(a, b Span) Span {
	first := min(a.first(), b.first())
	length := uint64(1) << bits.Len64(first^max(a.last(), b.last()))
	return Span(2*(first&-length) + length)
}

// spans yields the fewest Spans that make up a range.
func (r Range) spans() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for first, end := uint64(r.First), uint64(r.Last)+1; first < end; {
			length := uint64(1) << min(bits.TrailingZeros64(first), bits.Len64(end-first)-1)
			if !yield(Span(2*first + length)) {
				return
			}
			first += length
		}
	}
}

// touching returns those of some ascending ranges that have a value of the Span.
func (s Span) touching(ranges []Range) []Range {
	ranges = ranges[sort.Search(len(ranges), func(i int) bool { return uint64(ranges[i].Last) >= s.first() }):]
	return ranges[:sort.Search(len(ranges), func(i int) bool { return uint64(ranges[i].First) > s.last() })]
}

func (r Range) covers(s Span) bool { return uint64(r.First) <= s.first() && s.last() <= uint64(r.Last) }
