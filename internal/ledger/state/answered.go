package state

import (
	"bytes"
	"hash/crc32"
	"slices"
	"strings"

	"ration/internal/ledger/internal/pb"
)

// AnsweredJobs returns some of a dataset's jobs that analysts were given an answer to. No list of them is kept,
// so it reads the shard's final records.
func (s *Shard) AnsweredJobs(dataset uint32, from *pb.RecordCursor) *pb.AnsweredJobs {
	found := new(pb.AnsweredJobs)
	found.Next, found.More = s.finalRecords(from, func(record *pb.Record) { found.Jobs = appendIfAnswered(found.Jobs, record, dataset) })
	return found
}

// finalRecords passes on some of them, starting at a cursor: first those from before format 3, and then the archive.
//
// Every replica archives records in the same order, but ends its pages at different ones. So the caller
// must clear the page of a cursor that another replica gave.
func (s *Shard) finalRecords(from *pb.RecordCursor, use func(*pb.Record)) (next *pb.RecordCursor, more bool) {
	if from == nil || from.Epoch != uint64(s.epoch) { // a restore can finish jobs in another order
		from = new(pb.RecordCursor)
	}
	next = &pb.RecordCursor{Epoch: uint64(s.epoch), OldKey: pastRecordKeys}
	var items, size int
	isEnough := func() bool { return items >= recordsPerStep || size >= oldBytesPerPage }
	read := func(key, value []byte) {
		if items, size = items+1, size+len(value); key[0] == prefixRecord {
			if record := pb.Decode[pb.Record](value); record.Original == nil || !s.records.wasReopened(key, value) {
				use(record)
			}
		}
	}
	if !bytes.Equal(from.OldKey, pastRecordKeys) {
		start := firstRecordKey
		if bytes.HasPrefix(from.OldKey, firstRecordKey) {
			start = from.OldKey
		}
		for key, value := range s.store.Range(start, pastRecordKeys) {
			if isEnough() {
				next.OldKey = slices.Clone(key)
				return next, true
			}
			// A job that stays unfinished is stored here too, until it moves to the archive. One that was reopened is in both.
			if job := pb.Decode[pb.Record](value).Job; s.unfinished.byKey[job.Key()] == nil && !job.IsReopened {
				read(key, value)
			}
		}
	}
	page, skipping := s.pageAt(from)
	if page > 0 || skipping {
		next.LastKey, next.LastChecksum = slices.Clone(from.LastKey), from.LastChecksum
	}
	for ; page <= s.records.archive.OpenPage(); page++ {
		if isEnough() {
			next.Page = page
			return next, true
		}
		for key, value := range s.records.archive.Items(page) {
			if skipping {
				skipping = !bytes.Equal(key, from.LastKey)
			} else if read(key, value); key[0] == prefixRecord {
				next.LastKey, next.LastChecksum = append(next.LastKey[:0], key...), crc32.ChecksumIEEE(value)
			}
		}
	}
	return next, false
}

// pageAt returns the page of the archive at which a cursor goes on, and whether that is only after its last record.
// If a rollback has forgotten that record, reading starts again.
func (t *jobTable) pageAt(cursor *pb.RecordCursor) (page uint64, afterLast bool) {
	if cursor.Page > 0 {
		return cursor.Page, false
	}
	if value, page := t.records.archive.Find(cursor.LastKey); value != nil && crc32.ChecksumIEEE(value) == cursor.LastChecksum {
		return page, true
	}
	return 0, false
}

func appendIfAnswered(jobs []*pb.AnsweredJob, record *pb.Record, dataset uint32) []*pb.AnsweredJob {
	claim, isFree := record.Job.Claim, record.State == pb.State_STATE_REUSED
	if !isFree && record.State != pb.State_STATE_ANSWERED || claim.Dataset != dataset || claim.Analyst == pb.Buyer {
		return jobs
	}
	return append(jobs, &pb.AnsweredJob{Analyst: claim.Analyst, Id: strings.Clone(record.Job.Id), Free: isFree, SubmittedMillis: record.SubmittedMillis})
}
