package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

const (
	// StepsPerDay is how often the policies that follow time unlock.
	StepsPerDay = 24
	// fewestSteps is the least number of steps that can open a whole block. A
	// step never stands for more time than that, however far a clock jumped.
	fewestSteps = 16
	million     = 1_000_000
)

// LastStep returns the number and the forecast of the last step applied.
func (b *Book) LastStep() (number uint64, forecast []byte) { return b.step, b.forecast }

// Unlock applies a step and reports whether it was new. A repeated, late or
// nil step does nothing.
func (b *Book) Unlock(step *Step) bool {
	if step.GetNumber() <= b.step {
		return false
	}
	b.step, b.forecast, b.changed = step.Number, step.Forecast, true
	most := b.cap/fewestSteps + 1
	if b.settings.GetPolicy() == PolicyDPFN {
		most = b.cap // arrivals set its pace, and a step may carry any number of them
	}
	days := day.Range{First: day.Day(step.First), Last: day.Day(int(step.First) + len(step.Unlocked) - 1)}
	for r, i := range b.loadedDays(days) {
		wanted := max(r.unlocked[i], privacy.Rho(step.Unlocked[r.day(i)-days.First]))
		r.pace[i] = min(wanted-r.unlocked[i], most, b.cap-r.unlocked[i])
		r.unlocked[i] += r.pace[i]
		r.steps[i]++
		r.changed = true
	}
	return true
}

// UnlockEarly raises what is unlocked of the loaded days among days to at
// least a part of the cap. Repeating it changes nothing.
func (b *Book) UnlockEarly(days day.Range, partsPerMillion uint32) {
	floor := scale(b.cap, int64(min(partsPerMillion, million)), million)
	for r, i := range b.loadedDays(days) {
		if r.unlocked[i] < floor {
			r.unlocked[i], r.changed = floor, true
		}
	}
}
