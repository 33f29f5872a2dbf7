package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

const (
	// OpenLevel is the level of a block that nobody need be turned away from.
	OpenLevel = 2 * privacy.MaxRho
	// RateDays is the period over which an analyst's jobs are counted. It is
	// about a block's life, so that an appetite compares with a block's cap.
	RateDays = 1000
	maxRate  = 1 << 30

	// A block's advance is at most its cap over advanceParts, and so is an equal
	// share. That keeps a cluster's first analysts from drawing a block's life.
	advanceParts = 4
	// Until a step has seen demand, the level is the cap over firstLevelParts.
	firstLevelParts = 10
	// Within one step, a level lends one analyst at most so many shares, or the first level if that is more.
	loanShares = 32
	// An analyst can have the level over floorParts whatever their appetite, and
	// nothing more once they have ceilingLevels times the level.
	floorParts    = 8
	ceilingLevels = 4
)

// Share returns an analyst's equal share of one block's cap, by weight.
func (b *Book) Share(analyst Analyst) privacy.Rho {
	weight := b.settings.Weight(analyst)
	return scale(b.cap, weight, max(b.totalWeight, weight))
}

// ShareOn returns the share that every one of some days can give an analyst, counting what they
// have had. It is less on a day that has projects, or has or awaits shared tables, or that others have all but used up.
func (b *Book) ShareOn(analyst Analyst, days day.Range) privacy.Rho {
	whole := b.Share(analyst)
	least, accounts := whole, b.accountsOf(analyst)
	for r, i := range b.loadedDays(days) {
		common := r.common(i, b.cap, b.cap)
		shared := min(common, max(r.shared[i], b.settings.SharedDue(common, r.day(i), b.newest)))
		least = min(least, b.Beside(b.cap-common+shared, whole), r.unreserved(i, b.cap)-r.used[i]+accounts.on(r).used[i])
	}
	return least
}

// Beside returns what is left of a share on a block where shared tables take some of the cap.
func (b *Book) Beside(shared, share privacy.Rho) privacy.Rho {
	return scale(share, int64(b.cap-shared), int64(max(1, b.cap)))
}

// OrdinaryShare returns what an analyst of ordinary weight may always draw.
func (b *Book) OrdinaryShare() privacy.Rho {
	return min(scale(b.cap, OrdinaryWeight, max(b.totalWeight, OrdinaryWeight)), b.MaxAdvance())
}

// MaxAdvance returns the most that one claim can draw on a locked block.
func (b *Book) MaxAdvance() privacy.Rho { return b.cap / advanceParts }

// Available returns, for each of Blocks(days), the largest cost that the block
// would take from the analyst in a claim on those days. It takes no less in a
// claim on fewer.
func (b *Book) Available(analyst Analyst, days day.Range) (available []privacy.Rho) {
	terms, accounts := b.termsFor(Claim{Analyst: analyst, Days: days, Cost: b.cap}), b.accountsOf(analyst)
	for r, i := range b.loadedDays(days) {
		available = append(available, max(0, terms.room(r, i, accounts.on(r))))
	}
	return available
}

// terms are the rules for one claim.
type terms struct {
	*Book
	cost       privacy.Rho
	advances   bool
	isPurchase bool // of a shared table
	alone      bool // it leaves proposals out
	weight     int64
	share      privacy.Rho
	loan       privacy.Rho // see loanShares
	limit      privacy.Rho
	// reach is the claim's days times the analyst's jobs in RateDays.
	reach int64
	// appetite is what the analyst would take of every block over its life if
	// all their jobs were like this one: cost × days × jobs a day.
	appetite privacy.Rho
	// saved is what the claim's slice saves each block, and savedOwn what it saves the analyst's account.
	saved, savedOwn slicing.Profile
	crowding        *crowding // nil if the claim has no slice
}

