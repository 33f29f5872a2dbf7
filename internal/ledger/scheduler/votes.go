package scheduler

import (
	"cmp"
	"slices"

	"ration/internal/budget"
	"ration/internal/slicing"
)

// Books price a slice by how many analysts want its values. So each analyst has one vote on each
// column, for a value of their latest slice of it. A thousand jobs still give one vote.

// mostVoters bounds each column's votes, which every step carries. Those who asked last are kept.
const mostVoters = 512

// learnVote moves the vote of a sliced claim's analyst.
func (f *Forecast) learnVote(claim budget.Claim) {
	column, analyst := claim.Sliced.Slice.Column(), uint32(claim.Analyst)
	at, known := slices.BinarySearchFunc(f.Ballots, column, func(b *Ballot, column uint32) int { return cmp.Compare(b.Column, column) })
	if !known {
		f.Ballots = slices.Insert(f.Ballots, at, &Ballot{Column: column})
	}
	ballot := f.Ballots[at]
	if ballot.drop(analyst); len(ballot.Analysts) == mostVoters {
		ballot.drop(ballot.Analysts[0])
	}
	ballot.Analysts = append(ballot.Analysts, analyst)
	ballot.Values = append(ballot.Values, oneValueOf(claim.Sliced.Slice, scatter(uint64(analyst))>>32))
}

func (b *Ballot) drop(analyst uint32) {
	if at := slices.Index(b.Analysts, analyst); at >= 0 {
		b.Analysts, b.Values = slices.Delete(b.Analysts, at, at+1), slices.Delete(b.Values, at, at+1)
	}
}

// oneValueOf returns the value that lies some way through a slice, where 2³² is the whole way.
func oneValueOf(slice slicing.Slice, way uint64) uint32 {
	ranges, values := slice.Ranges(), uint64(0)
	for _, r := range ranges {
		values += uint64(r.Last-r.First) + 1
	}
	skipped := values * way >> 32
	for skipped > uint64(ranges[0].Last-ranges[0].First) {
		skipped, ranges = skipped-uint64(ranges[0].Last-ranges[0].First)-1, ranges[1:]
	}
	return ranges[0].First + uint32(skipped)
}

// votes returns the ballots as books need them.
func (f *Forecast) votes() (votes []*budget.Votes) {
	for _, ballot := range f.Ballots {
		votes = append(votes, &budget.Votes{Column: ballot.Column, Values: slices.Sorted(slices.Values(ballot.Values))})
	}
	return votes
}
