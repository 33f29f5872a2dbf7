package budget

import (
	"iter"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A wide claim pays a part of its cost on the neighbours of the days that it reads, whether those are loaded
// or not. That part is on the base, and also counts against the patient share, which is a second limit on
// each day. The book judges and charges such a claim in three portions: the days before, its own, and those after.
// journal/wide-charge.md has the argument.

// keptShareParts says how much of the patient share a wholly locked day keeps for modest claims.
const keptShareParts = 4

// Wide is the part of a claim that is paid on the days around those that it reads, too. The zero value is none.
type Wide struct {
	// Days has the claim's own days inside it.
	Days day.Range
	// Cost is paid on each of Days. It is part of the claim's Cost, and less than that, so a day that was read shows it.
	Cost privacy.Rho
}

// NewWide returns a wide part as messages carry it, where a cost of 0 means none.
func NewWide(first, last int32, cost int64) Wide {
	if cost == 0 {
		return Wide{}
	}
	return Wide{day.Range{First: day.Day(first), Last: day.Day(last)}, privacy.Rho(cost)}
}

// IsWide reports whether the claim has a wide part.
func (c Claim) IsWide() bool { return c.Wide.Cost != 0 }

// Charged returns every day that pays for the claim.
func (c Claim) Charged() day.Range {
	if c.IsWide() {
		return c.Wide.Days
	}
	return c.Days
}

// CostOn returns what the claim asks of a day, as if it had no slice.
func (c Claim) CostOn(d day.Day) privacy.Rho {
	switch {
	case c.Days.Contains(d):
		return c.Cost
	case c.Wide.Days.Contains(d):
		return c.Wide.Cost
	}
	return 0
}

func (c Claim) isProperlyWide() bool {
	return c.Sliced.Slice == "" && c.Sliced.Cost == 0 && 0 < c.Wide.Cost && c.Wide.Cost < c.Cost &&
		c.Days.Len() > 0 && c.Wide.Days.First < c.Days.First && c.Days.Last < c.Wide.Days.Last
}

// widePortions is Book.portions for a claim that is properly wide.
func (c Claim) widePortions(yield func(day.Range, Claim) bool) {
	neighbours := c
	neighbours.Cost, neighbours.onNeighbours = c.Wide.Cost, true
	_ = yield(c.Days, c) &&
		yield(day.Range{First: c.Days.Last + 1, Last: c.Wide.Days.Last}, neighbours) &&
		yield(day.Range{First: c.Wide.Days.First, Last: c.Days.First - 1}, neighbours)
}

// wideAmounts are the part of a run's balances that wide claims have taken.
type wideAmounts struct {
	used     amounts // held + spent, ≤ the run's used
	held     amounts
	proposed amounts // see Propose
	levels   amounts // see roomInShare; 0 until a step has seen wide demand
}

func (w *wideAmounts) spent(i int) privacy.Rho { return w.used[i] - w.held[i] }

// WideLimit returns the most that wide claims may take of a day with this cap.
func (s *Settings) WideLimit(dayCap privacy.Rho) privacy.Rho {
	return scale(dayCap, int64(s.GetPatientPercent()), 100)
}

// Prepare gives a balance to each of some days, so that wide claims can be charged on them before they are loaded.
func (t *blockTable) Prepare(days day.Range) {
	for number := range days.Runs() {
		if t.owns(number) && len(t.overlapping(number.Days())) == 0 {
			t.ensureRun(number).changed = true
		}
	}
}

// Unloaded yields the days among days that are not loaded, and have something held or spent. Their Version is 0.
func (t *blockTable) Unloaded(days day.Range) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for r, i := range t.everyDay(days) {
			if !r.isLoaded(i) && r.used[i] > 0 && !yield(r.block(i, t.cap)) {
				return
			}
		}
	}
}

// FirstRead returns the first of some loaded days that a job has read, or may have, or nil. Such a job has paid more than
// its wide part there. A write-off that counts against no limit is a fee for shapes, and any other may hide a job.
func (t *blockTable) FirstRead(days day.Range) *day.Day {
	for r, i := range t.loadedDays(days) {
		if r.held[i] > 0 || r.excess[i] > 0 || r.againstLimits[i] > 0 || r.used[i]-r.writtenOff[i] > r.wide.used[i] {
			return new(r.day(i))
		}
	}
	return nil
}

// moveWhole is move for a claim that has not been cut into portions.
func (b *Book) moveWhole(claim Claim, how movement) {
	if !claim.IsWide() {
		b.move(claim, how)
		return
	}
	for days, portion := range claim.widePortions {
		b.move(portion.on(days), how)
	}
}

