package budget

// Void takes back a charge that nobody has been told of. It and all later ones are given as they were charged.
// No day of a sliced one may have been folded since. If its analyst's own counters have, their account keeps the slice.
func (b *Book) Void(claim Claim, later []Claim) {
	own, ranges := b.ensureAccounts(claim.Analyst), claim.ranges()
	for _, other := range later {
		if other.Analyst == claim.Analyst {
			ranges += other.ranges()
		}
	}
	wasCleared := own.ranges < ranges // see boundOwnCounters
	if !wasCleared {
		own.ranges -= claim.ranges()
	}
	b.moveWhole(claim, movement{used: -1, spent: -1, sparesOwnCounters: wasCleared})
	for r, i := range b.everyDay(claim.Charged()) {
		// What was forced beyond the cap has the first claim on the room.
		moved := min(r.excess[i], b.cap-r.used[i])
		r.used[i], r.excess[i] = r.used[i]+moved, r.excess[i]-moved
	}
}

func (c Claim) ranges() uint32 {
	if c.Sliced.Slice == "" {
		return 0
	}
	return uint32(len(c.Sliced.Slice.Ranges()))
}
