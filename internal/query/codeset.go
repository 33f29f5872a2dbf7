package query

import (
	"cmp"
	"slices"

	"ration/internal/scan"
)

// A set of codes is a slice of ascending spans with gaps between them, so equal
// sets are equal slices.

// extend adds a span that starts no earlier than any in the set.
func extend(set []scan.Span, span scan.Span) []scan.Span {
	if last := len(set) - 1; last >= 0 && span.First <= set[last].Last+1 {
		set[last].Last = max(set[last].Last, span.Last)
		return set
	}
	return append(set, span)
}

// asSet makes a set of any spans, in place.
func asSet(spans []scan.Span) []scan.Span {
	slices.SortFunc(spans, func(a, b scan.Span) int { return cmp.Compare(a.First, b.First) })
	set := spans[:0]
	for _, span := range spans {
		set = extend(set, span)
	}
	return set
}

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

func intersection(a, b []scan.Span) (set []scan.Span) {
	for len(a) > 0 && len(b) > 0 {
		if first, last := max(a[0].First, b[0].First), min(a[0].Last, b[0].Last); first <= last {
			set = append(set, scan.Span{First: first, Last: last})
		}
		if a[0].Last < b[0].Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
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
