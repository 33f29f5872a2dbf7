package ledger

import (
	"bytes"

	pb "ration/internal/ledger/ledgerpb"
)

func keyOf(job *pb.Job) jobKey { return jobKey{job.Claim.Analyst, job.Id} }

// stored returns a job's encoded Record, or nil.
func (s *shard) stored(key jobKey) []byte { return s.store.Get(key.under(prefixRecord)) }

// decide is the only way to an answer. Its outcome is committed only if this
// very command charged the job.
func (s *shard) decide(decide *pb.Decide) result {
	job, key := decide.Job, keyOf(decide.Job)
	stored := s.stored(key)
	record := decode[pb.Record](stored)
	switch {
	case record == nil && decide.Candidate == nil:
		return result{}
	case record == nil:
		if !s.listNewJob(job) {
			return result{status: pb.Status_STATUS_CONFLICT}
		}
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	case record.State != pb.State_STATE_WAITING || !bytes.Equal(record.Job.Digest, job.Digest):
		return result{record: stored}
	}
	if s.reuse(record) {
		return result{record: s.finish(record, pb.State_STATE_REUSED)}
	}

	d := s.datasets[job.Claim.Dataset]
	record.Obstacle = decide.Obstacle
	if record.Obstacle == nil {
		record.Obstacle = s.charge(d, record.Job.Claim, decide.Attempt)
	}
	if stored == nil && !record.Obstacle.GetVerdict().Final() {
		d.demand.Observe(ClaimOf(job.Claim))
	}
	switch {
	case record.Obstacle == nil:
		record.Release = decide.Candidate
		if stored != nil {
			record.Release = decode[pb.Release](s.store.Get(key.under(prefixCandidate)))
		}
		d.charges.append(s.chargeOf(record.Job.Claim, decide.Attempt, job.Id, record.Release.Seal))
		record.Head = d.charges.head()
		s.offerForReuse(record.Job)
		return result{record: s.finish(record, pb.State_STATE_ANSWERED), outcome: pb.Outcome_OUTCOME_COMMITTED, head: record.Head, seal: record.Release.Seal}
	case record.Obstacle.Verdict.Final():
		return result{record: s.finish(record, pb.State_STATE_REFUSED)}
	case stored == nil:
		stored = Encode(record)
		s.store.Set(key.under(prefixRecord), stored)
		s.store.Set(key.under(prefixCandidate), Encode(decide.Candidate))
		s.waiting.add(job, s.nowMillis)
	}
	return result{record: stored, verdict: record.Obstacle.Verdict}
}

// charge spends a claim on this shard's blocks, or says why not.
func (s *shard) charge(d *dataset, claim *pb.Claim, attempt *pb.Attempt) *pb.Obstacle {
	id, crosses := idOf(attempt), spansShards(Days(claim.First, claim.Last), s.shards)
	if crosses && (id.home != uint32(s.index) || id.term != s.term || s.outcomes.get(id) != pb.Outcome_OUTCOME_UNKNOWN) {
		return &pb.Obstacle{} // the other shards may have let their holds go
	}
	if s.holds[id] != nil {
		delete(s.holds, id)
		d.book.Settle(ClaimOf(claim))
	} else if verdict := d.book.Grant(ClaimOf(claim)); verdict != nil {
		return &pb.Obstacle{Verdict: verdict}
	}
	if crosses {
		s.outcomes.set(id, pb.Outcome_OUTCOME_COMMITTED)
	}
	return nil
}

// end cancels or expires a job if it still waits, and returns its record.
func (s *shard) end(end *pb.End) []byte {
	stored := s.stored(jobKey{end.Analyst, end.Id})
	record := decode[pb.Record](stored)
	if record == nil || record.State != pb.State_STATE_WAITING {
		return stored
	}
	if end.State == pb.State_STATE_EXPIRED && s.reuse(record) {
		return s.finish(record, pb.State_STATE_REUSED)
	}
	if end.Obstacle != nil {
		record.Obstacle = end.Obstacle
	}
	return s.finish(record, end.State)
}

// finish stores a job's final state. A candidate that was not paid for is
// deleted unseen.
func (s *shard) finish(record *pb.Record, state pb.State) []byte {
	key := keyOf(record.Job)
	if s.waiting.remove(key) {
		s.store.Delete(key.under(prefixCandidate))
	}
	record.State = state
	stored := Encode(record)
	s.store.Set(key.under(prefixRecord), stored)
	return stored
}
