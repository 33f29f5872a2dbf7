package state

import (
	"bytes"
	"slices"
	"strings"

	"ration/internal/ledger/internal/pb"
)

// FreeJobs returns some of a dataset's jobs that were answered without a charge. No list of them is kept,
// so it reads the shard's final records, starting at a cursor: first those from before format 3, and then the archive.
// A page of the archive ends at a different record on each replica, so a cursor is valid only on the replica that gave it.
func (s *Shard) FreeJobs(dataset uint32, from *pb.RecordCursor) *pb.FreeJobs {
	found := new(pb.FreeJobs)
	var items, size int
	isEnough := func() bool { return items >= recordsPerStep || size >= oldBytesPerPage }
	read := func(key, value []byte) {
		items, size = items+1, size+len(value)
		if key[0] != prefixRecord {
			return
		}
		if record := pb.Decode[pb.Record](value); record.State == pb.State_STATE_REUSED && record.Job.Claim.Dataset == dataset {
			found.Jobs = append(found.Jobs, &pb.JobKey{Analyst: record.Job.Claim.Analyst, Id: strings.Clone(record.Job.Id)})
		}
	}
	if !bytes.Equal(from.GetOldKey(), pastRecordKeys) {
		start := firstRecordKey
		if bytes.HasPrefix(from.GetOldKey(), firstRecordKey) {
			start = from.OldKey
		}
		for key, value := range s.store.Range(start, pastRecordKeys) {
			if isEnough() {
				found.Next = &pb.RecordCursor{OldKey: slices.Clone(key)}
				return found
			}
			read(key, value)
		}
	}
	for page := from.GetPage(); page <= s.records.archive.OpenPage(); page++ {
		if isEnough() {
			found.Next = &pb.RecordCursor{OldKey: pastRecordKeys, Page: page}
			break
		}
		for key, value := range s.records.archive.Items(page) {
			read(key, value)
		}
	}
	return found
}
