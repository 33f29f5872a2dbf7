package bench

import (
	"ration/client"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// steps has each day's amount, less that of the day before.
type steps map[day.Day]privacy.Rho

func (s steps) add(days day.Range, amount privacy.Rho) {
	s[days.First] += amount
	s[days.Last+1] -= amount
}

// before returns the amount of the day before.
func (s steps) before(of day.Day) (amount privacy.Rho) {
	for d, step := range s {
		if d < of {
			amount += step
		}
	}
	return amount
}

// spendOf returns by how much some claims raise each day's base, and the largest of each column's counters.
func spendOf(claims []budget.Claim, counters map[uint32]*slicing.Counters) (base, sliced steps) {
	base, sliced = steps{}, steps{}
	for _, claim := range claims {
		base.add(claim.Days, claim.Cost-claim.Sliced.Cost-claim.Wide.Cost)
		base.add(claim.Wide.Days, claim.Wide.Cost)
		if column := claim.Sliced.Slice.Column(); column != 0 {
			if counters[column] == nil {
				counters[column] = new(slicing.Counters)
			}
			for days, rise := range counters[column].Add(claim.Sliced.Slice, claim.Days, claim.Sliced.Cost).Stretches() {
				sliced.add(days, rise)
			}
		}
	}
	return base, sliced
}

// checkSpend requires every block to have paid for each answer once. That is exact for a day that had
// spent nothing. Earlier spend may hide the rise of a counter, by no more than itself. Others may be
// spending too when replays run side by side.
func (c *checker) checkSpend(before, after client.Budget) {
	counters := map[uint32]*slicing.Counters{}
	chargedBase, chargedSliced := spendOf(c.charged, counters)
	unsureBase, unsureSliced := spendOf(c.unsure, counters)
	var base, sliced, unsure privacy.Rho
	for i, block := range after.Blocks {
		d, earlier := block.Day, privacy.Rho(0)
		if i == 0 { // a wide charge starts before the replay's days
			base, unsure = chargedBase.before(d), unsureBase.before(d)
		}
		base, sliced, unsure = base+chargedBase[d], sliced+chargedSliced[d], unsure+unsureBase[d]+unsureSliced[d]
		if i < len(before.Blocks) {
			earlier = before.Blocks[i].Spent - before.Blocks[i].Shared
		}
		if rise := block.Spent - block.Shared - earlier; rise+block.Held < base+max(0, sliced-earlier) || rise > base+sliced+unsure && c.StartAt.IsZero() {
			c.fail("%s was charged %s for answers that cost %s", d, rise, base+sliced)
		}
		c.Blocks++
	}
}
