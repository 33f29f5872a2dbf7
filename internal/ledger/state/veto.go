package state

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// A shard that has vetoed an attempt in its home's record has refunded its hold. The home may have charged that attempt, but
// has then told nobody of it, or of any later charge. So it takes the charge out of its history. See journal/vetoes.md.

func (s *Shard) heed(vetoes *pb.Vetoes) {
	for _, veto := range vetoes.List {
		if id := veto.Attempt.ID(); s.outcomes.get(id) == pb.Outcome_OUTCOME_COMMITTED {
			s.void(veto)
		} else {
			s.resolve(id, false)
		}
	}
}

func (s *Shard) void(veto *pb.Veto) {
	d := s.datasets[veto.Dataset]
	since := d.charges.since(veto.Attempt.ID())
	if len(since) == 0 {
		return // the attempt's name is from another history
	}
	charge, place := since[0], d.charges.length+1-uint64(len(since))
	var claims []budget.Claim
	for _, each := range since {
		if claims = append(claims, each.Claim()); each.OnBase {
			claims[len(claims)-1] = each.Claim().Whole()
		}
	}
	key := keyOf(charge)
	record, isAnswered := s.Record(key), func(charge ledger.Charge) bool { return charge.Mark != nil }
	if record.GetHead().GetCharges() != place || record.Draw.AnswerSha256 != nil || slices.ContainsFunc(since, isAnswered) ||
		s.isOutdated(pb.NewClaim(veto.Dataset, claims[0])) {
		// This takes a vault that has gone back. So it is treated as a charge that a rollback has lost.
		s.abandon(key)
		s.oweCharge(veto.Dataset, charge)
		return
	}
	d.book.Void(claims[0], claims[1:])
	s.outcomes.overrule(veto.Attempt.ID(), pb.Outcome_OUTCOME_ABORTED)
	d.charges.cutAfter(place-1, s.chainBefore(d, record.Head))
	for _, later := range since[1:] {
		d.charges.append(later)
		if job := s.Unfinished(keyOf(later)); job != nil && job.Claim.Dataset == veto.Dataset && job.Place == d.charges.length+1 {
			s.unfinished.move(job, d.charges.head())
		}
	}
	s.reopen(record, veto)
}

func keyOf(charge ledger.Charge) pb.Key { return pb.Key{Analyst: charge.Analyst, ID: charge.ID} }

// since returns an attempt's charge and all later ones, or nil.
func (c *chargeLog) since(id pb.AttemptID) (charges []ledger.Charge) {
	for _, charge := range c.backward {
		if charges = append(charges, charge); pb.AttemptOf(charge).ID() == id {
			slices.Reverse(charges)
			return charges
		}
	}
	return nil
}

// chainBefore returns the log's chain just before the last charge of a head. It starts from the nearest job whose record has a head of this log.
func (s *Shard) chainBefore(d *Dataset, head *pb.Head) [sha256.Size]byte {
	var passed []ledger.Charge // newest first
	follow := func(chain [sha256.Size]byte) [sha256.Size]byte {
		for _, charge := range slices.Backward(passed[1:]) {
			chain = charge.ChainAfter(chain)
		}
		return chain
	}
	for place, charge := range d.charges.backward {
		if place > head.Charges {
			continue
		}
		if earlier := s.Record(keyOf(charge)).GetHead(); place < head.Charges && earlier.GetCharges() == place {
			before := follow([sha256.Size]byte(earlier.Chain))
			if after := passed[0].ChainAfter(before); bytes.Equal(after[:], head.Chain) {
				return before
			}
		}
		passed = append(passed, charge)
	}
	return follow([sha256.Size]byte{})
}

// reopen lets a job whose charge is void wait again, and those that reused its draw. One that the leader could not find in its log is abandoned.
func (s *Shard) reopen(charged *pb.Record, veto *pb.Veto) {
	job := s.Unfinished(charged.Job.Key())
	if job == nil || veto.Job == nil {
		s.abandon(charged.Job.Key())
		return
	}
	s.withdrawOffers(veto.Job)
	s.unfinished.remove(job)
	s.enqueueAgain(charged, veto.Job)
	for _, key := range veto.Impatient {
		if record := s.Record(key.Key()); record.Original != nil {
			record.Job.IsReopened, record.Original, record.Obstacle = true, nil, &pb.Obstacle{Verdict: budget.NotFree(), Unchecked: true}
			s.finish(record, pb.State_STATE_REFUSED)
		}
	}
	for _, reuser := range veto.Reusers {
		if record := s.Record(reuser.Key()); record.Original != nil {
			record.Job.IsReopened = true
			s.enqueueAgain(record, reuser)
		}
	}
}

// enqueueAgain takes the whole job, since a record that has left the queue lacks some of it.
func (s *Shard) enqueueAgain(record *pb.Record, whole *pb.Job) {
	whole.RevokedAt, whole.IsReopened = record.Job.RevokedAt, record.Job.IsReopened
	s.enqueue(&pb.Record{Job: whole, SubmittedMillis: record.SubmittedMillis, Obstacle: &pb.Obstacle{}})
}

// withdrawOffers undoes offerForReuse. If a load has come since, no job asks under the keys that it used.
func (x *reuseIndex) withdrawOffers(job *pb.Job) {
	for _, fingerprint := range append([][]byte{job.Fingerprint}, job.Whole.GetFingerprints()...) {
		shared, own := x.originalKeys(job, fingerprint)
		if shared == nil {
			continue
		}
		for _, key := range [][]byte{shared, own} {
			originals := x.originalsUnder(key)
			for _, original := range originals {
				if original.Key() == job.Key() {
					original.IsVoid, original.Unreadable = true, true
					x.setOriginals(key, originals)
					x.offers.forget(key)
				}
			}
		}
	}
}
