package budget

import "ration/internal/privacy"

// An entry of the ledger's format 1 does not say whether its job fitted, so every replica decides that
// by the policy of release 0.1.0. This file is that policy. It must never change.

// CheckFormat1 is Check under that policy. Its verdict has no estimate of the wait.
func (b *Book) CheckFormat1(claim Claim) *Verdict {
	if verdict := b.Bar(claim); verdict != nil {
		return verdict
	}
	room, accounts := b.roomInFormat1(claim), b.accountsOf(claim.Analyst)
	for r, i := range b.loadedDays(claim.Days) {
		if room(r, i, accounts.on(r)) < claim.Cost {
			return b.explain(claim, func(r *run, i int, own *account) (privacy.Rho, estimate) { return room(r, i, own), estimate{} })
		}
	}
	return nil
}

func (b *Book) roomInFormat1(claim Claim) func(r *run, i int, own *account) privacy.Rho {
	weight, mostAdvanced := b.settings.Weight(claim.Analyst), b.cap/4
	share := min(scale(b.cap, weight, max(b.totalWeight, weight)), mostAdvanced)
	reach := int64(claim.Days.Len()) * int64(b.rates[claim.Analyst]+b.baseRate+1)
	appetite := scale(claim.Cost, reach, RateDays)
	return func(r *run, i int, own *account) privacy.Rho {
		unused, mine := r.unlocked[i]-r.used[i], own.used[i]
		if b.settings.PolicyName() != PolicyFair {
			return unused
		}
		level := min(scale(r.levels[i], weight, OrdinaryWeight), OpenLevel)
		entitled := level/8 - mine
		if own.asked[i] <= share/2 {
			entitled = level - mine
		}
		switch {
		case mine > 4*level:
		case appetite <= level || level == OpenLevel:
			entitled = claim.Cost
		default:
			entitled = max(entitled, scale(level, RateDays, reach))
		}
		advance := min(entitled, unused+min(mostAdvanced, (b.cap-r.unlocked[i])/2))
		return max(unused, share-max(mine, own.asked[i]), share/2-mine, advance)
	}
}
