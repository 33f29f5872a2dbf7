// Package spanset has sets of numbers as ascending spans with gaps between them, so that equal sets are equal slices.
package spanset

import (
	"cmp"
	"slices"
)

// A Span holds the numbers from First to Last, both included.
type Span interface{ ~struct{ First, Last uint32 } }

type ends struct{ First, Last uint32 }

// Extend adds a span that starts no earlier than any in the set.
func Extend[S Span](set []S, span S) []S {
	if n := len(set) - 1; n >= 0 {
		if last, next := ends(set[n]), ends(span); next.First <= last.Last+1 {
			set[n] = S(ends{last.First, max(last.Last, next.Last)})
			return set
		}
	}
	return append(set, span)
}

// Of makes a set of any spans, in place.
func Of[S Span](spans []S) []S {
	slices.SortFunc(spans, func(a, b S) int { return cmp.Compare(ends(a).First, ends(b).First) })
	set := spans[:0]
	for _, span := range spans {
		set = Extend(set, span)
	}
	return set
}

// Intersection is nil if two sets share no number.
func Intersection[S Span](a, b []S) (set []S) {
	for len(a) > 0 && len(b) > 0 {
		x, y := ends(a[0]), ends(b[0])
		if first, last := max(x.First, y.First), min(x.Last, y.Last); first <= last {
			set = append(set, S(ends{first, last}))
		}
		if x.Last < y.Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return set
}
