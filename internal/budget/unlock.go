package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

const (
	// StepsPerDay is how often the policies that follow time unlock.
	StepsPerDay = 24
	// ShortestLifeDays is the least time over which the default policy unlocks a cap, whatever the block's age.
	// So a late load, or a far-future one that ages every block, opens none at once.
	ShortestLifeDays = 90
	// fewestSteps is the least number of steps that can open a whole block. A
	// step never stands for more time than that, however far a clock jumped.
	fewestSteps = 16
	million     = 1_000_000
)

// FastestPace returns the most that the policy unlocks of a block in one step, besides repaying advances.
func (b *Book) FastestPace() privacy.Rho {
	days := ShortestLifeDays
	if b.settings.PolicyName() != PolicyFair {
		days = b.settings.PolicyParameter()
	}
	return b.cap/privacy.Rho(days*StepsPerDay) + 1
}

// LastStep returns the number and the forecast of the last step applied.
func (b *Book) LastStep() (number uint64, forecast []byte) { return b.step, b.forecast }

// Unlock applies a step and reports whether it was new. A repeated, late or
// nil step does nothing.
func (b *Book) Unlock(step *Step) bool {
	if step.GetNumber() <= b.step {
		return false
	}
	b.step, b.forecast, b.changed = step.Number, step.Forecast, true
	clear(b.rates)
	clear(b.votes)
	b.absorbOutlook(step.Outlook)
	most := b.cap/fewestSteps + 1
	if b.settings.GetPolicy() == PolicyDPFN {
		most = b.cap // in an earlier release's log, a step carries any number of arrivals
	}
	days := day.Range{First: day.Day(step.First), Last: day.Day(int(step.First) + len(step.Unlocked) - 1)}
	for r, i := range b.loadedDays(days) {
		at := int(r.day(i) - days.First)
		r.raise(i, min(privacy.Rho(step.Unlocked[at]), r.unlocked[i]+most, b.cap))
		if at < len(step.Levels) && step.Levels[at] > 0 {
			r.levels[i] = min(privacy.Rho(step.Levels[at]), OpenLevel)
		}
		if at < len(step.WideLevels) {
			r.wide.levels[i] = min(privacy.Rho(step.WideLevels[at]), OpenLevel)
		}
	}
	for _, ask := range step.Asks {
		b.recordAsk(ask.Claim())
	}
	return true
}

// raise is one step of unlocking on one block.
func (r *run) raise(i int, unlocked privacy.Rho) {
	r.unlocked[i] = max(r.unlocked[i], unlocked)
	r.steps[i]++
	r.changed = true
}

// UnlocksByArrival reports whether the policy is DPF-N, under which jobs unlock and steps do not.
func (b *Book) UnlocksByArrival() bool {
	return b.settings.Paced() && b.settings.GetPolicy() == PolicyDPFN
}

// UnlockForArrival unlocks 1/N of the cap of each of a new job's days, if that is the policy.
func (b *Book) UnlockForArrival(days day.Range) {
	if b.UnlocksByArrival() {
		b.UnlockPart(days, int64(b.settings.PolicyParameter()))
	}
}

// UnlockPart unlocks one of so many equal parts of the cap of each day, whatever the policy.
func (t *blockTable) UnlockPart(days day.Range, parts int64) {
	n := privacy.Rho(parts)
	for r, i := range t.loadedDays(days) {
		r.raise(i, min(r.unlocked[i]+(t.cap+n-1)/n, t.cap))
	}
}

// Claim returns what was asked.
func (a *Ask) Claim() Claim {
	return Claim{
		Analyst: Analyst(a.Analyst), Days: day.Range{First: day.Day(a.First), Last: day.Day(a.Last)}, Cost: privacy.Rho(a.Cost),
		Sliced: slicing.Part{Slice: slicing.Slice(a.Slice), Cost: privacy.Rho(a.SlicedCost)},
		Wide:   NewWide(a.WideFirst, a.WideLast, a.WideCost),
	}
}

// recordAsk adds a claim to what its analyst has asked. One that is too large
// for any advance is a mistake more often than not, and is not held against them.
// Nor is a sliced part, since claims on many values may together need no more than one of them.
func (b *Book) recordAsk(claim Claim) {
	if claim.Cost <= 0 || claim.Cost > b.MaxAdvance() {
		return
	}
	charged := claim.Charged()
	for _, days := range []day.Range{{First: charged.First, Last: claim.Days.First - 1}, claim.Days, {First: claim.Days.Last + 1, Last: charged.Last}} {
		b.ask(claim.Analyst, days.Intersect(charged), claim.CostOn(days.Intersect(charged).First)-claim.Sliced.Cost)
	}
}

func (b *Book) absorbOutlook(outlook *Outlook) {
	if outlook.GetFreshLevel() > 0 {
		b.freshLevel = min(privacy.Rho(outlook.FreshLevel), OpenLevel)
	}
	for _, votes := range outlook.GetVotes() {
		b.votes[votes.Column] = votes.Values
	}
	b.baseRate = min(outlook.GetBaseRate(), maxRate)
	for i := range min(len(outlook.GetAnalysts()), len(outlook.GetRates())) {
		b.rates[Analyst(outlook.Analysts[i])] = min(outlook.Rates[i], maxRate)
	}
}

// UnlockEarly raises what is unlocked of the loaded days among days to at
// least a part of the cap. Repeating it changes nothing.
func (t *blockTable) UnlockEarly(days day.Range, partsPerMillion uint32) {
	floor := scale(t.cap, int64(min(partsPerMillion, million)), million)
	for r, i := range t.loadedDays(days) {
		if r.unlocked[i] < floor {
			r.unlocked[i], r.changed = floor, true
		}
	}
}
