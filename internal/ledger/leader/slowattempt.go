package leader

import (
	"slices"
	"time"
)

// An attempt may make several calls in a row, each of up to longestCall: to claim its ID, or to take ordered holds.
// It holds through one only if that starts within mostHolding of its first hold. So no hold of a sound home lasts 30 seconds.
const mostHolding = 14 * time.Second

func (t *termState) hasHeldLong(a *attempt) bool { return !t.recently(a.heldAt, mostHolding) }

// timeFor returns how long a round's call may last. With a vault a vote can take two slow writes, so it gets all the time that its holds have left.
// If that is too little for this vault, the holds last longer: no job across shards could run otherwise.
func (g *gate) timeFor(r *round) time.Duration {
	var held time.Duration
	var holds bool
	for _, a := range r.reserved {
		if a.reserve.GetAttempt() != nil {
			held, holds = max(held, g.now.Sub(a.heldAt).Abs()), true
		}
	}
	if !holds || !g.Attached() {
		return longestCall
	}
	return max(longestCall+max(0, mostHolding-held), longestCall+3*g.vaultCall)
}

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
