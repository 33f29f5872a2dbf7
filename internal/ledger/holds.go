package ledger

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// attemptID is a pb.Attempt as a map key. The zero value is no attempt.
type attemptID struct {
	home           uint32
	term, sequence uint64
}

func idOf(attempt *pb.Attempt) attemptID {
	return attemptID{attempt.GetHome(), attempt.GetTerm(), attempt.GetSequence()}
}

// hold reserves a claim for an attempt. The answer is yes unless the result's
// outcome is aborted, and a no is permanent.
func (s *shard) hold(hold *pb.Hold, take func(*budget.Book, budget.Claim) *budget.Verdict) result {
	id := idOf(hold.Attempt)
	if outcome := s.outcomes.get(id); outcome != pb.Outcome_OUTCOME_UNKNOWN || s.holds[id] != nil {
		return result{outcome: outcome}
	}
	if verdict := take(s.datasets[hold.Claim.Dataset].book, ClaimOf(hold.Claim)); verdict != nil {
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
		return result{outcome: pb.Outcome_OUTCOME_ABORTED, verdict: verdict}
	}
	s.holds[id] = &pb.Hold{Attempt: hold.Attempt, Claim: hold.Claim, SinceMillis: s.nowMillis}
	return result{}
}

// resolve ends an attempt's hold with the outcome that its home decided. An
// abort may overtake its reservation, so it is remembered even with no hold.
func (s *shard) resolve(id attemptID, committed bool) {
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
		d.book.Settle(ClaimOf(hold.Claim))
		d.charges.append(s.chargeOf(hold.Claim, hold.Attempt, "", nil))
		s.outcomes.set(id, pb.Outcome_OUTCOME_COMMITTED)
	} else {
		d.book.Refund(ClaimOf(hold.Claim))
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
	}
}

// fence returns an attempt's outcome as far as this shard knows it. If the
// shard has never held the attempt it never will, which aborts it everywhere.
func (s *shard) fence(id attemptID) pb.Outcome {
	if s.holds[id] == nil && s.outcomes.get(id) == pb.Outcome_OUTCOME_UNKNOWN {
		s.outcomes.set(id, pb.Outcome_OUTCOME_ABORTED)
	}
	return s.outcomes.get(id)
}

// openHolds returns the holds in an order that is the same on every replica.
func (s *shard) openHolds() []*pb.Hold {
	return slices.SortedFunc(maps.Values(s.holds), func(a, b *pb.Hold) int {
		x, y := a.Attempt, b.Attempt
		return cmp.Or(cmp.Compare(x.Home, y.Home), cmp.Compare(x.Term, y.Term), cmp.Compare(x.Sequence, y.Sequence))
	})
}
