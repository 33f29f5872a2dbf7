package budget

import (
	"math"

	"ration/internal/privacy"
)

// stepsUnknown is the estimate of a claim that is judged by the first level. The first step that sees demand sets
// every level anew, and nobody can foresee how. It ranks after every estimate but "never".
const stepsUnknown = math.MaxInt32 - 1

// IsTooEarly reports whether the verdict's Steps say nothing yet.
func (v *Verdict) IsTooEarly() bool { return v.Steps == stepsUnknown }

// estimate is a Verdict's Steps and ByChance.
type estimate struct {
	steps    uint32
	byChance bool
}

func (e estimate) after(other estimate) bool {
	return e.steps > other.steps || e.steps == other.steps && e.byChance && !other.byChance
}

// estimate says when unlocking, at its present pace, makes room for the claim on a block that is short,
// and for the waiting jobs that are ahead of it.
func (t *terms) estimate(r *run, i int, own *account) estimate {
	spent := r.less(t.saved, i, r.used[i]-r.held[i])
	if spent+t.cost <= r.unlocked[i] {
		return estimate{}
	}
	// Before its first step a block has no pace, and an even one is the best guess.
	life := privacy.Rho(t.settings.Horizon() * StepsPerDay)
	pace := r.pace[i]
	if r.steps[i] == 0 || pace == 0 && !t.advances {
		pace = max(pace, t.cap/life)
	}
	stepsFor := func(lacking privacy.Rho) privacy.Rho { return min(max(0, lacking)/max(1, pace)+1, life) }
	needed := t.cost + r.queue.ahead(i, t.cost, t.cap)
	mine := r.less(t.savedOwn, i, own.taken(i))
	byLevel := t.advances && t.entitlement(r, i, mine, own.asked[i]) < t.cost
	if needed > t.cap-spent {
		return estimate{math.MaxInt32, byLevel}
	}
	steps := stepsFor(spent + needed - r.unlocked[i])
	if t.advances && t.cost <= t.MaxAdvance() && r.levels[i] == t.cap/firstLevelParts {
		return estimate{steps: stepsUnknown}
	}
	if t.advances && !byLevel {
		// Steps repay advances first, and then only surplus raises the ceiling.
		unlocked, advance := max(r.unlocked[i], spent), min(t.loan+needed-t.cost, t.MaxAdvance())
		repaying := max(0, spent+needed-t.ceiling(r.unlocked[i]))/(t.cap/fewestSteps+1) + 1
		steps = min(steps, max(repaying, stepsFor(max(spent+needed-advance, 2*(spent+needed)-t.cap)-unlocked)))
	}
	return estimate{uint32(min(steps, math.MaxInt32)), byLevel}
}
