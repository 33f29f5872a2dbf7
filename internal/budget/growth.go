package budget

import (
	"iter"

	"ration/internal/day"
)

// The days' counters are never dropped, and one cheap claim with 64 ranges can add thousands of
// steps to them. So each run counts the steps that claims have added, in all and for each analyst.
// An analyst who has added too many is charged on the base there, which takes no memory. Crowding bounds the sum of all runs.
const (
	// mostGrowth is the number of steps after which a run takes no more slices.
	mostGrowth = 1 << 18
	// An analyst stops once they have added one part in growthParts of what the run has left.
	growthParts = 32
	// A slice of up to smallSpans adds few steps for each job that is paid, so those stop later. That is any list of so
	// many codes, or any range of up to 512 values. One account may well ask about 20,000 codes, or about 200 facilities every day.
	smallSpans, smallParts = 16, 4
)

// OnBase reports whether the book would put all of a new claim's cost on the base, though the claim has a slice.
// Such a hold must be settled or refunded as Claim.Whole.
func (b *Book) OnBase(claim Claim) bool {
	if claim.Sliced.Slice == "" {
		return false
	}
	isSmall := claim.Sliced.Slice.Spans() <= smallSpans
	// Each shard counts a claim's steps on the last of its own runs, so an earlier one that is full does not matter.
	counted := day.Range{First: (claim.Days.Last.Run() - day.Run(b.allShards-1)).Days().First, Last: claim.Days.Last}
	for _, r := range b.overlapping(claim.Days.Intersect(counted)) {
		parts := max(b.crowding, r.crowding).growthParts(isSmall)
		if parts == 0 || parts*b.peekAccounts(claim.Analyst).growth[r.number] >= mostGrowth-r.growth { // growth is never in a note
			return true
		}
	}
	return false
}

// asCharged returns a new claim as the book would charge it.
func (b *Book) asCharged(claim Claim) Claim {
	if b.OnBase(claim) {
		return claim.Whole()
	}
	return claim
}

// portions yields a new claim's days, with the claim as it would be charged on them. Each shard decides that
// for its own days, so only a wide claim, or a copy of several shards' books, can have more than one portion.
func (b *Book) portions(claim Claim) iter.Seq2[day.Range, Claim] {
	return func(yield func(day.Range, Claim) bool) {
		if claim.IsWide() && claim.isProperlyWide() {
			claim.widePortions(yield)
			return
		}
		if charged := b.asCharged(claim); charged == claim || !b.scratch || b.allShards == 1 {
			yield(claim.Days, charged)
			return
		}
		for number, days := range claim.Days.Runs() {
			shardsLast, charged := claim.Days.Last.Run()-(claim.Days.Last.Run()-number)%day.Run(b.allShards), claim
			if b.OnBase(claim.on(shardsLast.Days())) {
				charged = claim.Whole()
			}
			if !yield(days, charged) {
				return
			}
		}
	}
}

func (c Claim) on(days day.Range) Claim {
	c.Days = days
	return c
}

// addGrowth counts the steps that a claim has added, or its refund has removed, on the last of its runs.
func (b *Book) addGrowth(analyst Analyst, days day.Range, steps int64) {
	if runs := b.overlapping(days); steps != 0 && len(runs) > 0 && !b.scratch {
		r := runs[len(runs)-1]
		r.growth, r.changed = r.growth+b.grow(analyst, r.number, steps), true
	}
}
