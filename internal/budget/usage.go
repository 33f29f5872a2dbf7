package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// A read of many analysts posts no notes. Otherwise the next savepoint would write 40 accounts
// for each who has asked about three years, and hold up the replica for as long as that takes.

// peek returns what an analyst's account on a run would be with their notes posted, or false if they have none there.
func (r *run) peek(analyst Analyst, unposted *notes) (own account, exists bool) {
	if posted := r.accounts[analyst]; posted != nil {
		own, exists = account{used: posted.used, asked: posted.asked, growth: posted.growth}, true
		if posted.wide != nil {
			own.wide = new(*posted.wide)
		}
	}
	if unposted == nil {
		return own, exists
	}
	for _, n := range unposted.list {
		if from, to := offsets(r.number, n.days); from < to && (n.used != 0 || n.wide != 0) {
			own.add(from, to, n)
			exists = true
		}
	}
	return own, exists
}

// Usage sums up Spend: the largest on one day, the total in whole units of rho, and the days with any.
func (t *accountTable) Usage(analyst Analyst, days day.Range) (largest privacy.Rho, total float64, spentDays int) {
	unposted := t.notes[analyst]
	for _, r := range t.overlapping(days) {
		own, _ := r.peek(analyst, unposted)
		from, to := offsets(r.number, days)
		for _, spend := range own.used[from:to] {
			if spend > 0 {
				largest, total, spentDays = max(largest, spend), total+float64(spend), spentDays+1
			}
		}
	}
	return largest, total / float64(privacy.One), spentDays
}
