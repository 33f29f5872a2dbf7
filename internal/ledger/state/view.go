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

// A jobTable finds the jobs whose home the shard is: waiting, charged and unfinished, or final. It decides none of them.
type jobTable struct {
	*common
	catalogCopy *catalogCopy

	waiting    waitingJobs
	records    *records
	unfinished unfinishedJobs
}

// Index returns the shard's number.
func (c *common) Index() int { return c.index }

// Shards returns how many shards the ledger has.
func (c *common) Shards() int { return c.shards }

// Format returns the format of the last entry.
func (c *common) Format() uint32 { return c.format }

// WriteFormat returns the format of a leader's next entry. A leader may propose what only a
// later format has once this is that format, which is when every node has been upgraded.
func (c *common) WriteFormat() uint32 { return max(FormatV3, c.readableFormat) }

// CatalogVersion returns how much of the catalog the shard has applied.
func (c *catalogCopy) CatalogVersion() uint64 { return c.catalogVersion }

// ClockMillis returns the shard's own clock, as of the last entry.
func (c *common) ClockMillis() int64 { return c.clockMillis }

// Dataset returns nil for one that the shard has not heard of.
func (c *catalogCopy) Dataset(id uint32) *Dataset { return c.datasets[id] }

// AllCharges counts the charges of every dataset.
func (c *catalogCopy) AllCharges() (count uint64) {
	for _, d := range c.datasets {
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
func (t *jobTable) Record(key pb.Key) *pb.Record { return pb.Decode[pb.Record](t.Stored(key)) }

// Hold returns an attempt's open hold, or nil.
func (s *Shard) Hold(id pb.AttemptID) *pb.Hold { return s.holds[id] }

// Held counts the open holds.
func (s *Shard) Held() int { return len(s.holds) }

// Outcome returns how an attempt ended, as far as this shard knows.
func (s *Shard) Outcome(id pb.AttemptID) pb.Outcome { return s.outcomes.get(id) }

// Waiter returns a job that waits, or nil.
func (t *jobTable) Waiter(key pb.Key) *pb.Waiter { return t.waiting.byKey[key] }

// WaiterWithTicket returns a job that still waits, or nil.
func (t *jobTable) WaiterWithTicket(ticket uint64) *pb.Waiter { return t.waiting.withTicket(ticket) }

// WaitersFrom yields the waiting jobs with this ticket or a later one, in order.
func (t *jobTable) WaitersFrom(ticket uint64) iter.Seq[*pb.Waiter] {
	return t.waiting.from(t.waiting.queue, ticket)
}

// WaitersOn is WaitersFrom for one dataset.
func (t *jobTable) WaitersOn(dataset uint32, ticket uint64) iter.Seq[*pb.Waiter] {
	return t.waiting.from(t.waiting.queues[dataset], ticket)
}

// Waiting counts the jobs that wait.
func (t *jobTable) Waiting() int { return len(t.waiting.byKey) }

// WaitingOn counts the jobs that wait for a dataset's budget.
func (t *jobTable) WaitingOn(dataset uint32) int { return t.waiting.perDataset[dataset] }

// WaitingOf counts an analyst's waiting jobs.
func (t *jobTable) WaitingOf(analyst uint32) int { return t.waiting.perAnalyst[analyst].jobs }

// QueueIsFull reports whether an analyst may have no more jobs waiting here, under a ledger.QueueLimit.
func (t *jobTable) QueueIsFull(analyst uint32, limit int) bool {
	queue := t.waiting.perAnalyst[analyst]
	return queue.jobs >= limit || queue.bytes >= ledger.MaxWaitingBytes*limit/ledger.MaxWaitingJobs
}

// Unfinished returns a job whose answer is still to be stored, or nil.
func (t *jobTable) Unfinished(key pb.Key) *UnfinishedJob { return t.unfinished.byKey[key] }

// UnfinishedCount counts those jobs.
func (t *jobTable) UnfinishedCount() int { return len(t.unfinished.byKey) }

// AllUnfinished yields them, in no order.
func (t *jobTable) AllUnfinished() iter.Seq[*UnfinishedJob] { return maps.Values(t.unfinished.byKey) }

// Finished reports whether the job's answer has been stored since, or it was abandoned.
func (j *UnfinishedJob) Finished() bool { return j.finished }

// NewRecord returns the encoded Record of a job that the entry being applied has charged.
func (j *UnfinishedJob) NewRecord() []byte { return j.record }

// Unlisted yields the jobs here that an index has not heard of.
func (x *idIndex) Unlisted(index int) iter.Seq[*pb.Listing] {
	return func(yield func(*pb.Listing) bool) {
		if x.unlisted[index] == 0 {
			return
		}
		for _, value := range x.store.Range(numberedKey(prefixUnlisted, uint32(index)), numberedKey(prefixUnlisted, uint32(index+1))) {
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
