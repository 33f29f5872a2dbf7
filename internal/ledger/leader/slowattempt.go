package leader

import (
	"slices"
	"time"
)

// An attempt may make several calls in a row, each of up to longestCall: to claim its ID, or to take ordered holds.
// It holds through one only if that starts within mostHolding of its first hold. So no hold of a sound home lasts 30 seconds.
const mostHolding = 14 * time.Second

func (l *leader) hasHeldLong(a *attempt) bool { return !l.recently(a.heldAt, mostHolding) }

// releaseSlowAttempts ends the holds of those that wait only for the claim of their ID.
// Like an attempt that was vetted, each takes new ones once it has that.
func (l *leader) releaseSlowAttempts() {
	var slow []uint64
	for sequence, a := range l.undecided {
		if a.awaited > 0 && a.votes == 0 && l.hasHeldLong(a) {
			slow = append(slow, sequence)
		}
	}
	slices.Sort(slow)
	for _, sequence := range slow {
		a := l.undecided[sequence]
		l.resolveAttempt(a, false)
		a.vetting = true
	}
}