// moveWide counts one portion against the patient share.
func (t *blockTable) moveWide(portion Claim, how movement) {
	for _, r := range t.overlapping(portion.Days) {
		from, to := offsets(r.number, portion.Days)
		r.wide.used.add(from, to, how.used*portion.Wide.Cost)
		r.wide.held.add(from, to, (how.used-how.spent)*portion.Wide.Cost)
	}
}

// passesShare reports whether one portion of a wide claim would take a day of these runs past the patient share.
func (b *Book) passesShare(runs []*run, portion Claim) bool {
	most := b.settings.WideLimit(b.cap) - portion.Wide.Cost
	return slices.ContainsFunc(runs, func(r *run) bool {
		from, to := offsets(r.number, portion.Days)
		return slices.Max(r.wide.used[from:to]) > most
	})
}

// wideTerms are the terms of one portion of a wide claim.
type wideTerms struct {
	terms
	wideCost, wideLimit privacy.Rho
}

func (b *Book) wideTermsFor(portion Claim) wideTerms {
	return wideTerms{b.termsFor(portion), portion.Wide.Cost, b.settings.WideLimit(b.cap)}
}

// fits is Book.fitsOn for a portion. It reads the analyst's accounts only if some day is short of unlocked budget.
func (t *wideTerms) fits(portion Claim) bool {
	runs, possible := t.runsOf(portion)
	if !possible {
		return false
	}
	plainlyInShare := t.wideLimit - t.wideLimit/keptShareParts - t.wideCost
	var accounts *postedAccounts
	for _, r := range slices.Backward(runs) {
		for i, end := offsets(r.number, portion.Days); i < end; i++ {
			open := t.cap
			if r.isLoaded(i) {
				open = r.unlocked[i]
			}
			if t.limit >= t.cap && !r.outage && t.cost <= r.unreserved(i, open)-r.used[i]-r.proposed[i] && r.wide.taken(i)+r.reservedWide(i) <= plainlyInShare {
				continue
			}
			if accounts == nil {
				accounts = t.accountsOf(portion.Analyst)
			}
			if own := accounts.on(r); t.roomOn(r, i, own) < t.cost || t.roomInShare(r, i, own, r.wide.taken(i)) < t.wideCost {
				return false
			}
		}
	}
	return true
}

// roomOn is terms.room. A day that is not loaded is not paced, since it carries no more than the nearest days that are.
// No ceiling covers a wide claim, so an outage of the vault leaves it no room.
func (t *wideTerms) roomOn(r *run, i int, own *account) privacy.Rho {
	switch {
	case r.outage:
		return 0
	case r.isLoaded(i):
		return t.room(r, i, own)
	}
	return min(r.unreserved(i, t.cap)-r.used[i]-r.proposed[i], t.limit-r.againstLimits[i]-own.taken(i))
}

// roomInShare returns how much of a day's patient share is open to the claim, if so much of that is in its way.
//
// The share is divided as the cap is. An analyst may always have their equal part of it. Beyond that, a claim leaves
// a part for others, which falls to 0 as the day unlocks. And unless it takes only unlocked budget, the share's own level binds it.
func (t *wideTerms) roomInShare(r *run, i int, own *account, used privacy.Rho) privacy.Rho {
	left := t.wideLimit - r.reservedWide(i) - used
	if !t.advances || !r.isLoaded(i) {
		return left
	}
	mine := own.takenWide(i)
	room := left - scale(t.wideLimit/keptShareParts, int64(t.cap-r.unlocked[i]), int64(t.cap))
	if level := r.wide.levels[i]; level > 0 && t.cost > r.spare(i) {
		room = min(room, t.entitlement(r, i, level, mine, own.asked[i]))
	}
	return max(room, min(left, t.settings.WideLimit(r.common(i, t.share, t.cap))-mine))
}

func (w *wideAmounts) taken(i int) privacy.Rho { return w.used[i] + w.proposed[i] }

// check is Book.Check for a portion.
func (t *wideTerms) check(portion Claim) *Verdict {
	if t.fits(portion) {
		return nil
	}
	return t.explain(portion, func(r *run, i int, own *account) (privacy.Rho, estimate) {
		if room := t.roomOn(r, i, own); room < t.cost && r.isLoaded(i) {
			return room, t.estimate(r, i)
		} else if room < t.cost || t.roomInShare(r, i, own, r.wide.taken(i)) >= t.wideCost {
			return room, estimate{}
		}
		start := estimate{inShare: true}
		if t.wideCost > t.roomInShare(r, i, own, r.wide.spent(i)) {
			start.steps = 1
		}
		return t.roomInShare(r, i, own, r.wide.taken(i)), start
	})
}
