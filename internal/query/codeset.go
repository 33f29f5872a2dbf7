package query

import (
	"slices"

	"ration/internal/scan"
	"ration/internal/spanset"
)

// A set of codes is a slice of ascending spans with gaps between them, so equal
// sets are equal slices.

func extend(set []scan.Span, span scan.Span) []scan.Span { return spanset.Extend(set, span) }
func asSet(spans []scan.Span) []scan.Span                { return spanset.Of(spans) }
func intersection(a, b []scan.Span) []scan.Span          { return spanset.Intersection(a, b) }

func union(a, b []scan.Span) []scan.Span {
	set := slices.Grow([]scan.Span(nil), len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].First < a[0].First {
			a, b = b, a
		}
		set, a = extend(set, a[0]), a[1:]
	}
	return set
}

// complement returns the codes below size that are not in the set.
func complement(set []scan.Span, size uint32) (others []scan.Span) {
	next := uint32(0)
	for _, span := range set {
		if span.First > next {
			others = append(others, scan.Span{First: next, Last: span.First - 1})
		}
		next = span.Last + 1
	}
	if next < size {
		others = append(others, scan.Span{First: next, Last: size - 1})
	}
	return others
}
