package state

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// A shared table is bought one day at a time, by a job like any other. A shard lists those
// jobs once their answers are stored. A job that is answered from them is only recorded.

// tablesPerRead keeps one read to about a millisecond.
const tablesPerRead = 256

func tablesKey(dataset uint32, run day.Run, place ...uint64) []byte {
	return numberedKey(prefixTables, dataset, append([]uint64{uint64(run)}, place...)...)
}

func (s *Shard) tableCount(dataset uint32, run day.Run) uint64 {
	count, _ := binary.Uvarint(s.store.Get(tablesKey(dataset, run)))
	return count
}

func (s *Shard) listTable(job *pb.Job) {
	dataset, run := job.Claim.Dataset, job.Claim.Days().First.Run()
	count := s.tableCount(dataset, run)
	s.store.Set(tablesKey(dataset, run, count), []byte(job.Id))
	s.store.Set(tablesKey(dataset, run), binary.AppendUvarint(nil, count+1))
}

// HasTables reports whether Tables would return any.
func (s *Shard) HasTables(read *pb.ReadTables) bool {
	return read.Skip < s.tableCount(read.Dataset, day.Run(read.Run))
}

// Tables returns the next page of a run's tables. Next is where the rest start, if there are more.
func (s *Shard) Tables(read *pb.ReadTables) *pb.Reply {
	reply, run := &pb.Reply{}, day.Run(read.Run)
	for place, count := read.Skip, s.tableCount(read.Dataset, run); place < count; place++ {
		if len(reply.Pages) == tablesPerRead {
			reply.Next = place
			break
		}
		id := s.store.Get(tablesKey(read.Dataset, run, place))
		reply.Pages = append(reply.Pages, s.Stored(pb.Key{Analyst: pb.SharedTables, ID: string(id)}))
	}
	if d := s.datasets[read.Dataset]; d != nil && read.Uses {
		reply.TableUses = d.listTableUses()
	}
	return reply
}

func (d *Dataset) listTableUses() (uses []*pb.TableUse) {
	for _, table := range slices.Sorted(maps.Keys(d.tableUses)) {
		uses = append(uses, &pb.TableUse{Table: table, Jobs: d.tableUses[table]})
	}
	return uses
}

func isIncrement(job *UnfinishedJob) bool {
	return job.Claim.Analyst == pb.SharedTables && strings.Contains(job.ID, ledger.IncrementMark)
}

// WaitingPage returns some of a dataset's waiting jobs that allow reuse. Next is the ticket that the rest start from.
func (s *Shard) WaitingPage(read *pb.ReadTables) *pb.Reply {
	reply, seen := &pb.Reply{}, 0
	for waiter := range s.waiting.from(read.WaitingFrom) {
		if seen == tablesPerRead {
			reply.Next = waiter.Ticket
			break
		}
		seen++
		if stored := s.Stored(waiter.Key()); waiter.Claim.Dataset == read.Dataset && pb.Decode[pb.Record](stored).Job.Reuse {
			reply.Pages = append(reply.Pages, stored)
		}
	}
	return reply
}

// decideTable charges a table for the data that its job names, or leaves no trace of it. So its
// ID, which names the table and the day, stays free for the next try.
func (s *Shard) decideTable(decide *pb.Decide) Result {
	job := decide.Job
	if decide.Obstacle != nil || decide.Pin != nil || job.DataVersion != s.DataVersion(job.Claim) || job.Claim.First != job.Claim.Last ||
		s.datasets[job.Claim.Dataset].book.Charge(job.Claim.Budget()) != nil {
		return Result{Status: pb.Status_STATUS_NO_ROOM}
	}
	return Result{Charged: s.pin(&pb.Record{Job: job, SubmittedMillis: s.nowMillis}, decide)}
}

// decideDerived records an answer from tables, unless its node had missed a load or a change of settings.
// The record is that of the job if it waits, and nil if it is new.
func (s *Shard) decideDerived(job *pb.Job, record *pb.Record) Result {
	d := s.datasets[job.Claim.Dataset]
	switch {
	case job.DataVersion != s.DataVersion(job.Claim) || job.Derived.SettingsVersion < d.settingsVersion:
		return Result{Status: pb.Status_STATUS_STALE}
	case record != nil:
		record.Job.Derived, record.Job.DataVersion, record.Obstacle = job.Derived, job.DataVersion, nil
	case !s.listNewJob(job):
		return Result{Status: pb.Status_STATUS_CONFLICT}
	default:
		record = &pb.Record{Job: job, SubmittedMillis: s.nowMillis}
	}
	for _, table := range job.Derived.Tables {
		d.tableUses[table]++
	}
	return Result{Record: s.finish(record, pb.State_STATE_REUSED)}
}
