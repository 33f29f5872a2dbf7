package budget

import (
	"iter"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// Restart is how a restore would leave one day.
type Restart struct {
	Day day.Day
	// Spent is what the day's charges come to. The rest of Total is written off.
	Spent, Total privacy.Rho
	// Wide is the most of Total that wide claims can have taken.
	Wide privacy.Rho
}

// Restarts yields each loaded day at its ceiling, or at what it has in use if that is more. The book's open holds
// count at their whole cost, since a restore forgets their slices and their analysts. A day that is not loaded
// has no ceiling, and is yielded only if it has a hold. No claim that has left the shard can have taken a reserve.
func (c *ceilingRules) Restarts(ceilings []byte, holds []Claim) iter.Seq[Restart] {
	return func(yield func(Restart) bool) {
		for r, ceilings := range c.ceilingsIn(ceilings) {
			for i, ceiling := range ceilings {
				total := max(ceiling, r.used[i]) - r.held[i]
				for _, hold := range holds {
					total = min(c.cap, total+hold.CostOn(r.day(i)))
				}
				total = max(r.unreserved(i, total), min(total, r.used[i]))
				if (r.isLoaded(i) || r.held[i] > 0) && !yield(Restart{r.day(i), r.used[i] - r.held[i], total, r.wide.used[i]}) {
					return
				}
			}
		}
	}
}

// Forfeits is Restarts for a shard that has lost its log. It yields each loaded day at its cap, and each
// other day that has a balance, up to the last that a wide claim can have charged, at the patient share.
func (b *Book) Forfeits(last day.Day) iter.Seq[Restart] {
	return func(yield func(Restart) bool) {
		if len(b.runs) == 0 {
			return
		}
		for r, i := range b.everyDay(day.Range{First: b.runs[0].day(0), Last: last}) {
			restart := Restart{r.day(i), r.used[i] - r.held[i], b.cap, max(r.wide.used[i], b.settings.WideLimit(b.cap))}
			if !r.isLoaded(i) {
				restart.Total = max(r.used[i], restart.Wide)
			}
			if !yield(restart) {
				return
			}
		}
	}
}

// HasCounters reports whether any spend is still counted by slice.
func (b *Book) HasCounters() bool {
	for _, column := range b.byKey {
		for _, largest := range column.Largest().Stretches() {
			if largest > 0 {
				return true
			}
		}
	}
	return false
}

// WriteOff makes each day's total its base, with no counters. Every hold on those days must have been dropped.
// Nobody knows who spent what is written off, so it counts against every analyst's limit. So do the largest
// counters, since forgotten jobs on other values may have lain under them, and raised no total.
// The counters may be kept only if no job can have been forgotten. What is written off then goes under them.
func (b *Book) WriteOff(restarts []Restart, keepsCounters bool) {
	for key, column := range b.byKey {
		if key.tally != tallySpent || b.allowance != nil && b.allowance.None() {
			continue
		}
		for days, largest := range column.Largest().Stretches() {
			for r, i := range b.loadedDays(days) {
				r.againstLimits[i] += largest
			}
		}
	}
	for _, restart := range restarts {
		for r, i := range b.everyDay(day.Range{First: restart.Day, Last: restart.Day}) {
			lost := max(0, restart.Total-r.used[i])
			r.used[i], r.writtenOff[i] = r.used[i]+lost, r.writtenOff[i]+lost
			r.againstLimits[i] += lost
			r.wide.used[i] = min(r.wide.used[i]+lost, restart.Wide)
		}
	}
	for _, r := range b.runs {
		r.vaulted, r.changed = vaulted{writtenOff: r.writtenOff, againstLimits: r.againstLimits}, true
	}
	if !keepsCounters {
		b.clearCounters(slicing.AllDays, func(counterKey) bool { return true })
	}
}
