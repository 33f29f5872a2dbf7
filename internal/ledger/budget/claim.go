package budget

import (
	"fmt"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Fits reports whether Hold would accept the claim. It stops at the first
// obstacle and allocates nothing.
func (b *Book) Fits(claim Claim) bool {
	runs := b.overlapping(claim.Days)
	if claim.Cost <= 0 || claim.Cost > b.cap || len(runs) != b.ownedRuns(claim.Days) {
		return false
	}
	terms := b.termsFor(claim)
	// The newest runs are the likeliest to be short, so they come first.
	for at := len(runs) - 1; at >= 0; at-- {
		r := runs[at]
		from, to := offsets(r.number, claim.Days)
		if wanted := uint32(1)<<to - uint32(1)<<from; r.loaded&wanted != wanted {
			return false
		}
		own := r.accountOf(claim.Analyst)
		for i := from; i < to; i++ {
			if terms.room(r, i, own) < claim.Cost {
				return false
			}
		}
	}
	return true
}

// ownedRuns counts the runs among days that belong to this shard.
func (b *Book) ownedRuns(days day.Range) int {
	if days.Len() == 0 {
		return 0
	}
	first, last := days.First.Run(), days.Last.Run()
	first += day.Run((b.shard - first.Shard(b.shards) + b.shards) % b.shards)
	if first > last {
		return 0
	}
	return int(last-first)/b.shards + 1
}

// Check returns nil if the claim fits now, and otherwise says why not.
func (b *Book) Check(claim Claim) *Verdict {
	if b.Fits(claim) {
		return nil
	}
	if missing := b.missing(claim.Days); missing != nil {
		return missing
	}
	verdict := &Verdict{}
	terms := b.termsFor(claim)
	for _, r := range b.overlapping(claim.Days) {
		own := r.accountOf(claim.Analyst)
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			unspent := b.cap - (r.used[i] - r.held[i])
			switch {
			case claim.Cost <= 0 || claim.Cost > unspent:
				verdict.add(Obstacle_OBSTACLE_NEVER_FITS, r.day(i), unspent, estimate{})
			case claim.Cost > terms.limit-max(0, own.used[i]-r.held[i]): // any hold may be theirs, and be released
				verdict.add(Obstacle_OBSTACLE_OVER_LIMIT, r.day(i), max(0, terms.limit-own.used[i]), estimate{})
			default:
				if room := terms.room(r, i, own); room < claim.Cost {
					verdict.add(Obstacle_OBSTACLE_SHORT, r.day(i), max(0, room), terms.estimate(r, i, own))
				}
			}
		}
	}
	if verdict.Days == 0 {
		return nil // none of the days is this shard's
	}
	return verdict
}

// missing returns a verdict on this shard's days that are not loaded, if any.
func (b *Book) missing(days day.Range) *Verdict {
	var verdict *Verdict
	for number, part := range days.Runs() {
		if !b.owns(number) {
			continue
		}
		var loaded uint32
		if at := b.position(number); at < len(b.runs) && b.runs[at].number == number {
			loaded = b.runs[at].loaded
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

// Hold reserves the claim on all of its blocks, or on none and says why.
func (b *Book) Hold(claim Claim) *Verdict {
	verdict := b.Check(claim)
	if verdict == nil {
		b.move(claim, claim.Cost, claim.Cost)
	}
	return verdict
}

// Charge is Hold and Settle in one.
func (b *Book) Charge(claim Claim) *Verdict {
	verdict := b.Check(claim)
	if verdict == nil {
		b.move(claim, claim.Cost, 0)
	}
	return verdict
}

// Settle turns a held claim into spend. Each Hold ends in one Settle or Release.
func (b *Book) Settle(claim Claim) { b.move(claim, 0, -claim.Cost) }

// Release gives a held claim back.
func (b *Book) Release(claim Claim) { b.move(claim, -claim.Cost, -claim.Cost) }

// move adds to what the claim's blocks have in use, and to the part that is held.
func (b *Book) move(claim Claim, used, held privacy.Rho) {
	for _, r := range b.overlapping(claim.Days) {
		r.changed = true
		from, to := offsets(r.number, claim.Days)
		if held != 0 {
			for i := from; i < to; i++ {
				// Going on would refund spend, which is worse than stopping.
				if r.held[i]+held < 0 {
					panic(fmt.Sprintf("budget: %s has no hold of %d to end", r.day(i), -held))
				}
				r.held[i] += held
			}
		}
		if used != 0 {
			own := r.changeAccount(claim.Analyst)
			for i := from; i < to; i++ {
				r.used[i] += used
				own.used[i] += used
			}
		}
	}
}

// changeAccount returns an analyst's account, marked for the next checkpoint.
func (r *run) changeAccount(analyst Analyst) *account {
	own := r.accounts[analyst]
	if own == nil {
		own = &account{}
		r.accounts[analyst] = own
	}
	if !own.changed {
		own.changed = true
		r.changedAccounts = append(r.changedAccounts, analyst)
	}
	return own
}
