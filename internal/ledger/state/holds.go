package state

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// hold reserves a claim for an attempt. The answer is yes unless the result's
// outcome is aborted, and a no is permanent.
func (s *Shard) hold(hold *pb.Hold, take func(*budget.Book, budget.Claim) *budget.Verdict) Result {
	id := hold.Attempt.ID()
	if outcome := s.outcomes.get(id); outcome != pb.Outcome_OUTCOME_UNKNOWN || s.holds[id] != nil {
		return Result{Outcome: outcome}
	}
	if s.isOutdated(hold.Claim) {
		return Result{Outcome: s.fence(id)}
	}
	claim := hold.Claim.At(s.catalogVersion)
	book := s.datasets[claim.Dataset].book
	onBase := book.OnBase(claim.Budget())
	if verdict := take(book, claim.Budget()); verdict != nil {
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
		return Result{Outcome: pb.Outcome_OUTCOME_ABORTED, Verdict: verdict}
	}
	s.holds[id] = &pb.Hold{Attempt: hold.Attempt, Claim: claim, SinceMillis: s.nowMillis, OnBase: onBase}
	return Result{}
}

// resolve ends an attempt's hold with the outcome that its home decided. An
// abort may overtake its reservation, so it is remembered even with no hold.
func (s *Shard) resolve(id pb.AttemptID, committed bool) {
	hold := s.holds[id]
	if hold == nil {
		if !committed {
			s.fence(id)
		}
		return
	}
	delete(s.holds, id)
	d := s.datasets[hold.Claim.Dataset]
	if committed {
		d.book.Settle(hold.Budget())
		d.charges.append(s.chargeOf(hold.Claim, hold.OnBase, hold.Attempt, "", nil))
		s.outcomes.set(id, pb.Outcome_OUTCOME_COMMITTED)
	} else {
		d.book.Refund(hold.Budget())
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
	}
}

// fence returns an attempt's outcome as far as this shard knows it. If the
// shard has never held the attempt it never will, which aborts it everywhere.
func (s *Shard) fence(id pb.AttemptID) pb.Outcome {
	if s.holds[id] == nil && s.outcomes.get(id) == pb.Outcome_OUTCOME_UNKNOWN {
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
	}
	return s.outcomes.get(id)
}

// OpenHolds returns the holds in an order that is the same on every replica.
func (s *Shard) OpenHolds() []*pb.Hold {
	return slices.SortedFunc(maps.Values(s.holds), func(a, b *pb.Hold) int {
		x, y := a.Attempt, b.Attempt
		return cmp.Or(cmp.Compare(x.Home, y.Home), cmp.Compare(x.Term, y.Term), cmp.Compare(x.Sequence, y.Sequence))
	})
}
