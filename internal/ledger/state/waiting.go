package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// waitingJobs are the jobs queued at this home. They hold no budget. Each has
// a ticket, which rises with arrival and is never given twice.
type waitingJobs struct {
	store   kv.Store
	tickets uint64
	byKey   map[pb.Key]*pb.Waiter
	// queue is in ticket order. It keeps jobs that have left until they are
	// the greater part, so byKey has the last word.
	queue []*pb.Waiter
	// queues is the same for each dataset.
	queues map[uint32][]*pb.Waiter
	// lines has the tickets of those that still wait, in order.
	lines      map[line][]uint64
	perAnalyst map[uint32]queueSize
	perDataset map[uint32]int
	// leaveBook has, by ticket, what takes a job out of its book's count of the queue.
	leaveBook map[uint64]func()
}

type queueSize struct{ jobs, bytes int }

// line names the jobs of one analyst that wait for the same days.
type line struct {
	analyst uint32
	days    day.Range
}

func lineOf(waiter *pb.Waiter) line { return line{waiter.Claim.Analyst, waiter.Claim.Days()} }

// conflictGraceMillis lets a job with no patience outlast a clash with another
// job's holds, which says nothing about whether it fits.
const conflictGraceMillis = 1000

// arrivalGraceMillis lets it run on what its own arrival unlocks: its other shards must
// hear of that, and the next pass may then be a second away.
const arrivalGraceMillis = 4000

func openWaitingJobs(store kv.Store) waitingJobs {
	w := waitingJobs{
		store: store, byKey: map[pb.Key]*pb.Waiter{}, lines: map[line][]uint64{}, perAnalyst: map[uint32]queueSize{}, perDataset: map[uint32]int{},
		queues: map[uint32][]*pb.Waiter{}, leaveBook: map[uint64]func(){},
	}
	for _, value := range store.Range([]byte{prefixWaiter}, []byte{prefixWaiter + 1}) {
		w.insert(pb.Decode[pb.Waiter](slices.Clone(value)))
	}
	return w
}

func (w *waitingJobs) insert(waiter *pb.Waiter) {
	w.byKey[waiter.Key()] = waiter
	w.queue = append(w.queue, waiter)
	w.queues[waiter.Claim.Dataset] = append(w.queues[waiter.Claim.Dataset], waiter)
	w.lines[lineOf(waiter)] = append(w.lines[lineOf(waiter)], waiter.Ticket)
	w.count(waiter, 1)
}

func (w *waitingJobs) count(waiter *pb.Waiter, sign int) {
	size := w.perAnalyst[waiter.Claim.Analyst]
	w.perAnalyst[waiter.Claim.Analyst] = queueSize{size.jobs + sign, size.bytes + sign*int(waiter.Bytes)}
	w.perDataset[waiter.Claim.Dataset] += sign
}

// enqueue stores a new job as waiting, and returns its encoded record.
func (s *Shard) enqueue(record *pb.Record) []byte {
	job, stored := record.Job, record.Append(nil)
	patience := job.PatienceMillis
	if ledger.SpansShards(job.Claim.Charged(), s.shards) {
		patience = max(patience, conflictGraceMillis)
	}
	if s.format >= FormatV3 && s.datasets[job.Claim.Dataset].book.UnlocksByArrival() {
		patience = max(patience, arrivalGraceMillis)
	}
	if job.UntilMillis != 0 && !s.knowsMeanings() {
		// Earlier releases trust the leader's date here, and replicas must agree. The leader's review ends such a job too.
		patience = min(patience, job.UntilMillis-s.nowMillis+time.Second.Milliseconds())
	}
	s.waiting.tickets++
	waiter := &pb.Waiter{
		Ticket: s.waiting.tickets, Id: strings.Clone(job.Id), Claim: job.Claim, RevokedAt: job.RevokedAt, Bytes: uint32(len(stored)),
		ArrivalMillis: s.nowMillis, ExpiryMillis: s.clockMillis + patience,
	}
	s.records.set(job.Key(), stored)
	s.waiting.save(waiter)
	s.waiting.insert(waiter)
	s.countInBook(waiter)
	return stored
}

