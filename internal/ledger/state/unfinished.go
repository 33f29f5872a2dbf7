package state

import (
	"bytes"
	"slices"
	"strings"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// unfinishedJobs are the jobs that this home has charged, and whose answers are
// not known to be stored. Their records hold seeds, and pin old blocks.
//
// Under load a savepoint finds thousands of them, nearly all of which are finished a moment
// later. So it writes them together, under one key. Only a job that is still there at the
// next savepoint gets keys of its own, and leaves memory.
type unfinishedJobs struct {
	records *records
	byKey   map[pb.Key]*UnfinishedJob
	// newer were charged since the last savepoint, and young in the time before. Some are finished.
	newer, young []*UnfinishedJob
}

// UnfinishedJob is a job that is charged, and whose answer is not known to be stored.
type UnfinishedJob struct {
	ID    string
	Claim *pb.Claim
	// Place is where its charge is in the charge log, counted from 1. It is zero before format 3.
	Place     uint64
	RevokedAt uint64
	// Lease is the leader's. It is no part of the replicated state.
	Lease any

	catalogVersion, dataVersion, dataHistory uint64

	record   []byte // encoded; nil once it has a key of its own
	finished bool
}

// Key returns the name of the job.
func (j *UnfinishedJob) Key() pb.Key { return pb.Key{Analyst: j.Claim.Analyst, ID: j.ID} }

// Message returns the job as it is stored and sent.
func (j *UnfinishedJob) Message() *pb.Unfinished {
	return &pb.Unfinished{
		Id: j.ID, Claim: j.Claim, CatalogVersion: j.catalogVersion, RevokedAt: j.RevokedAt,
		Pin: &pb.Pin{Version: j.dataVersion, History: j.dataHistory}, Place: j.Place,
	}
}

func openUnfinishedJobs(records *records) unfinishedJobs {
	u := unfinishedJobs{records: records, byKey: map[pb.Key]*UnfinishedJob{}}
	for _, value := range records.store.Range([]byte{prefixUnfinished}, []byte{prefixUnfinished + 1}) {
		stored := pb.Decode[pb.Unfinished](slices.Clone(value))
		job := &UnfinishedJob{
			ID: stored.Id, Claim: stored.Claim, Place: stored.Place, RevokedAt: stored.RevokedAt,
			catalogVersion: stored.CatalogVersion, dataVersion: stored.Pin.GetVersion(), dataHistory: stored.Pin.GetHistory(),
		}
		if stored.Pin == nil { // before format 3
			job.dataVersion = pb.Decode[pb.Record](u.recordOf(job)).Draw.DataVersion
		}
		u.byKey[job.Key()] = job
	}
	young := pb.Decode[pb.YoungJobs](records.store.Get([]byte{prefixYoung}))
	for i, record := range young.GetRecords() {
		u.add(pb.Decode[pb.Record](record), young.Places[i])
	}
	u.newer, u.young = nil, u.newer
	return u
}

func (u *unfinishedJobs) add(record *pb.Record, place uint64) *UnfinishedJob {
	job := &UnfinishedJob{
		ID: strings.Clone(record.Job.Id), Claim: record.Job.Claim, Place: place, RevokedAt: record.Job.RevokedAt, record: record.Append(nil),
		catalogVersion: record.CatalogVersion, dataVersion: record.Draw.DataVersion, dataHistory: record.Draw.DataHistory,
	}
	u.byKey[job.Key()], u.newer = job, append(u.newer, job)
	return job
}

// recordOf returns the job's encoded Record.
func (u *unfinishedJobs) recordOf(job *UnfinishedJob) []byte {
	if job.record != nil {
		return job.record
	}
	return u.records.get(job.Key())
}

// endUnfinished stores a job's record without its seed, and forgets the job.
func (s *Shard) endUnfinished(job *UnfinishedJob, record *pb.Record) {
	record.Draw.Seed = nil
	s.unfinished.remove(job)
	s.setFinal(record)
}

// remove forgets a job and its record.
func (u *unfinishedJobs) remove(job *UnfinishedJob) {
	if job.record == nil {
		u.records.unset(job.Key())
		u.records.store.Delete(storageKey(job.Key(), prefixUnfinished))
	}
	job.record, job.finished = nil, true
	delete(u.byKey, job.Key())
}

// move notes that a job's charge now ends another head of the charge log.
func (u *unfinishedJobs) move(job *UnfinishedJob, head *pb.Head) {
	record := pb.Decode[pb.Record](u.recordOf(job))
	record.Head, job.Place = head, head.Charges
	isStored := job.record == nil
	if job.record = record.Append(nil); isStored {
		u.storeAlone(job)
	}
}

// storeAlone gives a job keys of its own.
func (u *unfinishedJobs) storeAlone(job *UnfinishedJob) {
	u.records.set(job.Key(), job.record)
	u.records.store.Set(storageKey(job.Key(), prefixUnfinished), pb.Encode(job.Message()))
	job.record = nil
}

// markStored trades a job's seed for its answer's key. The first word stands.
func (s *Shard) markStored(stored *pb.Stored) {
	job := s.unfinished.byKey[stored.Job.Key()]
	if job == nil {
		return
	}
	draw := &s.decoded.draw
	record := pb.Record{Job: &s.decoded.job, Draw: draw, Head: &s.decoded.head}
	pb.Must(record.UnmarshalVTUnsafe(s.unfinished.recordOf(job)))
	if !bytes.HasPrefix(draw.Nonce, stored.Nonce) {
		return
	}
	draw.AnswerSha256, draw.AnswerBytes, draw.AnswerStripe = stored.AnswerSha256, stored.AnswerBytes, stored.AnswerStripe
	s.markAnswer(&record, job.Place)
	if !stored.InVault {
		s.keepUnvaulted(&record)
	}
	s.endUnfinished(job, &record)
}

// markAnswer notes a stored answer beside its charge, if that is sealed as format 3 does it.
func (c *catalogCopy) markAnswer(record *pb.Record, place uint64) {
	if record.Job.Plan != nil && record.Draw.AnswerSha256 != nil {
		c.datasets[record.Job.Claim.Dataset].charges.mark(place, ledger.AnswerMark(record.Draw.Nonce, record.Draw.AnswerSha256))
	}
}

// abandon gives up an unfinished job, and returns its record. Its spend stays.
func (s *Shard) abandon(key pb.Key) []byte {
	if job := s.unfinished.byKey[key]; job != nil {
		record := pb.Decode[pb.Record](s.unfinished.recordOf(job))
		record.State = pb.State_STATE_ABANDONED
		s.endUnfinished(job, record)
	}
	return s.Stored(key)
}

func (u *unfinishedJobs) savepoint() {
	store, young := u.records.store, &pb.YoungJobs{}
	for _, job := range u.young {
		if !job.finished {
			u.storeAlone(job)
		}
	}
	hadYoung := len(u.young) > 0
	u.newer, u.young = nil, slices.DeleteFunc(u.newer, (*UnfinishedJob).Finished)
	for _, job := range u.young {
		young.Records, young.Places = append(young.Records, job.record), append(young.Places, job.Place)
	}
	if len(u.young) > 0 {
		store.Set([]byte{prefixYoung}, pb.Encode(young))
	} else if hadYoung {
		store.Delete([]byte{prefixYoung})
	}
}

// OldestPin returns a catalog version such that no job on any of days, charged now or
// later, needs a block that was replaced by then. A job whose own blocks are all current
// does not count: it may rest for good, and would keep other days' old rows alive.
func (u *unvaultedAnswers) OldestPin(dataset uint32, days day.Range) uint64 {
	oldest := u.catalogCopy.catalogVersion
	if u.UnvaultedCount() > 0 {
		oldest = min(oldest, u.unvaulted.CatalogVersion)
	}
	for _, job := range u.jobTable.unfinished.byKey {
		overlaps := job.Claim.Dataset == dataset && days.Intersect(job.Claim.Days()).Len() > 0
		if overlaps && job.catalogVersion < oldest && u.catalogCopy.PinsReplacedData(job) {
			oldest = job.catalogVersion
		}
	}
	return oldest
}

// PinsReplacedData reports whether any of a job's days has been loaded again since its charge.
func (c *catalogCopy) PinsReplacedData(job *UnfinishedJob) bool {
	return c.DataVersion(job.Claim) > job.catalogVersion
}
