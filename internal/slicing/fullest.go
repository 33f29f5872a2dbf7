package slicing

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A Peak is the most that the counter of each of some values has on any one of some days.
type Peak struct {
	Values Range
	Amount privacy.Rho
}

func fullestFirst(a, b Peak) int {
	return cmp.Or(cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.Values.First, b.Values.First))
}

// AddTo adds the amount of each of some ascending days to the sum at the same index.
func (p Profile) AddTo(sums []privacy.Rho, days []day.Day) {
	if len(p) == 0 || len(days) == 0 {
		return
	}
	next := p.stepAfter(days[0])
	for i, d := range days {
		for next < len(p) && p[next].Day <= d {
			next++
		}
		sums[i] += p.before(next)
	}
}

// Fullest returns the first few Peaks above 0 on some ascending days, fullest first and then in the order of values.
//
// The simple version works out every value's counter on every day. This one always opens the subtree with the
// highest peak, which the subtree's root knows. So it reads one path for each Peak, however many values have counters.
func (c *Counters) Fullest(days []day.Day, most int) (peaks []Peak) {
	// A candidate is a Span of values, with the highest peak among them.
	type candidate struct {
		Peak
		span  Span
		top   *node         // the highest node within the Span, or nil
		above []privacy.Rho // on each day, from the nodes above the Span
	}
	var candidates []candidate // best last
	sums := make([]privacy.Rho, len(days))
	consider := func(span Span, top *node, above []privacy.Rho) {
		copy(sums, above)
		top.largestOrNil().AddTo(sums, days)
		if peak := (Peak{Range{uint32(span.first()), uint32(span.last())}, slices.Max(sums)}); peak.Amount > 0 {
			at, _ := slices.BinarySearchFunc(candidates, peak, func(c candidate, peak Peak) int { return fullestFirst(peak, c.Peak) })
			candidates = slices.Insert(candidates, at, candidate{peak, span, top, above})
		}
	}
	if len(days) > 0 && len(c.Largest()) > 0 {
		consider(c.root.span, c.root, make([]privacy.Rho, len(days)))
	}
	for len(candidates) > 0 && len(peaks) < most {
		best := candidates[len(candidates)-1]
		candidates = candidates[:len(candidates)-1]
		var halves [2]*node
		switch {
		case best.top == nil:
		case best.top.span != best.span:
			halves[best.span.half(best.top.span)] = best.top
		default:
			halves = best.top.halves
			if len(best.top.own) > 0 {
				best.above = slices.Clone(best.above)
				best.top.own.AddTo(best.above, days)
			}
		}
		if halves == [2]*node{} { // all its values have the same counter
			peaks = append(peaks, best.Peak)
			continue
		}
		toHalf := Span(best.span.length() / 2)
		consider(best.span-toHalf, halves[0], best.above)
		consider(best.span+toHalf, halves[1], best.above)
	}
	return peaks
}

// A Tier is ascending ranges of values whose counters have the same peak.
type Tier struct {
	Values []Range
	Amount privacy.Rho
}

// Tiers joins the results of Fullest for different days, fullest first. A result that has most Peaks
// may have been cut short, so nothing below its last Peak is certain, and the Tiers end there.
func Tiers(results [][]Peak, most int) (tiers []Tier) {
	var certain privacy.Rho
	for _, peaks := range results {
		if len(peaks) == most {
			certain = max(certain, peaks[most-1].Amount)
		}
	}
	var listed []Range
	for _, peak := range slices.SortedFunc(slices.Values(slices.Concat(results...)), fullestFirst) {
		if peak.Amount < certain {
			break
		}
		fresh := peak.Values.without(listed)
		if len(fresh) == 0 {
			continue
		}
		if len(tiers) == 0 || tiers[len(tiers)-1].Amount != peak.Amount {
			tiers = append(tiers, Tier{Amount: peak.Amount})
		}
		tier := &tiers[len(tiers)-1]
		tier.Values, listed = unite(append(tier.Values, fresh...)), unite(append(listed, fresh...))
	}
	return tiers
}

// without returns the parts of a range that are in none of some ascending ranges.
func (r Range) without(others []Range) (parts []Range) {
	for _, other := range others {
		if other.Last < r.First || other.First > r.Last {
			continue
		}
		if r.First < other.First {
			parts = append(parts, Range{r.First, other.First - 1})
		}
		if other.Last >= r.Last {
			return parts
		}
		r.First = other.Last + 1
	}
	return append(parts, r)
}
