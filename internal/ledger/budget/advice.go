package budget

import "ration/internal/privacy"

// This file applies the policy in advance.go to whole claims. It is advice, for a
// leader to choose what it proposes. It never says yes to a claim that Bar forbids.

// Fits reports whether the policy lets a claim run now. It stops at the first
// obstacle and allocates nothing.
func (b *Book) Fits(claim Claim) bool {
	runs, possible := b.runsOf(claim)
	if !possible {
		return false
	}
	terms := b.termsFor(claim)
	// The newest runs are the likeliest to be short, so they come first.
	for at := len(runs) - 1; at >= 0; at-- {
		r := runs[at]
		own := r.accountOf(claim.Analyst)
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			if terms.room(r, i, own) < claim.Cost {
				return false
			}
		}
	}
	return true
}

// Check returns nil if the claim Fits, and otherwise says why not.
func (b *Book) Check(claim Claim) *Verdict {
	if b.Fits(claim) {
		return nil
	}
	terms := b.termsFor(claim)
	return b.explain(claim, func(r *run, i int, own *account) (privacy.Rho, estimate) {
		room := terms.room(r, i, own)
		if room >= claim.Cost {
			return room, estimate{}
		}
		return room, terms.estimate(r, i, own)
	})
}

// Grant charges a claim if it Fits, and otherwise says why not.
func (b *Book) Grant(claim Claim) *Verdict {
	if verdict := b.Check(claim); verdict != nil {
		return verdict
	}
	return b.Charge(claim)
}

// Propose makes advice count a claim that a leader has put in its log, and has
// yet to apply. Proposals are no part of the replicated state.
func (b *Book) Propose(claim Claim) { b.moveProposal(claim, claim.Cost) }

// Withdraw undoes Propose.
func (b *Book) Withdraw(claim Claim) { b.moveProposal(claim, -claim.Cost) }

func (b *Book) moveProposal(claim Claim, cost privacy.Rho) {
	for _, r := range b.overlapping(claim.Days) {
		own := r.ensureAccount(claim.Analyst)
		if own.proposed == nil {
			own.proposed = new(amounts)
		}
		for i, end := offsets(r.number, claim.Days); i < end; i++ {
			r.proposed[i] += cost
			own.proposed[i] += cost
		}
	}
}

// WithdrawAll undoes every Propose.
func (b *Book) WithdrawAll() {
	for _, r := range b.runs {
		r.proposed = amounts{}
		for _, own := range r.accounts {
			own.proposed = nil
		}
	}
}

// taken returns what the analyst has in use on a block, or is proposed to.
func (a *account) taken(i int) privacy.Rho {
	if a.proposed == nil {
		return a.used[i]
	}
	return a.used[i] + a.proposed[i]
}
