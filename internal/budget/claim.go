package budget

import (
	"fmt"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// This file is all that decides spend. It knows the cap and the analyst's limit
// and nothing of fairness, so a log means the same under any policy.

// Bar returns what forbids a claim under every policy, or nil: a day that is not
// loaded, the cap, the patient share, a reserve, or the analyst's limit.
func (b *Book) Bar(claim Claim) (verdict *Verdict) {
	for days, charged := range b.portions(claim) {
		if claim.Project != 0 {
			verdict = Merge(verdict, b.Projects().bar(charged.on(days), false))
		} else {
			verdict = Merge(verdict, b.barAsItIs(charged.on(days)))
		}
	}
	return verdict
}

func (b *Book) barAsItIs(claim Claim) *Verdict {
	if b.allows(claim) {
		return nil
	}
	limit, saved, savedOwn := b.limitOf(claim), b.saving(tallyUsed, claim), b.saving(tally(claim.Analyst), claim)
	return b.explain(claim, func(r *run, i int, own *account) (privacy.Rho, estimate) {
		reserved, wideReserved := r.reservedFrom(i, claim)
		room := min(b.cap-reserved-r.less(saved, i, r.used[i]), limit-r.againstLimits[i]-r.less(savedOwn, i, own.used[i]))
		if inShare := b.settings.WideLimit(b.cap) - wideReserved - r.wide.used[i]; claim.IsWide() && room >= claim.Cost && inShare < claim.Wide.Cost {
			return inShare, estimate{inShare: true}
		}
		return room, estimate{}
	})
}

// less takes what a claim's slice saves on one of the run's days from an amount that is in its way.
func (r *run) less(saved slicing.Profile, i int, amount privacy.Rho) privacy.Rho {
	if saved == nil {
		return amount
	}
	return amount - saved.At(r.day(i))
}

// mostInTheWay is the largest of less over some days.
func (r *run) mostInTheWay(saved slicing.Profile, days day.Range, used *amounts) (most privacy.Rho) {
	from, to := offsets(r.number, days)
	if saved == nil {
		return slices.Max(used[from:to])
	}
	for i := from; i < to; i++ {
		most = max(most, r.less(saved, i, used[i]))
	}
	return most
}

func (b *Book) allows(claim Claim) bool {
	runs, loaded := b.runsOf(claim)
	if !loaded || claim.IsWide() && b.passesShare(runs, claim) {
		return false
	}
	saved := b.saving(tallyUsed, claim)
	for _, r := range runs {
		if claim.Cost > b.cap-r.mostInTheWay(saved, claim.Days, &r.used) || r.reserves != nil && b.Projects().keepOut(r, claim, saved) {
			return false
		}
	}
	limit := b.limitOf(claim)
	if limit >= b.cap {
		return true // an account is a part of what its block has in use
	}
	accounts, saved := b.accountsOf(claim.Analyst), b.saving(tally(claim.Analyst), claim)
	for _, r := range runs {
		counted := accounts.on(r).used
		for i, lost := range r.againstLimits {
			counted[i] += lost
		}
		if claim.Cost > limit-r.mostInTheWay(saved, claim.Days, &counted) {
			return false
		}
	}
	return true
}

func (b *Book) limitOf(claim Claim) privacy.Rho {
	if claim.Analyst == Buyer {
		return b.settings.SharedLimit(b.cap)
	}
	if limit, limited := b.settings.Limit(claim.Analyst); limited && claim.Project == 0 {
		return limit
	}
	return math.MaxInt64
}

// runsOf returns the book's runs among a claim's days. It reports false if the
// cost could fit no block, or one of this shard's days is missing.
func (t *blockTable) runsOf(claim Claim) (runs []*run, possible bool) {
	runs = t.overlapping(claim.Days)
	if claim.Cost <= 0 || claim.Cost > t.cap || !claim.wellFormed() || len(runs) != t.ownedRuns(claim.Days) {
		return nil, false
	}
	if claim.onNeighbours {
		return runs, true
	}
	for _, r := range runs {
		from, to := offsets(r.number, claim.Days)
		wanted := uint32(1)<<to - uint32(1)<<from
		if r.loaded&wanted != wanted {
			return nil, false
		}
	}
	return runs, true
}

// ownedRuns counts the runs among days that belong to this shard.
func (t *blockTable) ownedRuns(days day.Range) int {
	if days.Len() == 0 {
		return 0
	}
	first, last := days.First.Run(), days.Last.Run()
	first += day.Run((t.shard - first.Shard(t.shards) + t.shards) % t.shards)
	if first > last {
		return 0
	}
	return int(last-first)/t.shards + 1
}

// explain says why a claim was turned down. room gives the largest cost that a
// block would take now, and how soon it could take the claim's. The verdict
// is nil only if none of the claim's days is this shard's.
func (b *Book) explain(claim Claim, room func(r *run, i int, own *account) (privacy.Rho, estimate)) *Verdict {
	if b.ownedRuns(claim.Days) == 0 {
		return nil
	}
	if missing := b.missing(claim); missing != nil {
		return missing
	}
	verdict, limit, wideLimit, accounts := &Verdict{}, b.limitOf(claim), b.settings.WideLimit(b.cap), b.accountsOf(claim.Analyst)
	saved, savedOwn, heldOwn := b.saving(tallySpent, claim), b.saving(tally(claim.Analyst), claim), b.heldBy(claim.Analyst)
	for _, r := range b.overlapping(claim.Days) {
		own := accounts.on(r)
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			unspent, mine := b.cap-r.less(saved, i, r.used[i]-r.held[i]), r.less(savedOwn, i, own.used[i])+r.againstLimits[i]
			free, start := room(r, i, own)
			reserved, wideReserved := r.reservedFrom(i, claim)
			switch {
			case claim.Cost <= 0 || !claim.wellFormed() || claim.Cost > unspent:
				verdict.add(Obstacle_OBSTACLE_NEVER_FITS, r.day(i), unspent, estimate{})
			case claim.IsWide() && claim.Wide.Cost > wideLimit-r.wide.spent(i):
				verdict.add(Obstacle_OBSTACLE_NEVER_FITS, r.day(i), max(0, wideLimit-r.wide.spent(i)), estimate{inShare: true})
			case claim.Cost > limit-max(0, mine-r.held[i]-heldOwn): // any hold may be theirs, and be released
				verdict.add(Obstacle_OBSTACLE_OVER_LIMIT, r.day(i), max(0, limit-mine), estimate{})
			case claim.Cost > unspent-reserved || claim.IsWide() && claim.Wide.Cost > wideLimit-r.wide.spent(i)-wideReserved:
				start.steps, start.isReserved = 1, true // a project may end at any time
				verdict.add(Obstacle_OBSTACLE_SHORT, r.day(i), max(0, free), start)
			case claim.Cost > free:
				verdict.add(Obstacle_OBSTACLE_SHORT, r.day(i), max(0, free), start)
			}
		}
	}
	// Finding no reason must not turn a no into a yes.
	verdict.Obstacle = max(verdict.Obstacle, Obstacle_OBSTACLE_SHORT)
	return verdict
}

