package ledger

import (
	"bytes"

	"ration/internal/day"
	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
)

// unfinishedJobs are the jobs that this home has charged, and whose answers are
// not known to be stored. Their records hold seeds, and pin old blocks.
type unfinishedJobs struct {
	store kv.Store
	byKey map[jobKey]*unfinishedJob
}

type unfinishedJob struct {
	*pb.Unfinished
	// record is nil once it is in the store. Most jobs are finished before the
	// next checkpoint, so their records are written once, and without a seed.
	record   *pb.Record
	finished bool
	// reminder is the leader's, and no part of the replicated state.
	reminder reminder
}

func (j *unfinishedJob) key() jobKey { return jobKey{j.Claim.Analyst, j.Id} }

func openUnfinishedJobs(store kv.Store) unfinishedJobs {
	u := unfinishedJobs{store, map[jobKey]*unfinishedJob{}}
	for _, value := range store.Range([]byte{prefixUnfinished}, []byte{prefixUnfinished + 1}) {
		job := &unfinishedJob{Unfinished: decode[pb.Unfinished](value)}
		u.byKey[job.key()] = job
	}
	return u
}

func (u *unfinishedJobs) add(record *pb.Record) *unfinishedJob {
	job := &unfinishedJob{record: record, Unfinished: &pb.Unfinished{
		Id: record.Job.Id, Claim: record.Job.Claim, CatalogVersion: record.CatalogVersion, RevokedAt: record.Job.RevokedAt,
	}}
	u.byKey[job.key()] = job
	return job
}

// markStored trades a job's seed for its answer's key. The first word stands.
func (u *unfinishedJobs) markStored(stored *pb.Stored) {
	key := keyIn(stored.Job)
	job := u.byKey[key]
	if job == nil {
		return
	}
	record, saved := job.record, job.record == nil
	if saved {
		record = decode[pb.Record](u.store.Get(key.under(prefixRecord)))
	}
	release := record.Release
	if !bytes.Equal(release.Nonce, stored.Nonce) {
		return
	}
	release.Seed, release.AnswerSha256, release.AnswerBytes = nil, stored.AnswerSha256, stored.AnswerBytes
	u.store.Set(key.under(prefixRecord), Encode(record))
	if saved {
		u.store.Delete(key.under(prefixUnfinished))
	}
	job.record, job.finished = nil, true
	delete(u.byKey, key)
}

func (u *unfinishedJobs) checkpoint() {
	for key, job := range u.byKey {
		if job.record != nil {
			u.store.Set(key.under(prefixRecord), Encode(job.record))
			u.store.Set(key.under(prefixUnfinished), Encode(job.Unfinished))
			job.record = nil
		}
	}
}

// oldestPin returns a catalog version such that no job on any of days, charged now or
// later, needs a block that was replaced by then. A job whose own blocks are all current
// does not count: it may rest for good, and would keep other days' old rows alive.
func (s *shard) oldestPin(dataset uint32, days day.Range) uint64 {
	oldest := s.catalogVersion
	for _, job := range s.unfinished.byKey {
		overlaps := job.Claim.Dataset == dataset && days.Intersect(Days(job.Claim.First, job.Claim.Last)).Len() > 0
		if overlaps && job.CatalogVersion < oldest && s.pinsReplacedData(job) {
			oldest = job.CatalogVersion
		}
	}
	return oldest
}

func (s *shard) pinsReplacedData(job *unfinishedJob) bool {
	return s.dataVersion(job.Claim) > job.CatalogVersion
}
