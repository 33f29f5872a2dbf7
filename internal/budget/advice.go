package budget

import (
	"slices"
	"sort"

	"ration/internal/day"
	"ration/internal/privacy"
)

// This file applies the policy in advance.go to whole claims. It is advice, for a
// leader to choose what it proposes. It never says yes to a claim that Bar forbids.

// Fits reports whether the policy lets a claim run now. It stops at the first obstacle.
func (b *Book) Fits(claim Claim) bool {
	if claim.Project != 0 {
		return b.Projects().check(claim) == nil
	}
	for days, charged := range b.portions(claim) {
		if charged.IsWide() {
			if terms := b.wideTermsFor(charged); !terms.fits(charged.on(days)) {
				return false
			}
		} else if terms := b.termsFor(charged); !b.fitsOn(&terms, charged.on(days)) {
			return false
		}
	}
	return true
}

// FitsButForProposals is Fits for one shard's book, as if nothing were proposed. It judges only the days that a claim reads.
func (b *Book) FitsButForProposals(claim Claim) bool {
	terms := b.termsFor(b.asCharged(claim))
	terms.alone = true
	return claim.Project == 0 && b.fitsOn(&terms, claim)
}

// fitsOn judges some days of a claim by the terms of all of it.
func (b *Book) fitsOn(terms *terms, claim Claim) bool {
	runs, possible := b.runsOf(claim)
	if !possible {
		return false
	}
	unlimited, mostTaken := terms.limit >= b.cap, b.mostTaken(claim.Analyst)
	for unlimited && len(runs) > 0 && terms.plainlyFits(runs[len(runs)-1], claim.Days, mostTaken) {
		runs = runs[:len(runs)-1]
	}
	if len(runs) == 0 {
		return true
	}
	accounts := b.accountsOf(claim.Analyst)
	// The newest runs are the likeliest to be short, so they come first.
	for _, r := range slices.Backward(runs) {
		own := accounts.on(r)
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			if (!unlimited || claim.Cost > r.spare(i)) && terms.room(r, i, own) < claim.Cost {
				return false
			}
		}
	}
	return true
}

// HowMany returns how many times a claim's cost would fit as one claim.
func (b *Book) HowMany(claim Claim) int {
	return sort.Search(int(b.cap/max(1, claim.Cost)), func(fitting int) bool {
		more, times := claim, privacy.Rho(fitting+1)
		more.Cost, more.Sliced.Cost, more.Wide.Cost = times*claim.Cost, times*claim.Sliced.Cost, times*claim.Wide.Cost
		return !b.Fits(more)
	})
}

// spare returns what a block has unlocked, and neither in use nor proposed.
func (r *run) spare(i int) privacy.Rho {
	return r.inOutage(i, r.unreserved(i, r.unlocked[i])-r.used[i]-r.proposed[i], nil)
}

// plainlyFits reports whether room would take the claim on a run even if the analyst had
// mostTaken on every day. It reads no account, and is several times as quick.
func (t *terms) plainlyFits(r *run, days day.Range, mostTaken privacy.Rho) bool {
	from, to := offsets(r.number, days)
	isModest := t.advances && !r.outage && !r.hasProjects() && t.cost <= t.share/2-mostTaken
	for i := from; i < to; i++ {
		if t.cost > r.spare(i) && (!isModest || t.cost > t.cap-r.used[i]-r.proposed[i]) {
			return false
		}
	}
	return true
}

// Check returns nil if the claim Fits, and otherwise says why not.
func (b *Book) Check(claim Claim) *Verdict {
	if claim.Project != 0 {
		return b.Projects().check(claim)
	}
	var verdict *Verdict
	for days, charged := range b.portions(claim) {
		if charged.IsWide() {
			terms := b.wideTermsFor(charged)
			verdict = Merge(verdict, terms.check(charged.on(days)))
			continue
		}
		terms := b.termsFor(charged)
		if b.fitsOn(&terms, charged.on(days)) {
			continue
		}
		verdict = Merge(verdict, b.explain(charged.on(days), func(r *run, i int, own *account) (privacy.Rho, estimate) {
			room := terms.room(r, i, own)
			if room >= claim.Cost {
				return room, estimate{}
			}
			return room, terms.estimate(r, i)
		}))
	}
	if verdict != nil {
		verdict.AwaitsVault = !verdict.Final() && b.awaitsVault(b.asCharged(claim))
	}
	return verdict
}

// Grant charges a claim if it Fits, and otherwise says why not.
func (b *Book) Grant(claim Claim) *Verdict {
	if verdict := b.Check(claim); verdict != nil {
		return verdict
	}
	return b.Charge(claim)
}

// TakeBack undoes Charge. Only a scratch book allows that.
func (b *Book) TakeBack(claim Claim) {
	if !b.scratch {
		panic("budget: nothing may lower a ledger's spend")
	}
	for days, charged := range b.portions(claim) {
		b.move(charged.on(days), movement{used: -1, spent: -1})
	}
}

// Propose makes advice count a claim that a leader has put in its log, and has
// yet to apply. Proposals are no part of the replicated state.
func (b *Book) Propose(claim Claim) { b.moveProposal(claim, 1) }

// Withdraw undoes Propose.
func (b *Book) Withdraw(claim Claim) { b.moveProposal(claim, -1) }

func (b *Book) moveProposal(claim Claim, times privacy.Rho) {
	if claim.Project != 0 {
		b.Projects().moveProposal(claim, times)
		return
	}
	b.addProposed(claim.Analyst, claim.Days, times*(claim.Cost-claim.Wide.Cost))
	if wide := claim.Wide; claim.IsWide() {
		b.addProposed(claim.Analyst, wide.Days, times*wide.Cost)
		for _, r := range b.overlapping(wide.Days) {
			from, to := offsets(r.number, wide.Days)
			r.wide.proposed.add(from, to, times*wide.Cost)
		}
	}
}

func (t *accountTable) addProposed(analyst Analyst, days day.Range, cost privacy.Rho) {
	for _, r := range t.overlapping(days) {
		from, to := offsets(r.number, days)
		r.proposed.add(from, to, cost)
	}
	t.note(analyst, note{days: days, proposed: cost})
}

// WithdrawAll undoes every Propose.
func (t *accountTable) WithdrawAll() {
	for _, r := range t.runs {
		r.proposed, r.wide.proposed = amounts{}, amounts{}
		r.reserves.withdrawAll()
	}
	for _, own := range t.byAnalyst {
		own.proposed, own.allProposed = curve{}, 0
		for i := range own.notes {
			own.notes[i].proposed = 0
		}
	}
}
