package bounding

import (
	"math"
	"slices"

	"ration/internal/cohort"
)

// Count bounds how many of something one patient can have, in three ways that all hold at once.
type Count struct {
	Total float64
	// PerDay is for each day on which the patient has a row that the program reads. It is an average:
	// a patient with j such days has at most PerDay·j, wherever they fall.
	PerDay  float64
	Anchors []Anchor
}

// Anchor says that a patient has at most Each for every stored row of theirs that any of Reads yields. The Reads are of one table.
type Anchor struct {
	Reads []*cohort.Node
	Each  float64
}

// mostAnchors bounds the work on a Count. Leaving an anchor out only loses a slice.
const mostAnchors = 32

// times bounds a count that is at most factor for each of c.
func (c Count) times(factor float64) Count {
	scale := func(n float64) float64 { return min(n*factor, math.MaxFloat32) } // which is past any noise that can be drawn
	scaled := Count{scale(c.Total), scale(c.PerDay), slices.Clone(c.Anchors)}
	for i := range scaled.Anchors {
		scaled.Anchors[i].Each = scale(scaled.Anchors[i].Each)
	}
	return scaled
}

// capped adds that the total is at most limit.
//
// Proof that the other bounds may fall with it: each is a number times a count k of days or rows. If k is 0, the old
// bound says that there is nothing. Otherwise k is at least 1, and limit·k is at least limit.
func (c Count) capped(limit float64) Count {
	limit = min(limit, c.Total)
	lower := Count{limit, min(c.PerDay, limit), slices.Clone(c.Anchors)}
	for i := range lower.Anchors {
		lower.Anchors[i].Each = min(lower.Anchors[i].Each, limit)
	}
	return lower
}

// and combines two bounds on the same count.
func (c Count) and(other Count) Count {
	both := Count{c.Total, min(c.PerDay, other.PerDay), slices.Clone(c.Anchors)}
	for _, anchor := range other.Anchors {
		if i := slices.IndexFunc(both.Anchors, anchor.HasSameReads); i >= 0 {
			both.Anchors[i].Each = min(both.Anchors[i].Each, anchor.Each)
		} else if len(both.Anchors) < mostAnchors {
			both.Anchors = append(both.Anchors, anchor)
		}
	}
	return both.capped(other.Total)
}

// needing adds that c is 0 whenever other is. A patient with no row in one of other's anchors then has
// nothing, and a patient with a row there has at most the total.
func (c Count) needing(other Count) Count {
	needed := Count{c.Total, c.Total, slices.Clone(other.Anchors)}
	for i := range needed.Anchors {
		needed.Anchors[i].Each = c.Total
	}
	return c.and(needed)
}

// plus bounds the sum of two counts. An anchor of the sum needs one of each, and a stored row can be in both.
func (c Count) plus(other Count) Count {
	sum := Count{Total: c.Total + other.Total, PerDay: c.PerDay + other.PerDay}
	for _, first := range c.Anchors {
		for _, second := range other.Anchors {
			if first.Reads[0].Table == second.Reads[0].Table && len(sum.Anchors) < mostAnchors {
				sum.Anchors = append(sum.Anchors, Anchor{slices.Concat(first.Reads, second.Reads), first.Each + second.Each})
			}
		}
	}
	return sum
}

// HasSameReads reports whether two anchors count the same stored rows.
func (a Anchor) HasSameReads(other Anchor) bool { return slices.Equal(a.Reads, other.Reads) }
