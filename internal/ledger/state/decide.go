package state

import (
	"bytes"
	"crypto/sha256"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// Stored returns a job's encoded Record, or nil.
func (t *jobTable) Stored(key pb.Key) []byte {
	if job := t.unfinished.byKey[key]; job != nil && job.record != nil {
		return job.record
	}
	return t.records.get(key)
}

// decide is the only way to a draw. It checks what must never fail, at the
// moment of the charge: the job's ID, revocation, the cap and the analyst's limit.
func (s *Shard) decide(decide *pb.Decide) Result {
	job, d := decide.Job, s.datasets[decide.Job.Claim.Dataset]
	stored := s.Stored(job.Key())
	record := pb.Decode[pb.Record](stored)
	arrives := record == nil
	switch {
	case !arrives && (record.State != pb.State_STATE_WAITING || !bytes.Equal(record.Job.Request, job.Request)):
		return Result{Record: stored}
	case !arrives && (s.hasLapsed(record.Job) || s.hasLapsed(job) || s.HasLostAccess(job.Claim, record.Job.RevokedAt)):
		return Result{Record: s.finishRevoked(record)}
	case s.HasLostAccess(job.Claim, job.RevokedAt):
		return Result{Status: pb.Status_STATUS_REVOKED}
	case arrives && s.IsStale(job) && s.DataVersion(job.Claim) != job.DataVersion:
		// The leader took it before the update, so it keeps its meaning, unless rows have come that it might miss.
		return Result{Status: pb.Status_STATUS_STALE}
	case arrives && job.Claim.Analyst == pb.Buyer:
		return s.decidePurchase(decide)
	case job.Derived != nil && s.isFromBeforeARestore(job.Derived):
		return Result{Status: pb.Status_STATUS_STALE}
	case job.Derived != nil:
		return s.decideDerived(job, record)
	case decide.Attempt != nil && decide.SettingsVersion != d.settingsVersion:
		// The other shards held it under a limit that may no longer allow it.
		return Result{Status: pb.Status_STATUS_BEHIND}
	case s.format >= FormatV3 && decide.Obstacle == nil && pinOf(decide).Version != s.DataVersion(job.Claim):
		// A load has come between, and only a node can name its content.
		return Result{Status: pb.Status_STATUS_BEHIND}
	case decide.Attempt != nil && s.isOutdated(job.Claim.At(decide.HeldVersion)):
		// The other shards held it for rows that a load has since replaced.
		return Result{Status: pb.Status_STATUS_BEHIND}
	case s.format >= FormatV3 && arrives && decide.Readable != nil && s.OriginalFor(job) == nil:
		// A load or a policy has come between, and nobody has asked whether it can pay.
		return Result{Status: pb.Status_STATUS_BEHIND}
	case arrives && !s.listNewJob(job):
		return Result{Status: pb.Status_STATUS_CONFLICT}
	case arrives && s.hasLapsed(job):
		return Result{Record: s.finishRevoked(&pb.Record{Job: job, SubmittedMillis: s.nowMillis})}
	case arrives:
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	case s.format >= FormatV4: // an upgrade may have mended the job's query while it waited
		record.Job.Sampler, record.Job.Fingerprint, record.Job.Searches = job.Sampler, job.Fingerprint, job.Searches
		if s.knowsMeanings() {
			record.Job.Cells = job.Cells
		}
	}
	if s.reuse(record, decide.Readable) {
		return Result{Record: s.finish(record, pb.State_STATE_REUSED)}
	}

	onBase := d.book.OnBase(job.Claim.Budget()) // the charge itself may change that
	if hold := s.holds[decide.Attempt.ID()]; hold != nil {
		onBase = hold.OnBase
	}
	record.Obstacle = decide.Obstacle
	if record.Obstacle == nil {
		record.Obstacle = s.charge(job.Claim, decide.Attempt, (*budget.Book).Charge)
	} else if bar := d.book.Bar(job.Claim.Budget()); bar.Final() && !record.Obstacle.Verdict.Final() && !record.Obstacle.Unchecked {
		record.Obstacle = &pb.Obstacle{Verdict: bar} // the entries that were ahead of it have spent its room
	}
	if arrives && !record.Obstacle.GetVerdict().Final() && d.book.Settings().Paced() {
		s.noteArrival(job.Claim)
	}
	switch {
	case record.Obstacle == nil:
		return Result{Charged: s.pin(record, decide, onBase)}
	case record.Obstacle.Verdict.Final():
		if decide.Unreadable {
			s.noteUnreadable(job)
		} else if record.Obstacle.Unchecked {
			s.markUnreadable(job, s.WholeFor(job), job.Wholes.GetFingerprints())
		}
		return Result{Record: s.finish(record, pb.State_STATE_REFUSED)}
	case arrives:
		stored = s.enqueue(record)
	}
	return Result{Record: stored, Verdict: record.Obstacle.Verdict}
}

// charge spends a claim on this shard's blocks, or says why not.
func (s *Shard) charge(claim *pb.Claim, attempt *pb.Attempt, take func(*budget.Book, budget.Claim) *budget.Verdict) *pb.Obstacle {
	id, crosses := attempt.ID(), ledger.SpansShards(claim.Charged(), s.shards)
	if crosses && (id.Home != uint32(s.index) || id.Term != s.term || s.outcomes.get(id) != pb.Outcome_OUTCOME_UNKNOWN) {
		return &pb.Obstacle{} // the other shards may have let their holds go
	}
	book := s.datasets[claim.Dataset].book
	if hold := s.holds[id]; hold != nil {
		delete(s.holds, id)
		book.Settle(hold.Budget())
	} else if verdict := take(book, claim.At(s.catalogVersion).Budget()); verdict != nil {
		return &pb.Obstacle{Verdict: verdict}
	}
	if crosses {
		s.outcomes.set(id, pb.Outcome_OUTCOME_COMMITTED)
	}
	return nil
}

// pinOf returns the data that a Decide of format 3 would charge for.
func pinOf(decide *pb.Decide) *pb.Pin {
	if decide.Pin != nil {
		return decide.Pin
	}
	return &pb.Pin{Version: decide.Job.DataVersion, History: decide.Job.DataHistory}
}

// pin fixes all that decides the answer of a job that has just been charged.
func (s *Shard) pin(pending *pb.Record, decide *pb.Decide, onBase bool) *UnfinishedJob {
	job, d := pending.Job, s.datasets[pending.Job.Claim.Dataset]
	version, history := s.DataVersion(job.Claim), pinOf(decide).History
	var seal []byte
	if job.Plan == nil { // it arrived in an earlier format
		seal = ledger.Seal(s.catalogVersion, version, job.Noise, decide.Nonce)
	} else {
		terms := ledger.Terms(job.Noise, job.Plan, sha256.Sum256(job.Request))
		seal = ledger.SealTerms(s.catalogVersion, version, decide.Nonce, terms[:])
	}
	d.charges.append(s.chargeOf(job.Claim.At(s.catalogVersion), onBase, decide.Attempt, job.Id, seal))
	s.offerForReuse(job, history, decide.Unreadable)
	s.leaveQueue(pending, pb.State_STATE_ANSWERED)
	return s.unfinished.add(&pb.Record{
		Job: job, State: pending.State, SubmittedMillis: pending.SubmittedMillis, CatalogVersion: pending.CatalogVersion,
		Head: &pb.Head{Charges: d.charges.length, Chain: d.charges.chain[:]},
		Draw: &pb.Draw{DataVersion: version, DataHistory: history, Nonce: decide.Nonce, Seed: decide.Seed, ChargedMillis: s.nowMillis},
	}, d.charges.length)
}

// end carries out an End if the job is in a state for that, and returns its record.
func (s *Shard) end(end *pb.End) []byte {
	key := pb.Key{Analyst: end.Analyst, ID: end.Id}
	stored := s.Stored(key)
	record := pb.Decode[pb.Record](stored)
	switch {
	case end.Outlasts != 0:
		return s.outlast(key, end.Outlasts)
	case end.UnreadUntilMillis != nil:
		s.waiting.setUnreadUntil(key, *end.UnreadUntilMillis)
		return stored
	case end.State == pb.State_STATE_ABANDONED:
		return s.abandon(key)
	case record == nil && end.State == pb.State_STATE_CANCELLED && s.format >= FormatV3:
		unsent := &pb.Job{Id: end.Id, Claim: &pb.Claim{Analyst: end.Analyst}}
		return s.finish(&pb.Record{Job: unsent, SubmittedMillis: s.nowMillis}, end.State)
	case record == nil || record.State != pb.State_STATE_WAITING:
		return stored
	case s.HasLostAccess(record.Job.Claim, record.Job.RevokedAt) || s.hasLapsed(record.Job):
		return s.finishRevoked(record)
	case end.State == pb.State_STATE_EXPIRED && s.knowsMeanings() && s.Waiter(key).ExpiryMillis > s.clockMillis:
		return stored // what made it due has been undone
	case s.format >= FormatV4 && record.Job.Searches == nil: // its old fingerprint may name an answer that an upgrade has mended
	case end.State == pb.State_STATE_EXPIRED && s.reuse(record, nil):
		return s.finish(record, pb.State_STATE_REUSED)
	}
	if end.Obstacle != nil {
		record.Obstacle = end.Obstacle
	}
	return s.finish(record, end.State)
}

// hasLapsed reports whether the token that sent a job has expired by the leader's clock, or one of its days is retired.
func (c *catalogCopy) hasLapsed(job *pb.Job) bool {
	return job.UntilMillis != 0 && c.nowMillis >= job.UntilMillis || c.IsRetired(job.Claim)
}

func (s *Shard) finishRevoked(record *pb.Record) []byte {
	record.Revoked = true
	return s.finish(record, pb.State_STATE_CANCELLED)
}

// finish stores the final state of a job that needs no answer computed.
func (s *Shard) finish(record *pb.Record, state pb.State) []byte {
	s.leaveQueue(record, state)
	if record.Job.Noise = nil; !s.knowsMeanings() {
		record.Job.Plan = nil
	}
	stored := record.Append(nil)
	s.setFinal(record)
	return stored
}

// setFinal leaves a record of an earlier format in the store, as its release did: OldIDs looks for it there.
// In format 1 its answer is in it, and may be too large for a page.
func (s *Shard) setFinal(record *pb.Record) {
	if s.format < FormatV3 {
		s.records.set(record.Job.Key(), record.Append(nil))
	} else {
		s.records.setFinal(record)
		s.answers.noteArchived(record)
	}
	if record.Job.Claim.Analyst == pb.Buyer {
		s.listPurchase(record)
	}
}

// leaveQueue makes a record final, and drops what only a waiting job needs.
func (s *Shard) leaveQueue(record *pb.Record, state pb.State) {
	key := record.Job.Key()
	if s.waiting.remove(key) {
		s.records.unset(key)
		if s.format == FormatV1 {
			s.store.Delete(storageKey(key, prefixCandidate))
		}
	}
	record.State, record.Job.Fingerprint, record.Job.Reads, record.Job.NoiseSize = state, nil, nil, 0
	record.Job.DataHistory, record.Job.Alikes, record.Job.Scales, record.Job.Searches = 0, nil, nil, nil
	record.Job.Wholes, record.Job.Whole, record.Job.Meanings, record.Job.ProjectVersion = nil, nil, 0, 0
	if s.format != FormatV1 {
		record.CatalogVersion = s.catalogVersion
	}
}
