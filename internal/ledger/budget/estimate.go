package budget

import (
	"math"

	"ration/internal/privacy"
)

// estimate is a Verdict's Steps and ByChance.
type estimate struct {
	steps    uint32
	byChance bool
}

func (e estimate) after(other estimate) bool {
	return e.steps > other.steps || e.steps == other.steps && e.byChance && !other.byChance
}

// estimate says when unlocking, at its present pace, makes room for the claim on a block that is short.
// It knows nothing of other waiting jobs.
func (t *terms) estimate(r *run, i int, own *account) estimate {
	spent := r.less(t.saved, i, r.used[i]-r.held[i])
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
	steps, byLevel := stepsFor(lacking), t.advances && t.entitlement(r.levels[i], own.taken(i), own.asked[i]) < t.cost
	if t.advances && !byLevel {
		// Steps repay advances first, and then only surplus raises the ceiling.
		unlocked := max(r.unlocked[i], spent)
		steps = min(steps, stepsFor(max(t.cost-t.MaxAdvance()+spent, 2*(spent+t.cost)-t.cap)-unlocked))
	}
	return estimate{uint32(min(steps, math.MaxInt32)), byLevel}
}
