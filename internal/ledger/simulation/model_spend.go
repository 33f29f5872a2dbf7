package simulation

import (
	"slices"

	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

// Sliced jobs ask about a few values of a few columns, so that they often share a counter.
const sliceColumns, sliceValues = 2, 3

// A meter is the model's own account of one day. It has a plain counter for each value, and
// shares no arithmetic with the ledger.
type meter struct {
	base        int64
	wide        int64 // the part of base that counts against the patient share
	generations []generation
}

// A generation has the counters of the rows that a day held from one fold until the next.
type generation struct {
	fold     uint64 // the version of the load that began it
	counters [sliceColumns][sliceValues]int64
}

// plus returns the meter with a claim on the rows of some fold added, or with times = -1, taken away.
func (m meter) plus(claim *pb.Claim, fold uint64, times int64) meter {
	m.base += times * (claim.Cost - claim.SlicedCost)
	m.wide += times * claim.WideCost
	slice := slicing.Slice(claim.Slice)
	if slice == "" {
		return m
	}
	m.generations = slices.Clone(m.generations)
	at := slices.IndexFunc(m.generations, func(g generation) bool { return g.fold == fold })
	if at < 0 {
		at, m.generations = len(m.generations), append(m.generations, generation{fold: fold})
	}
	for _, values := range slice.Ranges() {
		for value := values.First; value <= values.Last; value++ {
			m.generations[at].counters[slice.Column()-1][value] += times * claim.SlicedCost
		}
	}
	return m
}

// spend is what the unluckiest row would lose: one with the dearest value of each column in each generation.
func (m meter) spend() int64 {
	total := m.base
	for i := range m.generations {
		for _, column := range m.generations[i].counters {
			total += slices.Max(column[:])
		}
	}
	return total
}

// foldAsOf returns the load that last replaced the day's rows, up to a catalog version.
func (b *block) foldAsOf(version uint64) uint64 { return newestUpTo(b.folds, version) }

// spendWith returns what one of the day's meters would show after a claim on the rows of some version.
func (b *block) spendWith(m meter, claim *pb.Claim, version uint64) int64 {
	return m.plus(claim, b.foldAsOf(version), 1).spend()
}
