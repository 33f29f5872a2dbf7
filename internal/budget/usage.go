package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// A read of many analysts posts no notes. Otherwise the next savepoint would write
// the accounts of them all, and hold up the replica for as long as that takes.

// peek copies what an analyst's account on a run would be with their notes posted. It leaves proposals out.
func (t *accountTable) peek(own *accounts, number day.Run, into *account) {
	t.read(own, number, into)
	for _, n := range own.notes {
		if from, to := offsets(number, n.days); from < to {
			into.used.add(from, to, n.used)
			into.wide.add(from, to, n.wide)
		}
	}
}

// Usage sums up Spend: the largest on one day, the total in whole units of rho, and the days with any.
func (t *accountTable) Usage(analyst Analyst, days day.Range) (largest privacy.Rho, total float64, spentDays int) {
	accounts, own := t.peekAccounts(analyst), account{}
	for _, r := range t.overlapping(days) {
		t.peek(accounts, r.number, &own)
		from, to := offsets(r.number, days)
		for _, spend := range own.used[from:to] {
			if spend > 0 {
				largest, total, spentDays = max(largest, spend), total+float64(spend), spentDays+1
			}
		}
	}
	return largest, total / float64(privacy.One), spentDays
}
