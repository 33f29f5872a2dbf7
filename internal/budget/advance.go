package budget

import "ration/internal/privacy"

// fewestSharers keeps the first analysts of a cluster from drawing a block's
// whole life in advance: an equal share is at most a quarter of the cap.
const fewestSharers = 4

// terms are the rules for one analyst's claims.
type terms struct {
	cap      privacy.Rho
	share    privacy.Rho
	advances bool
	limited  bool
	limit    privacy.Rho
}

// Share returns an analyst's equal share of one block's cap, by weight.
func (b *Book) Share(analyst Analyst) privacy.Rho {
	weight := b.settings.Weight(analyst)
	return scale(b.cap, weight, max(b.totalWeight, weight))
}

func (b *Book) termsFor(analyst Analyst) terms {
	t := terms{cap: b.cap, share: min(b.Share(analyst), b.cap/fewestSharers), advances: b.settings.PolicyName() == PolicyFair}
	t.limit, t.limited = b.settings.Limit(analyst)
	return t
}

// allow reports whether a block can take a cost of at most its cap from an
// analyst who already has own on it.
func (t *terms) allow(unlocked, used, own, cost privacy.Rho) bool {
	switch {
	case used+cost > t.cap, t.limited && own+cost > t.limit:
		return false
	case used+cost <= unlocked:
		return true
	case !t.advances:
		return false
	case own+cost <= t.share:
		return true
	}
	return own+cost <= (t.cap-unlocked)/10-max(0, used-unlocked)
}
