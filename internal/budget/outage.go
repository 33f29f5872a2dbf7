package budget

import (
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// In an outage of the vault, a day's exposure must stay within its logged ceiling. Exposure is what the day
// has in use. Under a limited allowance, every claim that the vault may lack counts at its whole cost. A sliced
// claim of 5 that raised its day's total by 2 has saved 3, so exposure then includes the savings of such claims.

// vaulted is the part of a run that only a vault or a restore fills.
type vaulted struct {
	ceilings amounts // as logged
	savings  recent
	// returned has left reserves unspent, and a restore would put it back. cap is the book's, if there is any.
	returned                    recent
	cap                         privacy.Rho
	writtenOff                  amounts // the part of what is spent that restores added
	againstLimits               amounts // the most that any one analyst can have spent, of what restores have forgotten
	outage, barred, countsWhole bool    // see SetReach
}

// recent has amounts that the vault may not know of: those of the present period, and of the one before. See StartSavingsPeriod.
type recent struct{ present, earlier amounts }

func (a *recent) on(i int) privacy.Rho { return a.present[i] + a.earlier[i] }

// headroom returns how much a day's exposure may still rise. A restore writes off none of the reserves, so it stops at those too.
func (r *run) headroom(i int) privacy.Rho {
	most := r.unreserved(i, r.ceilings[i])
	if returned := r.returned.on(i); returned > 0 {
		most = min(most, r.unreserved(i, r.cap)-returned)
	}
	return most - r.used[i] - r.savings.on(i)
}

// inOutage limits some room for a claim to what could leave the shard at once. saved is what its slice saves.
func (r *run) inOutage(i int, room privacy.Rho, saved slicing.Profile) privacy.Rho {
	if !r.outage {
		return room
	}
	if r.barred {
		return min(room, 0)
	}
	if r.countsWhole {
		saved = nil
	}
	return min(room, r.headroom(i)-r.less(saved, i, r.proposed[i]))
}

func (c *ceilingRules) countsWhole() bool { return c.allowance != nil && c.allowance.Limited }

// addSavings stops at the cap, where no headroom is left anyway.
func (c *ceilingRules) addSavings(days day.Range, saved privacy.Rho) {
	if !c.countsWhole() {
		return
	}
	for r, i := range c.loadedDays(days) {
		r.savings.present[i], r.changed = min(c.cap, r.savings.present[i]+saved), true
	}
}

// HasSavings reports whether StartSavingsPeriod has anything to forget.
func (c *ceilingRules) HasSavings() bool { return slices.ContainsFunc(c.runs, (*run).hasSavings) }

func (r *run) hasSavings() bool { return r.savings != recent{} || r.returned != recent{} }

// StartSavingsPeriod forgets the savings and the returns from before its last call. The vault must have every claim up to that call.
func (c *ceilingRules) StartSavingsPeriod() {
	for _, r := range c.runs {
		if r.hasSavings() {
			r.savings, r.returned, r.changed = recent{earlier: r.savings.present}, recent{earlier: r.returned.present}, true
		}
	}
}

// UnderCeilings reports whether the exposure of each of some days is within its logged ceiling.
func (c *ceilingRules) UnderCeilings(days day.Range) bool {
	for _, r := range c.overlapping(days) {
		for i, end := offsets(r.number, days); i < end; i++ {
			if r.headroom(i) < 0 {
				return false
			}
		}
	}
	return true
}

// PassedCeiling reports whether one of some days would be above its logged ceiling even without its holds, and without some of its spend.
func (c *ceilingRules) PassedCeiling(days day.Range, without map[day.Day]privacy.Rho) bool {
	for r, i := range c.loadedDays(days) {
		if r.used[i]-r.held[i]-without[r.day(i)] > r.ceilings[i] {
			return true
		}
	}
	return false
}

// Reach says how a shard's leader stands with the vault.
type Reach uint8

const (
	// InReach puts no limit on claims.
	InReach Reach = iota
	// OnAllowance is an outage in which claims must stay under the ceilings.
	OnAllowance
	// Barred is an outage in which no claim fits.
	Barred
	// Slow puts no limit on claims either. The vault is silent, but for no longer than its writes take.
	Slow
)

// SetReach limits advice, here and in the book's snapshots. Like a proposal, an outage is no part of the replicated state.
func (c *ceilingRules) SetReach(reach Reach) {
	for _, r := range c.runs {
		r.outage, r.barred, r.countsWhole = reach == OnAllowance || reach == Barred, reach == Barred, c.countsWhole()
	}
}

// awaitsVault reports whether an outage is in a claim's way.
func (b *Book) awaitsVault(claim Claim) bool {
	if claim.IsWide() || claim.Project != 0 {
		return slices.ContainsFunc(b.overlapping(claim.Charged()), func(r *run) bool { return r.outage })
	}
	saved := b.saving(tallyUsed, claim)
	for r, i := range b.loadedDays(claim.Days) {
		if r.inOutage(i, claim.Cost, saved) < claim.Cost {
			return true
		}
	}
	return false
}

// stored returns a run as a savepoint has it.
func (r *run) stored() *RunState {
	state := r.state()
	state.Ceilings, state.Savings, state.EarlierSavings = r.ceilings.listIfAny(), r.savings.present.listIfAny(), r.savings.earlier.listIfAny()
	state.Returned, state.EarlierReturned = r.returned.present.listIfAny(), r.returned.earlier.listIfAny()
	return state
}

// shown returns a run as passes and balances see it. Under an unlimited allowance, budget beyond the ceiling unlocks only once the vault is back.
func (c *ceilingRules) shown(r *run) *RunState {
	if !r.outage {
		return r.state()
	}
	state := r.stored()
	state.Outage, state.CountsWhole = true, r.countsWhole
	if c.allowance != nil && !c.allowance.Limited {
		for i, ceiling := range r.ceilings {
			state.Unlocked[i] = min(state.Unlocked[i], int64(ceiling))
		}
	}
	if r.barred {
		state.Ceilings, state.CountsWhole = nil, true
	}
	return state
}

func vaultedIn(state *RunState, cap privacy.Rho) vaulted {
	return vaulted{
		ceilings: toAmounts(state.Ceilings), savings: recent{toAmounts(state.Savings), toAmounts(state.EarlierSavings)},
		returned: recent{toAmounts(state.Returned), toAmounts(state.EarlierReturned)}, cap: cap,
		writtenOff: toAmounts(state.WrittenOff), againstLimits: toAmounts(state.AgainstLimits), outage: state.Outage, countsWhole: state.CountsWhole,
	}
}
