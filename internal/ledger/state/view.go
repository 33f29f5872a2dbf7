package state

import (
	"iter"
	"maps"
	"slices"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
)

// This file is what a leader may read. It must not change what it is given.

// Index returns the shard's number.
func (s *Shard) Index() int { return s.index }

// Shards returns how many shards the ledger has.
func (s *Shard) Shards() int { return s.shards }

// Format returns the format of the last entry.
func (s *Shard) Format() uint32 { return s.format }

// WriteFormat returns the format of a leader's next entry. A leader may propose what only a
// later format has once this is that format, which is when every node has been upgraded.
func (s *Shard) WriteFormat() uint32 { return max(FormatV3, s.readableFormat) }

// CatalogVersion returns how much of the catalog the shard has applied.
func (s *Shard) CatalogVersion() uint64 { return s.catalogVersion }

// ClockMillis returns the shard's own clock, as of the last entry.
func (s *Shard) ClockMillis() int64 { return s.clockMillis }

// Dataset returns nil for one that the shard has not heard of.
func (s *Shard) Dataset(id uint32) *Dataset { return s.datasets[id] }

// AllCharges counts the charges of every dataset.
func (s *Shard) AllCharges() (count uint64) {
	for _, d := range s.datasets {
		count += d.charges.length
	}
	return count
}

// Book returns the balances. A leader may only ask it, and count its own proposals in it.
func (d *Dataset) Book() *budget.Book { return d.book }

// Demand returns the advice for unlocking, which is no part of the replicated state.
func (d *Dataset) Demand() *scheduler.Demand { return &d.demand }

// IsClosed reports whether the dataset is deleted, or is being deleted.
func (d *Dataset) IsClosed() bool { return d.isClosed }

// Head returns the end of the charge log.
func (d *Dataset) Head() *pb.Head { return d.charges.head() }

// Charges returns the length of that log.
func (d *Dataset) Charges() uint64 { return d.charges.length }

// Pages returns up to limit pages of the charge log, from the first on.
func (d *Dataset) Pages(first uint64, limit int) [][]byte { return d.charges.pages(first, limit) }

// Marks returns the marks of the answers of a page's charges.
func (d *Dataset) Marks(page uint64) []byte { return d.charges.marksOf(page) }

// SteppedMillis returns the time of the last step of unlocking.
func (d *Dataset) SteppedMillis() int64 { return d.steppedMillis }

// SettingsVersion returns the catalog version that made the dataset's settings.
func (d *Dataset) SettingsVersion() uint64 { return d.settingsVersion }

// Record returns a job, or nil.
func (s *Shard) Record(key pb.Key) *pb.Record { return pb.Decode[pb.Record](s.Stored(key)) }

// Hold returns an attempt's open hold, or nil.
func (s *Shard) Hold(id pb.AttemptID) *pb.Hold { return s.holds[id] }

// Held counts the open holds.
func (s *Shard) Held() int { return len(s.holds) }

// Outcome returns how an attempt ended, as far as this shard knows.
func (s *Shard) Outcome(id pb.AttemptID) pb.Outcome { return s.outcomes.get(id) }

// Waiter returns a job that waits, or nil.
func (s *Shard) Waiter(key pb.Key) *pb.Waiter { return s.waiting.byKey[key] }

// WaiterWithTicket returns a job that still waits, or nil.
func (s *Shard) WaiterWithTicket(ticket uint64) *pb.Waiter { return s.waiting.withTicket(ticket) }

// WaitersFrom yields the waiting jobs with this ticket or a later one, in order.
func (s *Shard) WaitersFrom(ticket uint64) iter.Seq[*pb.Waiter] {
	return s.waiting.from(s.waiting.queue, ticket)
}

// WaitersOn is WaitersFrom for one dataset.
func (s *Shard) WaitersOn(dataset uint32, ticket uint64) iter.Seq[*pb.Waiter] {
	return s.waiting.from(s.waiting.queues[dataset], ticket)
}

// Waiting counts the jobs that wait.
func (s *Shard) Waiting() int { return len(s.waiting.byKey) }

// WaitingOn counts the jobs that wait for a dataset's budget.
func (s *Shard) WaitingOn(dataset uint32) int { return s.waiting.perDataset[dataset] }

// WaitingOf counts an analyst's waiting jobs.
func (s *Shard) WaitingOf(analyst uint32) int { return s.waiting.perAnalyst[analyst].jobs }

// QueueIsFull reports whether an analyst may have no more jobs waiting here, under a ledger.QueueLimit.
func (s *Shard) QueueIsFull(analyst uint32, limit int) bool {
	queue := s.waiting.perAnalyst[analyst]
	return queue.jobs >= limit || queue.bytes >= ledger.MaxWaitingBytes*limit/ledger.MaxWaitingJobs
}

// Unfinished returns a job whose answer is still to be stored, or nil.
func (s *Shard) Unfinished(key pb.Key) *UnfinishedJob { return s.unfinished.byKey[key] }

// UnfinishedCount counts those jobs.
func (s *Shard) UnfinishedCount() int { return len(s.unfinished.byKey) }

// AllUnfinished yields them, in no order.
func (s *Shard) AllUnfinished() iter.Seq[*UnfinishedJob] { return maps.Values(s.unfinished.byKey) }

// Finished reports whether the job's answer has been stored since, or it was abandoned.
func (j *UnfinishedJob) Finished() bool { return j.finished }

// NewRecord returns the encoded Record of a job that the entry being applied has charged.
func (j *UnfinishedJob) NewRecord() []byte { return j.record }

// Unlisted yields the jobs here that an index has not heard of.
func (s *Shard) Unlisted(index int) iter.Seq[*pb.Listing] {
	return func(yield func(*pb.Listing) bool) {
		if s.unlisted[index] == 0 {
			return
		}
		for _, value := range s.store.Range(numberedKey(prefixUnlisted, uint32(index)), numberedKey(prefixUnlisted, uint32(index+1))) {
			if !yield(pb.Decode[pb.Listing](slices.Clone(value))) {
				return
			}
		}
	}
}

// Forwards lists, in order, the recovered charges that this home owes to other shards.
func (s *Shard) Forwards() (forwards []*pb.Forward) {
	for _, key := range slices.Sorted(maps.Keys(s.forwards)) {
		forwards = append(forwards, s.forwards[key])
	}
	return forwards
}
