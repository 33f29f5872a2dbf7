package budget

// Void takes back a charge that nobody has been told of, given as it was charged. No day of a sliced one may have been folded since.
// The slice stays in its analyst's own counters, since those may have been.
func (b *Book) Void(claim Claim) {
	b.moveWhole(claim, movement{used: -1, spent: -1})
	for r, i := range b.everyDay(claim.Charged()) {
		// What was forced beyond the cap has the first claim on the room.
		moved := min(r.excess[i], b.cap-r.used[i])
		r.used[i], r.excess[i] = r.used[i]+moved, r.excess[i]-moved
	}
}
