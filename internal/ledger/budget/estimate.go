package budget

import (
	"math"

	"ration/internal/privacy"
)

// A claim that is p percent above a level waits for a median of
// stepsPerPercent × p + stepsPerSquarePercent × p², in simulated traces.
const (
	stepsPerPercent       = 8
	stepsPerSquarePercent = 12
)

// estimate is a Verdict's Steps and ByChance.
type estimate struct {
	steps    uint32
	byChance bool
}

func (e estimate) after(other estimate) bool {
	return e.steps > other.steps || e.steps == other.steps && e.byChance && !other.byChance
}

// estimate says when a block that is short is likely to take the claim.
func (t *terms) estimate(r *run, i int, own *account) estimate {
	spent := r.used[i] - r.held[i] + r.proposed[i]
	lacking := spent + t.cost - r.unlocked[i]
	if lacking <= 0 {
		return estimate{}
	}
	// Before its first step a block has no pace, and an even one is the best guess.
	life := privacy.Rho(t.settings.Horizon() * StepsPerDay)
	pace := r.pace[i]
	if r.steps[i] == 0 || pace == 0 && !t.advances {
		pace = max(pace, t.cap/life)
	}
	stepsFor := func(lacking privacy.Rho) privacy.Rho { return min(max(0, lacking)/max(1, pace)+1, life) }
	steps, byChance := stepsFor(lacking), false
	if t.advances {
		// Steps repay advances first, and then only surplus raises the ceiling.
		unlocked := max(r.unlocked[i], spent)
		byAdvance := stepsFor(max(t.cost-t.MaxAdvance()+spent, 2*(spent+t.cost)-t.cap) - unlocked)
		toRise := stepsToRise(t.entitlement(r.levels[i], own.taken(i), own.asked[i]), t.cost)
		byChance = byAdvance <= toRise && toRise < steps
		steps = min(steps, max(byAdvance, toRise))
	}
	return estimate{uint32(min(steps, math.MaxInt32)), byChance}
}

// stepsToRise guesses how long a level takes to drift up from allowing one cost
// to allowing another.
func stepsToRise(allowed, cost privacy.Rho) privacy.Rho {
	if allowed >= cost {
		return 0
	}
	thousandths := min(scale(cost, 1000, int64(max(1, allowed))), million) - 1000
	return 1 + stepsPerPercent*thousandths/10 + stepsPerSquarePercent*thousandths*thousandths/100
}
