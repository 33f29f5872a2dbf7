package state

import (
	"bytes"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// A log may start with entries of format 1, which a replica must apply as their
// writer did. In that format a job arrives with its answer, and the entry does not
// say whether the policy allows it: budget.Book.CheckFormat1 decides.

// firstSampler is the Job.sampler of jobs that were queued in format 1.
const firstSampler = 1

func (s *Shard) applyFormat1(command *pb.Command) {
	s.clockMillis = s.nowMillis
	switch {
	case command.GetDecide() != nil:
		s.decideFormat1(command.GetDecide())
	case command.GetHold() != nil:
		s.hold(command.GetHold(), holdIfAdvised)
	default:
		s.applyCommand(command)
	}
}

func holdIfAdvised(book *budget.Book, claim budget.Claim) *budget.Verdict {
	if verdict := book.CheckFormat1(claim); verdict != nil {
		return verdict
	}
	return book.Hold(claim)
}

func chargeIfAdvised(book *budget.Book, claim budget.Claim) *budget.Verdict {
	if verdict := book.CheckFormat1(claim); verdict != nil {
		return verdict
	}
	return book.Charge(claim)
}

func (s *Shard) decideFormat1(decide *pb.Decide) {
	job, key := decide.Job, decide.Job.Key()
	record := pb.Decode[pb.Record](s.Stored(key))
	arrives := record == nil
	switch {
	case arrives && (decide.Candidate == nil || !s.listNewJob(job)):
		return
	case arrives:
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	case record.State != pb.State_STATE_WAITING || !bytes.Equal(record.Job.Request, job.Request):
		return
	}
	if s.reuse(record, nil) {
		s.finish(record, pb.State_STATE_REUSED)
		return
	}
	record.Obstacle = decide.Obstacle
	if record.Obstacle == nil {
		record.Obstacle = s.charge(record.Job.Claim, decide.Attempt, chargeIfAdvised)
	}
	switch {
	case record.Obstacle == nil:
		record.Draw = decide.Candidate
		if !arrives {
			record.Draw = pb.Decode[pb.Draw](s.store.Get(storageKey(key, prefixCandidate)))
		}
		charges := &s.datasets[job.Claim.Dataset].charges
		charges.append(s.chargeOf(record.Job.Claim, false, decide.Attempt, job.Id, record.Draw.Seal))
		record.Head = charges.head()
		s.offerForReuse(record.Job, 0, false)
		s.finish(record, pb.State_STATE_ANSWERED)
	case record.Obstacle.Verdict.Final():
		s.finish(record, pb.State_STATE_REFUSED)
	case arrives:
		s.enqueue(record)
		s.store.Set(storageKey(key, prefixCandidate), pb.Encode(decide.Candidate))
	}
}

// leaveFormat1 applies a shard's first command of a later format, which is the whole
// catalog. Waiting jobs keep their requests, and lose their unpaid answers unseen.
func (s *Shard) leaveFormat1(configure *pb.Configure) {
	s.format = FormatV2
	s.configure(configure)
	for waiter := range s.WaitersFrom(0) {
		key := waiter.Key()
		record := pb.Decode[pb.Record](s.Stored(key))
		record.Job.Noise = pb.Decode[pb.Draw](s.store.Get(storageKey(key, prefixCandidate))).Noise
		record.Job.Sampler = firstSampler
		// Format 1 does not say which token sent a job, so it stands if its analyst has one.
		if revocation := s.revocations[key.Analyst]; revocation.GetReissued() {
			record.Job.RevokedAt, waiter.RevokedAt = revocation.Version, revocation.Version
		}
		s.store.Delete(storageKey(key, prefixCandidate))
		s.records.set(key, pb.Encode(record))
		s.waiting.save(waiter)
	}
}