func (b *Book) termsFor(claim Claim) terms {
	t := terms{Book: b, cost: claim.Cost, advances: b.settings.PolicyName() == PolicyFair, weight: b.settings.Weight(claim.Analyst)}
	t.limit, t.saved, t.savedOwn = b.limitOf(claim), b.saving(tallyUsed, claim), b.saving(tally(claim.Analyst), claim)
	t.isPurchase = claim.Analyst == Buyer
	if t.advances {
		t.share = min(b.Share(claim.Analyst), b.MaxAdvance())
		t.reach = int64(claim.Charged().Len()) * int64(b.rates[claim.Analyst]+b.baseRate+1)
		t.appetite = scale(max(0, claim.Cost), t.reach, RateDays)
		t.loan, t.crowding = max(b.cap/firstLevelParts, min(scale(t.share, loanShares, 1), b.cap)), b.crowdingFor(claim)
	}
	return t
}

// room returns the largest cost that a block would take from the analyst on
// these days. It stops looking once it has found room for the claim's own.
//
// What is unlocked and unused is anyone's. Beyond that, an analyst may draw in
// advance:
//
//   - up to an equal share of what projects leave, or half of one once they have asked the block for more
//     than that (which counts the claim itself, if it has waited over a step);
//   - within the bounds on the block's advance and on their part of it, what its level entitles them to.
//
// A lower level, a higher rate or more spend never gives more room, which is
// what lets a pass rule jobs out before it has read their analysts' accounts.
func (t *terms) room(r *run, i int, own *account) privacy.Rho {
	used, mine := r.less(t.saved, i, r.used[i]+r.proposed[i]), r.less(t.savedOwn, i, own.taken(i))
	if t.alone {
		used, mine = r.less(t.saved, i, r.used[i]), r.less(t.savedOwn, i, own.used[i])
	}
	open, unlocked := r.unreserved(i, t.cap), r.unreserved(i, r.unlocked[i])
	room := unlocked - used
	if t.isPurchase {
		room = t.cap // it unlocks what it spends
	} else if t.advances {
		room = max(room, modest(r.common(i, t.share, t.cap), own.asked[i])-mine)
		if room < t.cost {
			lent := min(mine, used-unlocked) // at most this much of the block's advance is the analyst's
			room = max(room, min(t.entitlement(r, i, r.levels[i], mine, own.asked[i]), t.ceiling(r, i)-used, t.loan-lent))
		}
	}
	return r.inOutage(i, min(room, open-used, t.limit-r.againstLimits[i]-mine), t.saved)
}

// modest returns what an analyst may have of a block whatever its level, given what they have asked of it.
func modest(share, asked privacy.Rho) privacy.Rho {
	if asked > share {
		return share / 2
	}
	return share
}

// ceiling returns how much of a block may be in use once the level has let a
// claim draw on it. Half of what is locked and not reserved stays for modest claims, whatever
// the scheduler has said.
func (t *terms) ceiling(r *run, i int) privacy.Rho {
	unlocked := r.unreserved(i, r.unlocked[i])
	return unlocked + min(r.common(i, t.MaxAdvance(), t.cap), (r.unreserved(i, t.cap)-unlocked)/2)
}

// entitlement returns the largest cost that one of a block's levels allows an analyst
// who has mine on it.
func (t *terms) entitlement(r *run, i int, level, mine, asked privacy.Rho) privacy.Rho {
	if t.weight != OrdinaryWeight {
		level = min(scale(level, t.weight, OrdinaryWeight), OpenLevel)
	}
	most := level/floorParts - mine
	if asked <= t.share/2 {
		// Someone who has asked little of this block is judged by cost alone, so
		// that small jobs from those who have had more cannot starve a large one.
		most = level - mine
	}
	if t.crowding != nil {
		// A claim with a tenth of the burden may have ten times the appetite.
		level = privacy.Rho(min(float64(level)/t.crowding.burden(r, i, t.cap), float64(OpenLevel)))
	}
	switch {
	case mine > ceilingLevels*level:
		return most
	case t.appetite <= level || level == OpenLevel:
		return t.cost
	}
	return max(most, scale(level, RateDays, t.reach))
}
