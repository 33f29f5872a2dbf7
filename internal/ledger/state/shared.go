package state

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// A shared table is bought one day at a time, by a charged job called a purchase. A shard lists each
// run's purchases as they end. A job that is answered from purchases is only recorded, with its answer.

// recordsPerRead keeps one read to about a millisecond.
const recordsPerRead = 256

func purchasesKey(dataset uint32, run day.Run, place ...uint64) []byte {
	return numberedKey(prefixPurchases, dataset, append([]uint64{uint64(run)}, place...)...)
}

func (s *Shard) purchaseCount(dataset uint32, run day.Run) uint64 {
	count, _ := binary.Uvarint(s.store.Get(purchasesKey(dataset, run)))
	return count
}

func (s *Shard) listPurchase(record *pb.Record) {
	job := record.Job
	dataset, run := job.Claim.Dataset, job.Claim.Days().First.Run()
	count := s.purchaseCount(dataset, run)
	s.store.Set(purchasesKey(dataset, run, count), append(stampOf(record.SubmittedMillis), job.Id...))
	s.store.Set(purchasesKey(dataset, run), binary.AppendUvarint(nil, count+1))
}

// stampOf returns what a list has before a purchase's ID.
func stampOf(submittedMillis int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(submittedMillis))
}

// KnowsSkipped reports whether the purchases that a reader has are the start of the list. A rollback can forget some.
func (s *Shard) KnowsSkipped(read *pb.ReadShared) bool {
	return read.Skip == 0 || bytes.HasPrefix(s.store.Get(purchasesKey(read.Dataset, day.Run(read.Run), read.Skip-1)), stampOf(read.SkippedMillis))
}

// HasPurchases reports whether Purchases would return any.
func (s *Shard) HasPurchases(read *pb.ReadShared) bool {
	return read.Skip < s.purchaseCount(read.Dataset, day.Run(read.Run))
}

// Purchases returns the next page of a run's purchases. Next is where the rest start, if there are more.
func (s *Shard) Purchases(read *pb.ReadShared) *pb.Reply {
	reply, run := &pb.Reply{}, day.Run(read.Run)
	for place, count := read.Skip, s.purchaseCount(read.Dataset, run); place < count; place++ {
		if len(reply.Pages) == recordsPerRead {
			reply.Next = place
			break
		}
		id := s.store.Get(purchasesKey(read.Dataset, run, place))[len(stampOf(0)):]
		reply.Pages = append(reply.Pages, slices.Clone(s.Stored(pb.Key{Analyst: pb.Buyer, ID: string(id)})))
	}
	return reply
}

// SharedUses counts the jobs here that each shared table has helped to answer. The dataset may be nil.
func (d *Dataset) SharedUses() (uses []*pb.SharedUse) {
	if d == nil {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(d.sharedUses)) {
		uses = append(uses, &pb.SharedUse{Key: key, Jobs: d.sharedUses[key]})
	}
	return uses
}

// WaitingPage returns some of a dataset's waiting jobs that allow reuse. Next is the ticket that the rest start from.
func (t *jobTable) WaitingPage(read *pb.ReadShared) *pb.Reply {
	reply, seen, size := &pb.Reply{}, 0, 0
	for waiter := range t.waiting.from(t.waiting.queue, read.WaitingFrom) {
		if seen == recordsPerRead || size >= oldBytesPerPage {
			reply.Next = waiter.Ticket
			break
		}
		seen++
		if stored := t.Stored(waiter.Key()); waiter.Claim.Dataset == read.Dataset && pb.Decode[pb.Record](stored).Job.Reuse {
			reply.Pages, size = append(reply.Pages, slices.Clone(stored)), size+len(stored)
		}
	}
	return reply
}

// decidePurchase charges a purchase for the very data that its job names, or leaves no trace of it.
// So its ID, which names the shared table and the day, stays free for the next try.
func (s *Shard) decidePurchase(decide *pb.Decide) Result {
	job := decide.Job
	if decide.Obstacle != nil || decide.Pin != nil || job.DataVersion != s.DataVersion(job.Claim) || job.Claim.First != job.Claim.Last || s.IsRetired(job.Claim) ||
		s.datasets[job.Claim.Dataset].book.Charge(job.Claim.Budget()) != nil {
		return Result{Status: pb.Status_STATUS_NO_ROOM}
	}
	return Result{Charged: s.pin(&pb.Record{Job: job, SubmittedMillis: s.nowMillis}, decide, false)}
}

// decideDerived records an answer from shared tables or from a whole answer, unless its node had missed a load or a change of settings.
// The record is that of the job if it waits, and nil if it is new.
func (s *Shard) decideDerived(job *pb.Job, record *pb.Record) Result {
	d := s.datasets[job.Claim.Dataset]
	switch {
	case job.DataVersion != s.DataVersion(job.Claim) || job.Derived.SettingsVersion < d.settingsVersion || s.mayBeForgotten(job.Claim):
		return Result{Status: pb.Status_STATUS_STALE}
	case job.Derived.Stored != nil && !job.Derived.InVault && s.unvaulted != nil:
		// Its node had missed the vault. The answer has no seed, so a restore could not compute it again.
		return Result{Status: pb.Status_STATUS_STALE}
	case job.Derived.Original != nil && !s.isWholeFor(job, job.Derived.Original.Key()):
		return Result{Status: pb.Status_STATUS_STALE}
	case record != nil:
		record.Job.Derived, record.Job.DataVersion, record.Obstacle = job.Derived, job.DataVersion, nil
	case !s.listNewJob(job):
		return Result{Status: pb.Status_STATUS_CONFLICT}
	case s.hasLapsed(job):
		job.Derived = nil
		return Result{Record: s.finishRevoked(&pb.Record{Job: job, SubmittedMillis: s.nowMillis})}
	default:
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	}
	for _, key := range job.Derived.Keys {
		d.sharedUses[key]++
	}
	record.Original, job.Derived.Original, job.Derived.Keys = job.Derived.Original, nil, nil
	return Result{Record: s.finish(record, pb.State_STATE_REUSED)}
}

// isWholeFor reports whether a job may have an excerpt of another's answer, which must have been stored.
func (x *reuseIndex) isWholeFor(job *pb.Job, paid pb.Key) bool {
	original := x.WholeFor(job)
	return original != nil && original.Key() == paid && x.jobTable.Record(paid).Draw.GetAnswerSha256() != nil
}
