package budget

import (
	"math"

	"ration/internal/privacy"
)

// stepsPerThousandth is the median number of steps that jobs in simulated
// traces waited for each thousandth by which they were above the level.
const stepsPerThousandth = 6

// stepsUntilRoom estimates when a block that is short will take the claim.
func (t *terms) stepsUntilRoom(r *run, i int, own *account) uint32 {
	spent := r.used[i] - r.held[i]
	lacking := spent + t.cost - r.unlocked[i]
	if lacking <= 0 {
		return 0
	}
	// Before its first step a block has no pace, and an even one is the best guess.
	life := privacy.Rho(t.settings.Horizon() * StepsPerDay)
	pace := r.pace[i]
	if r.steps[i] == 0 || pace == 0 && !t.advances {
		pace = max(pace, t.cap/life)
	}
	stepsFor := func(lacking privacy.Rho) privacy.Rho { return min(max(0, lacking)/max(1, pace)+1, life) }
	steps := stepsFor(lacking)
	if t.advances {
		// Steps repay advances first, and then only surplus raises the ceiling.
		unlocked := max(r.unlocked[i], spent)
		byAdvance := stepsFor(max(t.cost-t.MaxAdvance()+spent, 2*(spent+t.cost)-t.cap) - unlocked)
		if allowed := t.entitlement(r.levels[i], own.used[i], own.asked[i]); allowed < t.cost {
			byAdvance = max(byAdvance, stepsToRise(allowed, t.cost))
		}
		steps = min(steps, byAdvance)
	}
	return uint32(min(steps, math.MaxInt32))
}

// stepsToRise guesses how long a level takes to drift up from allowing one cost
// to allowing another.
func stepsToRise(allowed, cost privacy.Rho) privacy.Rho {
	return 1 + stepsPerThousandth*(min(scale(cost, 1000, int64(max(1, allowed))), million)-1000)
}