// missing returns a verdict on this shard's days that a claim reads and that are not loaded, if any.
// A neighbour is missing only if it has no balance, as in a copy that lacks its shard.
func (t *blockTable) missing(claim Claim) *Verdict {
	var verdict *Verdict
	for number, part := range claim.Days.Runs() {
		if !t.owns(number) {
			continue
		}
		var loaded uint32
		if at := t.position(number); at < len(t.runs) && t.runs[at].number == number {
			if claim.onNeighbours {
				continue
			}
			loaded = t.runs[at].loaded
		}
		for i, end := offsets(number, part); i < end; i++ {
			if loaded&(1<<i) == 0 {
				if verdict == nil {
					verdict = &Verdict{}
				}
				verdict.add(Obstacle_OBSTACLE_MISSING_DAY, number.Days().First+day.Day(i), 0, estimate{})
			}
		}
	}
	return verdict
}

// Hold reserves the claim on all of its blocks, or on none and says what bars it.
func (b *Book) Hold(claim Claim) *Verdict {
	verdict := b.Bar(claim)
	if verdict == nil {
		b.moveWhole(b.asCharged(claim), movement{used: 1})
	}
	return verdict
}

// Charge is Hold and Settle in one.
func (b *Book) Charge(claim Claim) *Verdict {
	verdict := b.Bar(claim)
	if verdict == nil {
		for days, charged := range b.portions(claim) {
			b.move(charged.on(days), movement{used: 1, spent: 1})
		}
	}
	return verdict
}

// Settle turns a held claim into spend. Each Hold ends in one Settle or Refund.
func (b *Book) Settle(claim Claim) { b.moveWhole(claim, movement{spent: 1}) }

// Refund gives a held claim back.
func (b *Book) Refund(claim Claim) { b.moveWhole(claim, movement{used: -1}) }

// Drop is Refund for a hold that WriteOff is about to count as spent. A project's reserve does not get it back.
func (b *Book) Drop(claim Claim) { b.moveWhole(claim, movement{used: -1, isWrittenOff: true}) }

// A movement says how many times a claim is added to what is in use, and to the part of that which is spent.
type movement struct {
	used, spent       privacy.Rho
	isWrittenOff      bool // see Drop
	sparesOwnCounters bool // see Void
}

func (b *Book) move(claim Claim, how movement) {
	base := claim.Cost - claim.Sliced.Cost
	b.add(claim.Days, how.used*base, (how.used-how.spent)*base)
	if claim.Project != 0 {
		b.Projects().move(claim, how)
	} else if how.used*base != 0 {
		b.note(claim.Analyst, note{days: claim.Days, used: how.used * base, wide: how.used * claim.Wide.Cost})
	}
	if claim.Sliced.Slice != "" {
		b.moveSliced(claim, how)
	}
	if claim.IsWide() {
		b.moveWide(claim, how)
	}
	for _, r := range b.overlapping(claim.Days) {
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			if claim.Analyst == Buyer {
				r.notePurchase(i, how.spent*claim.Cost, b.cap)
			}
			if !r.sound(i, b.cap) {
				panic(r.unsound(i, b.cap)) // going on would overspend or refund spend, which is worse than stopping
			}
		}
	}
}

// add adds to what some blocks have in use, and to the part that is held.
func (t *blockTable) add(days day.Range, used, held privacy.Rho) {
	for _, r := range t.overlapping(days) {
		from, to := offsets(r.number, days)
		r.used.add(from, to, used)
		if held != 0 {
			r.held.add(from, to, held)
		}
		r.changed = true
	}
}

// sound is the invariant that the product exists for.
func (r *run) sound(i int, cap privacy.Rho) bool {
	return 0 <= r.held[i] && r.held[i] <= r.used[i] && r.used[i] <= cap && r.unlocked[i] <= cap
}

func (r *run) unsound(i int, cap privacy.Rho) error {
	return fmt.Errorf("budget: %s has %d in use, %d held and %d unlocked, under a cap of %d",
		r.day(i), r.used[i], r.held[i], r.unlocked[i], cap)
}
