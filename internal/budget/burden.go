package budget

import (
	"math"
	"slices"
	"sort"

	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A claim's burden is the part of its cost that the policy holds against it, from 0 to 1. A claim
// with no slice takes its whole cost from everybody, so its burden is 1. A claim on one facility
// mostly uses room that the other facilities have too. docs/scheduler.md has an example, and
// journal/sharing-slices.md has the rules that did worse.
//
// Burdens are only advice, so they may use floating point.

// popularity returns the part of a column's votes that are for a slice's values, with one more
// vote for the claim at hand. It is 1 on a column that nobody else asks about.
func (b *Book) popularity(slice slicing.Slice) float64 {
	votes, inside := b.votes[slice.Column()], 0
	for _, r := range slice.Ranges() {
		before, _ := slices.BinarySearch(votes, r.First)
		inside += sort.Search(len(votes), func(i int) bool { return votes[i] > r.Last }) - before
	}
	return float64(inside+1) / float64(len(votes)+1)
}

// UsualBurden returns how much of its cost a claim adds to a day's spend, if all of its column's values fill evenly.
func (b *Book) UsualBurden(claim Claim) float64 {
	if claim.Sliced.Slice == "" {
		return 1
	}
	return burdenOf(claim, b.popularity(claim.Sliced.Slice))
}

// burdenOf counts the sliced part of a claim's cost at a weight, and the rest in full.
func burdenOf(claim Claim, weight float64) float64 {
	return (float64(claim.Cost-claim.Sliced.Cost) + weight*float64(claim.Sliced.Cost)) / float64(claim.Cost)
}

// crowding is how full a sliced claim finds its column.
type crowding struct {
	claim      Claim
	popularity float64
	// Each day's largest counter in the slice, and in the whole column.
	inSlice, inColumn slicing.Profile
}

func (b *Book) crowdingFor(claim Claim) *crowding {
	if claim.Sliced.Slice == "" {
		return nil
	}
	c := &crowding{claim: claim, popularity: b.popularity(claim.Sliced.Slice)}
	if column := b.byKey[counterKey{tally: tallyUsed, column: claim.Sliced.Slice.Column()}]; column != nil {
		c.inSlice, c.inColumn = column.LargestIn(claim.Sliced.Slice, claim.Days), column.Largest()
	}
	return c
}

// burden returns the claim's burden on a block. It rises as the slice's counter fills.
func (c *crowding) burden(r *run, i int, cap privacy.Rho) float64 {
	cost, largest := float64(c.claim.Sliced.Cost), float64(c.inColumn.At(r.day(i)))
	counter := float64(c.inSlice.At(r.day(i))) + cost

	// What stays under the column's largest counter takes room only from jobs about the same values.
	height := counter / max(counter, largest) / 2
	weight := c.popularity * height * height
	if counter > largest {
		// The rest raises the day's spend. Other values can share that rise, but the less is
		// left of the day, the more the other columns need it.
		above, full := (counter-largest)/cost, counter/max(counter, largest+float64(cap-r.used[i]))
		weight = (1-above)*weight + above*math.Pow(c.popularity, 1-full)
	}
	return burdenOf(c.claim, weight)
}