// countInBook makes a job's book count it among those ahead of others.
func (t *jobTable) countInBook(waiter *pb.Waiter) {
	t.waiting.leaveBook[waiter.Ticket] = t.catalogCopy.datasets[waiter.Claim.Dataset].book.Enqueue(waiter.Claim.Budget())
}

func (w *waitingJobs) save(waiter *pb.Waiter) {
	w.store.Set(numberedKey(prefixWaiter, 0, waiter.Ticket), pb.Encode(waiter))
}

// KeepsUnreadWaits reports whether an End may set a waiting job's UnreadUntilMillis.
func (t *jobTable) KeepsUnreadWaits() bool { return t.catalogCopy.isPast060() }

func (w *waitingJobs) setUnreadUntil(key pb.Key, millis int64) {
	if waiter := w.byKey[key]; waiter != nil {
		waiter.UnreadUntilMillis = millis
		w.save(waiter)
	}
}

// remove reports whether the job was waiting.
func (w *waitingJobs) remove(key pb.Key) bool {
	waiter := w.byKey[key]
	if waiter == nil {
		return false
	}
	delete(w.byKey, key)
	w.store.Delete(numberedKey(prefixWaiter, 0, waiter.Ticket))
	w.count(waiter, -1)
	w.leaveLine(waiter)
	w.leaveBook[waiter.Ticket]()
	delete(w.leaveBook, waiter.Ticket)
	dataset := waiter.Claim.Dataset
	w.queue, w.queues[dataset] = w.tidy(w.queue, len(w.byKey)), w.tidy(w.queues[dataset], w.perDataset[dataset])
	return true
}

// tidy drops the jobs that have left a queue, once they outnumber those that wait.
func (w *waitingJobs) tidy(queue []*pb.Waiter, waiting int) []*pb.Waiter {
	if len(queue) <= 2*waiting {
		return queue
	}
	return slices.DeleteFunc(queue, func(other *pb.Waiter) bool { return !w.has(other) })
}

// leaveLine closes the gap from the nearer end, so that a long line drains in linear time.
func (w *waitingJobs) leaveLine(waiter *pb.Waiter) {
	name := lineOf(waiter)
	tickets := w.lines[name]
	switch at, _ := slices.BinarySearch(tickets, waiter.Ticket); {
	case len(tickets) == 1:
		delete(w.lines, name)
	case at < len(tickets)/2:
		copy(tickets[1:], tickets[:at])
		w.lines[name] = tickets[1:]
	default:
		w.lines[name] = slices.Delete(tickets, at, at+1)
	}
}

func (w *waitingJobs) has(waiter *pb.Waiter) bool { return w.byKey[waiter.Key()] != nil }

// from yields a queue's waiting jobs with this ticket or a later one, in order.
func (w *waitingJobs) from(queue []*pb.Waiter, ticket uint64) iter.Seq[*pb.Waiter] {
	return func(yield func(*pb.Waiter) bool) {
		for _, waiter := range queue[position(queue, ticket):] {
			if w.has(waiter) && !yield(waiter) {
				return
			}
		}
	}
}

// withTicket returns a job that still waits, or nil.
func (w *waitingJobs) withTicket(ticket uint64) *pb.Waiter {
	if at := position(w.queue, ticket); at < len(w.queue) && w.queue[at].Ticket == ticket && w.has(w.queue[at]) {
		return w.queue[at]
	}
	return nil
}

func position(queue []*pb.Waiter, ticket uint64) int {
	at, _ := slices.BinarySearchFunc(queue, ticket, func(waiter *pb.Waiter, ticket uint64) int { return cmp.Compare(waiter.Ticket, ticket) })
	return at
}
