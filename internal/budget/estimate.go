package budget

import "math"

// A waiting job is told only what no later job, and no later step, can make false. When it will run is not
// such a thing: later jobs may go first, and every step sets the levels anew. See journal/stated-waits.md.

// estimate is a Verdict's Steps, Ahead, InShare and Reserved.
type estimate struct {
	steps, ahead        uint32
	inShare, isReserved bool
}

// estimate returns the fewest steps that could make room for the claim on a block that is short, and its queue.
func (t *terms) estimate(r *run, i int) estimate {
	spare := r.unreserved(i, r.unlocked[i]) - r.less(t.saved, i, r.used[i]-r.held[i])
	if t.cost <= spare {
		return estimate{}
	}
	lacking, pace := t.cost-spare, t.FastestPace()
	if t.advances {
		// At best, steps repay the block's advances at once, and its level allows the largest new one.
		lacking = t.cost - max(0, spare) - min(t.loan, t.MaxAdvance())
	}
	if t.crowding != nil {
		pace = t.cap/fewestSteps + 1 // what repays other values' advances is spare for this one
	}
	return estimate{steps: uint32(min(max(0, lacking-1)/pace+1, math.MaxInt32)), ahead: r.queue.ahead(i, t.cost)}
}
