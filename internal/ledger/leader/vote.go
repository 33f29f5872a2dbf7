package leader

import (
	"slices"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// vote is a shard's side of a round. Every yes is durable before the reply leaves, and a
// repeat of the round logs nothing.
func (rc *recovery) vote(from caller, round *pb.Round) {
	for _, resolve := range round.Resolves {
		rc.learnOutcome(resolve, !resolve.Committed)
	}
	if from.call == 0 {
		return
	}
	reply, logged := &pb.Reply{}, len(round.Listings) > 0
	var holding []uint32
	for i, reserve := range round.Reserves {
		if refusal := rc.reserve(reserve); refusal != nil {
			refusal.Reserve = uint32(i)
			reply.Refusals = append(reply.Refusals, refusal)
		} else if reserve.Attempt != nil {
			holding, logged = append(holding, uint32(i)), true
		}
	}
	for i, listing := range round.Listings {
		rc.claim(listing, func(rival *pb.Listing) {
			reply.Conflicts, reply.Listings = append(reply.Conflicts, uint32(i)), append(reply.Listings, rival)
		})
	}
	answer := func(shipped bool) {
		if !shipped {
			rc.refuseUncovered(round, holding, reply)
			rc.gate.spend.softenRefusals(round, reply)
			reply.Unshipped = round.AwaitsVault
		}
		rc.mail.post(from, reply)
	}
	if !logged {
		rc.gate.atGate(answer)
		return
	}
	rc.proposals.barrier(func() {
		for _, i := range holding {
			if reserve := round.Reserves[i]; rc.Hold(reserve.Attempt.ID()) == nil {
				verdict := rc.Dataset(reserve.Claim.Dataset).Book().Bar(reserve.Claim.Budget())
				reply.Refusals = append(reply.Refusals, &pb.Refusal{Reserve: i, Verdict: verdict})
			}
		}
		if len(round.Listings) > 0 {
			reply.Lacking = rc.indexer.lackingIndexes()
		}
		switch {
		case len(holding) > 0:
			rc.gate.voteAtGate(answer)
		case !round.AwaitsVault && onlyClaimsNewIDs(round, reply):
			rc.mail.post(from, reply)
		default:
			rc.gate.atGate(answer)
		}
	})
}

// onlyClaimsNewIDs reports whether a reply says no more than that the IDs of new jobs were free. That need not wait for the vault, which
// would double a job's wait. It would leave in an outage anyway, and after any restore the homes tell the index of all their jobs again.
func onlyClaimsNewIDs(round *pb.Round, reply *pb.Reply) bool {
	isOld := func(listing *pb.Listing) bool { return listing.MovedAt != 0 || listing.MissedMillis != 0 }
	return len(round.Reserves) == 0 && len(reply.Conflicts) == 0 && !slices.ContainsFunc(round.Listings, isOld)
}

// refuseUncovered takes back each yes that a restore might not count. Its home then aborts the attempt, which ends the hold.
func (rc *recovery) refuseUncovered(round *pb.Round, holding []uint32, reply *pb.Reply) {
	for _, i := range holding {
		if claim := round.Reserves[i].Claim; !rc.gate.hasAllowance() || !rc.gate.isCovered(claim) {
			reply.Refusals = append(reply.Refusals, &pb.Refusal{Reserve: i, Verdict: rc.advise(claim)})
		}
	}
}

// reserve proposes a hold, unless it is refused, made already, or only a question.
func (rc *recovery) reserve(reserve *pb.Reserve) *pb.Refusal {
	claim, id := reserve.Claim, reserve.Attempt.ID()
	switch {
	case rc.IsBehind(claim.Dataset, reserve.CatalogVersion), reserve.Attempt != nil && !rc.IsNamedBy(reserve.Attempt):
		return &pb.Refusal{Behind: true}
	case rc.Hold(id) != nil || rc.proposedHolds[id]:
		return nil
	case reserve.Attempt != nil && rc.Dataset(claim.Dataset).IsClosed(): // so that the balances that were read stay final
		return &pb.Refusal{Behind: true}
	case reserve.Attempt != nil && rc.Outcome(id) != pb.Outcome_OUTCOME_UNKNOWN:
		return &pb.Refusal{} // a late copy, of an attempt that has ended
	}
	if verdict := rc.advise(claim); verdict != nil {
		return &pb.Refusal{Verdict: verdict}
	}
	if reserve.Attempt == nil {
		return nil
	}
	book := rc.Dataset(claim.Dataset).Book()
	rc.proposedHolds[id] = true
	book.Propose(claim.Budget())
	rc.proposals.propose(&pb.Command{Kind: &pb.Command_Hold{Hold: &pb.Hold{Attempt: reserve.Attempt, Claim: claim}}}, func(state.Result) {
		delete(rc.proposedHolds, id)
		book.Withdraw(claim.Budget())
		if held := rc.Hold(id); held != nil {
			rc.chased = append(rc.chased, &chase{hold: held, askAt: rc.now.Add(overdueAfter)})
		}
	})
	return nil
}

// claim logs the claim of an ID, unless it is there. If the ID names another
// request, conflict is called before the next barrier.
func (rc *recovery) claim(listing *pb.Listing, conflict func(rival *pb.Listing)) {
	known, rival := rc.Standing(listing)
	if rival != nil {
		conflict(rival)
	}
	if known || rival != nil {
		return
	}
	rc.proposals.propose(&pb.Command{Kind: &pb.Command_List{List: listing}}, func(r state.Result) {
		if r.Status == pb.Status_STATUS_CONFLICT {
			_, rival := rc.Standing(listing)
			conflict(rival)
		}
	})
}

// advise returns nil if the policy lets a claim have this shard's days now. The book counts what
// this leader has proposed and not yet applied, or a burst would be judged on one old balance.
func (rc *recovery) advise(claim *pb.Claim) *budget.Verdict {
	book := rc.Dataset(claim.Dataset).Book()
	if book.Fits(claim.Budget()) {
		return nil
	}
	verdict := book.Check(claim.Budget())
	pb.NoteDoubt(verdict, claim.Dataset, rc.inDoubt)
	return verdict
}
