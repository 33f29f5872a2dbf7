package slicing

import (
	"iter"
	"slices"

	"ration/internal/day"
)

// Edges are the values at which the ranges of some slices begin, and those that follow their ends, in ascending order.
type Edges []uint32

// EdgesOf returns the edges of some slices, by column.
func EdgesOf(all iter.Seq[Slice]) map[uint32]Edges {
	seen, edges := map[[2]uint32]bool{}, map[uint32]Edges{}
	for slice := range all {
		column := slice.Column()
		for _, r := range slice.Ranges() {
			for _, edge := range []uint32{r.First, r.Last + 1} {
				if key := [2]uint32{column, edge}; !seen[key] {
					seen[key], edges[column] = true, append(edges[column], edge)
				}
			}
		}
	}
	for _, list := range edges {
		slices.Sort(list)
	}
	return edges
}

// cut reports whether some of a Span's values are on each side of an edge.
func (e Edges) cut(s Span) bool {
	next, _ := slices.BinarySearch(e, uint32(s.first())+1)
	return s.length() > 1 && next < len(e) && uint64(e[next]) <= s.last()
}

// Outline is All, for a reader who will only ask about slices with these edges, and add to them.
// Where no edge parts some values, it gives them all the largest of their counters. So one code
// out of 74,000 takes at most 70 parts.
func (c *Counters) Outline(edges Edges, days day.Range) iter.Seq2[Span, Profile] {
	return func(yield func(Span, Profile) bool) {
		c.root = c.root.refresh(AllDays)
		c.root.walk(days, edges.cut, yield)
	}
}
