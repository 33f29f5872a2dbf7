package ledger

import (
	"bytes"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// advisor applies the policy on a leader. The book counts what the leader has
// proposed and not yet applied, or a burst would be judged on one old balance.
type advisor struct {
	proposedHolds map[attemptID]bool
	// unchecked are the proposed charges that may turn out to be free, in order.
	unchecked []*attempt
}

func newAdvisor() advisor { return advisor{proposedHolds: map[attemptID]bool{}} }

// advise returns nil if the policy lets a claim have this shard's days now.
func (l *leader) advise(claim *pb.Claim) *budget.Verdict {
	book := l.datasets[claim.Dataset].book
	if book.Fits(ClaimOf(claim)) {
		return nil
	}
	l.withdrawFreeProposals()
	verdict := book.Check(ClaimOf(claim))
	NoteDoubt(verdict, claim.Dataset, l.holdsInDoubt())
	return verdict
}

// NoteDoubt marks a verdict, which may be nil, if a hold in doubt is on its tightest day.
func NoteDoubt(verdict *budget.Verdict, dataset uint32, inDoubt []*pb.Hold) {
	for _, hold := range inDoubt {
		claim := hold.Claim
		if verdict != nil && claim.Dataset == dataset && claim.First <= verdict.Tightest && verdict.Tightest <= claim.Last {
			verdict.InDoubt = true
		}
	}
}

func (l *leader) countProposal(a *attempt) {
	a.proposed = true
	l.unchecked = append(l.unchecked, a)
	l.datasets[a.job.Claim.Dataset].book.Propose(ClaimOf(a.job.Claim))
}

// withdrawProposal may be called again, or for an attempt that was never counted.
func (l *leader) withdrawProposal(a *attempt) {
	if len(l.unchecked) > 0 && l.unchecked[0] == a {
		l.unchecked[0], l.unchecked = nil, l.unchecked[1:]
	}
	if a.proposed {
		a.proposed = false
		l.datasets[a.job.Claim.Dataset].book.Withdraw(ClaimOf(a.job.Claim))
	}
}

// withdrawFreeProposals stops counting retries, reuses and misused IDs, with which
// anyone could keep others waiting at no cost. Finding them takes reads of the
// store, so it is put off until a claim does not fit.
func (l *leader) withdrawFreeProposals() {
	unchecked := l.unchecked
	l.unchecked = nil
	for _, a := range unchecked {
		key := keyOf(a.job)
		ended := l.waiting.byKey[key] == nil && l.stored(key) != nil
		listing := l.find(key)
		if ended || listing != nil && !bytes.Equal(listing.Digest, a.job.Digest) || l.sourceFor(a.job) != nil {
			l.withdrawProposal(a)
		}
	}
}
