package budget

import "math"

// ForceCharge adds spend that has happened already, whatever the policy and the limits. A
// block that it would take past the cap stops at the cap, and so grants nothing more. The
// rest is its excess, which is shown and decides nothing. All of the cost goes on the base.
//
// It reports false, and changes nothing, if a day is not loaded, or if a block that would
// stop at the cap has a hold, whose refund would open it again.
func (b *Book) ForceCharge(claim Claim) bool {
	if b.missing(claim.Days) != nil {
		return false
	}
	for r, i := range b.loadedDays(claim.Days) {
		if r.held[i] > 0 && claim.Cost > b.cap-r.used[i] {
			return false
		}
	}
	for r, i := range b.loadedDays(claim.Days) {
		onDay := claim.Whole()
		onDay.Days.First, onDay.Days.Last = r.day(i), r.day(i)
		onDay.Cost = min(claim.Cost, b.cap-r.used[i])
		b.move(onDay, movement{used: 1, spent: 1})
		if excess := min(claim.Cost-onDay.Cost, math.MaxInt64-b.cap-r.excess[i]); excess > 0 {
			r.excess[i] += excess
			b.note(claim.Analyst, note{days: onDay.Days, used: excess})
		}
	}
	return true
}
