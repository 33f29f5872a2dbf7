package ledger

import (
	"bytes"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// stored returns a job's encoded Record, or nil.
func (s *shard) stored(key jobKey) []byte {
	if job := s.unfinished.byKey[key]; job != nil && job.record != nil {
		return Encode(job.record)
	}
	return s.store.Get(key.under(prefixRecord))
}

// decide is the only way to a release. It checks what must never fail, at the
// moment of the charge: the job's ID, revocation, the cap and the analyst's limit.
func (s *shard) decide(decide *pb.Decide) result {
	job, d := decide.Job, s.datasets[decide.Job.Claim.Dataset]
	stored := s.stored(keyOf(job))
	record := decode[pb.Record](stored)
	arrives := record == nil
	switch {
	case !arrives && (record.State != pb.State_STATE_WAITING || !bytes.Equal(record.Job.Digest, job.Digest)):
		return result{record: stored}
	case !arrives && s.isRevoked(job.Claim.Analyst, record.Job.RevokedAt):
		return result{record: s.finishRevoked(record)}
	case s.isRevoked(job.Claim.Analyst, job.RevokedAt):
		return result{status: pb.Status_STATUS_REVOKED}
	case decide.Attempt != nil && decide.SettingsVersion != d.settingsVersion:
		// The other shards held it under a limit that may no longer allow it.
		return result{status: pb.Status_STATUS_BEHIND}
	case arrives && !s.listNewJob(job):
		return result{status: pb.Status_STATUS_CONFLICT}
	case arrives:
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	}
	if s.reuse(record) {
		return result{record: s.finish(record, pb.State_STATE_REUSED)}
	}

	record.Obstacle = decide.Obstacle
	if record.Obstacle == nil {
		record.Obstacle = s.charge(job.Claim, decide.Attempt, (*budget.Book).Charge)
	} else if bar := d.book.Bar(ClaimOf(job.Claim)); bar.Final() && !record.Obstacle.Verdict.Final() {
		record.Obstacle = &pb.Obstacle{Verdict: bar} // the entries that were ahead of it have spent its room
	}
	if arrives && !record.Obstacle.GetVerdict().Final() {
		d.demand.Observe(ClaimOf(job.Claim))
	}
	switch {
	case record.Obstacle == nil:
		return result{charged: s.pin(record, decide)}
	case record.Obstacle.Verdict.Final():
		return result{record: s.finish(record, pb.State_STATE_REFUSED)}
	case arrives:
		stored = s.enqueue(record)
	}
	return result{record: stored, verdict: record.Obstacle.Verdict}
}

// charge spends a claim on this shard's blocks, or says why not.
func (s *shard) charge(claim *pb.Claim, attempt *pb.Attempt, take func(*budget.Book, budget.Claim) *budget.Verdict) *pb.Obstacle {
	id, crosses := idOf(attempt), spansShards(Days(claim.First, claim.Last), s.shards)
	if crosses && (id.home != uint32(s.index) || id.term != s.term || s.outcomes.get(id) != pb.Outcome_OUTCOME_UNKNOWN) {
		return &pb.Obstacle{} // the other shards may have let their holds go
	}
	book := s.datasets[claim.Dataset].book
	if s.holds[id] != nil {
		delete(s.holds, id)
		book.Settle(ClaimOf(claim))
	} else if verdict := take(book, ClaimOf(claim)); verdict != nil {
		return &pb.Obstacle{Verdict: verdict}
	}
	if crosses {
		s.outcomes.set(id, pb.Outcome_OUTCOME_COMMITTED)
	}
	return nil
}

// pin fixes all that decides the answer of a job that has just been charged.
func (s *shard) pin(record *pb.Record, decide *pb.Decide) *unfinishedJob {
	job, d := record.Job, s.datasets[record.Job.Claim.Dataset]
	record.Release = &pb.Release{
		DataVersion: s.dataVersion(job.Claim), Nonce: decide.Nonce, Seed: decide.Seed, ChargedMillis: s.nowMillis,
	}
	seal := Seal(s.catalogVersion, record.Release.DataVersion, job.Noise, decide.Nonce)
	d.charges.append(s.chargeOf(job.Claim, decide.Attempt, job.Id, seal))
	record.Head = d.charges.head()
	s.offerForReuse(job)
	s.leaveQueue(record, pb.State_STATE_ANSWERED)
	return s.unfinished.add(record)
}

// end cancels or expires a job if it still waits, and returns its record.
func (s *shard) end(end *pb.End) []byte {
	stored := s.stored(jobKey{end.Analyst, end.Id})
	record := decode[pb.Record](stored)
	switch {
	case record == nil || record.State != pb.State_STATE_WAITING:
		return stored
	case s.isRevoked(end.Analyst, record.Job.RevokedAt):
		return s.finishRevoked(record)
	case end.State == pb.State_STATE_EXPIRED && s.reuse(record):
		return s.finish(record, pb.State_STATE_REUSED)
	}
	if end.Obstacle != nil {
		record.Obstacle = end.Obstacle
	}
	return s.finish(record, end.State)
}

func (s *shard) finishRevoked(record *pb.Record) []byte {
	record.Revoked = true
	return s.finish(record, pb.State_STATE_CANCELLED)
}

// finish stores the final state of a job that needs no answer computed.
func (s *shard) finish(record *pb.Record, state pb.State) []byte {
	s.leaveQueue(record, state)
	record.Job.Noise = nil
	stored := Encode(record)
	s.store.Set(keyOf(record.Job).under(prefixRecord), stored)
	return stored
}

// leaveQueue makes a record final, and drops what only a waiting job needs.
func (s *shard) leaveQueue(record *pb.Record, state pb.State) {
	key := keyOf(record.Job)
	if s.waiting.remove(key) && s.format == formatV1 {
		s.store.Delete(key.under(prefixCandidate))
	}
	record.State, record.Job.Fingerprint, record.Job.NoiseSize = state, nil, 0
	if s.format != formatV1 {
		record.CatalogVersion = s.catalogVersion
	}
}
