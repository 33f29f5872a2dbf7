package state

import (
	"encoding/binary"
	"slices"

	"ration/internal/ledger/internal/pb"
)

// Each computation of a job's answer has a number, which decides its share of the job's price of time. No number may be
// given twice. The log gives all but 0, in series: 1, 3, 5 and so on at first, 2, 6, 10 after a restore, and then 4, 12, 20.
// See journal/repeated-scans.md.

// lastSeries only prevents an overflow. No scan with such a number ends.
const lastSeries = 1 << 60

func (s *Shard) nextComputation(job pb.Key) uint64 {
	next, _ := binary.Uvarint(s.store.Get(storageKey(job, prefixRepeats)))
	return max(1, next)
}

func (s *Shard) setNextComputation(job pb.Key, next uint64) {
	s.store.Set(storageKey(job, prefixRepeats), binary.AppendUvarint(nil, next))
}

// firstOfSeries returns the first number of a number's series.
func firstOfSeries(number uint64) uint64 { return number & -number }

func (s *Shard) numberComputation(job pb.Key) uint64 {
	number := s.nextComputation(job)
	s.setNextComputation(job, number+2*firstOfSeries(number))
	return number
}

// startNextSeries is for a restore, which may have forgotten some numbers of every job that still has its seed.
func (s *Shard) startNextSeries() {
	var jobs []pb.Key
	for job := range s.AllUnfinished() {
		jobs = append(jobs, job.Key())
	}
	for _, record := range s.unvaultedRecords() {
		jobs = append(jobs, pb.Decode[pb.Record](slices.Clone(record)).Job.Key())
	}
	for _, job := range jobs {
		s.setNextComputation(job, min(2*firstOfSeries(s.nextComputation(job)), lastSeries))
	}
}
