package budget

// ForceCharge adds spend that has happened already, whatever the policy and the limits. A
// block that it would take past the cap stops at the cap, and so grants nothing more.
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
		onDay := claim
		onDay.Days.First, onDay.Days.Last = r.day(i), r.day(i)
		b.move(onDay, min(claim.Cost, b.cap-r.used[i]), 0)
	}
	return true
}
