package budget

import (
	"math"

	"ration/internal/day"
)

// ForceCharge adds spend that has happened already, whatever the policy and the limits. A
// block that it would take past the cap stops at the cap, and so grants nothing more. The
// rest is its excess, which is shown and decides nothing. All of the cost goes on the base.
//
// It reports false, and changes nothing, if a day is not loaded, or if a block that would
// stop at the cap has a hold, whose refund would open it again.
func (b *Book) ForceCharge(claim Claim) bool {
	if b.missing(claim) != nil {
		return false
	}
	for r, i := range b.everyDay(claim.Charged()) {
		if r.held[i] > 0 && claim.CostOn(r.day(i)) > b.cap-r.used[i] {
			return false
		}
	}
	b.Prepare(claim.Charged())
	for r, i := range b.everyDay(claim.Charged()) {
		onDay, cost := claim.Whole().on(day.Range{First: r.day(i), Last: r.day(i)}), claim.CostOn(r.day(i))
		onDay.Cost = min(cost, b.cap-r.used[i])
		onDay.Wide.Cost = min(claim.Wide.Cost, onDay.Cost)
		b.move(onDay, movement{used: 1, spent: 1})
		if excess := min(cost-onDay.Cost, math.MaxInt64-b.cap-r.excess[i]); excess > 0 {
			r.excess[i] += excess
			if claim.Project == 0 {
				b.note(claim.Analyst, note{days: onDay.Days, used: excess})
			}
		}
	}
	return true
}
