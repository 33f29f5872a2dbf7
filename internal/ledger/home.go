package ledger

import (
	"container/heap"
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

const (
	// MaxWaitingJobs bounds one analyst's queue at one home.
	MaxWaitingJobs = 250_000
	// WatchLife is how long a home remembers that a node waits for a job.
	WatchLife = 15 * time.Second
	// obstacleLife is how old a waiting job's stated reason may be.
	obstacleLife = 5 * time.Second
	// conflictGraceMillis lets a job with no patience outlast a clash with
	// another job's holds, which says nothing about whether it fits.
	conflictGraceMillis = 1000
	expiriesPerTick     = 2000
)

// home is a leader's soft state about the jobs that its shard stores.
type home struct {
	// attempts has at most one for each job, from its start until its decision
	// is applied. undecided has the sequence numbers of those that may hold.
	attempts  map[jobKey]*attempt
	undecided map[uint64]struct{}
	sequence  uint64

	notes    map[jobKey]*note // on waiting jobs only
	expiries expiries
}

// note is what this leader has learned about a waiting job.
type note struct {
	obstacle  *pb.Obstacle
	checkedAt time.Time
	clashed   bool // a granted attempt lost to another job
	granted   bool // it is in planner.granted
	watchers  []watcher
}

type watcher struct {
	caller
	until time.Time
}

func newHome(s *shard) home {
	h := home{attempts: map[jobKey]*attempt{}, undecided: map[uint64]struct{}{}, notes: map[jobKey]*note{}}
	for waiter := range s.waiting.from(0) {
		h.expiries = append(h.expiries, s.expiryOf(waiter))
	}
	heap.Init(&h.expiries)
	return h
}

func (l *leader) noteOn(key jobKey) *note {
	if l.notes[key] == nil {
		l.notes[key] = &note{}
	}
	return l.notes[key]
}

// submit replies with the job's first durable state, or its present one.
func (l *leader) submit(from caller, submit *pb.Submit) {
	job, key := submit.Job, keyOf(submit.Job)
	if running := l.attempts[key]; running != nil && running.candidate != nil {
		running.then(func() { l.submit(from, submit) })
		return
	}
	status := l.currency(job.Claim, job.DataVersion, true)
	if l.waiting.perAnalyst[key.analyst] >= MaxWaitingJobs {
		status = pb.Status_STATUS_QUEUE_FULL
	}
	// A job within one shard takes no holds, so its log entry is soon enough to
	// find out that it is a retry.
	mustKnow := status != pb.Status_STATUS_OK || spansShards(Days(job.Claim.First, job.Claim.Last), l.shards)
	switch {
	case l.waiting.byKey[key] != nil || mustKnow && l.stored(key) != nil:
		l.lookup(from, key, false)
	case status != pb.Status_STATUS_OK:
		l.reply(from, &pb.Reply{Status: status})
	default:
		l.start(&attempt{job: job, candidate: submit.Candidate, submitter: &from, brief: submit.Brief})
	}
}

// lookup replies with a job's record. A final one is true on any replica. That
// a job waits or is unknown is true only if this replica still leads.
func (l *leader) lookup(from caller, key jobKey, brief bool) {
	if stored := l.stored(key); stored != nil && l.waiting.byKey[key] == nil {
		l.replyRecord(from, key, stored, brief)
		return
	}
	reply := func() { l.barrier(func() { l.replyRecord(from, key, l.stored(key), brief) }) }
	running := l.attempts[key]
	if running == nil && !brief && l.waiting.byKey[key] != nil && !l.pending(l.noteOn(key).checkedAt.Add(obstacleLife), obstacleLife) {
		running = l.retry(key, true)
	}
	if running != nil && !brief {
		running.then(reply)
	} else {
		reply()
	}
}

func (l *leader) replyRecord(to caller, key jobKey, stored []byte, brief bool) {
	if brief && stored != nil {
		record := decode[pb.Record](stored)
		record.Release = nil
		stored = Encode(record)
	}
	reply := &pb.Reply{Record: stored}
	if stored == nil {
		reply.CatalogVersion = l.catalogVersion
	}
	if note := l.notes[key]; note != nil {
		reply.Obstacle = note.obstacle
	}
	l.reply(to, reply)
}

// watch replies once the job is final. The watcher repeats it within WatchLife.
func (l *leader) watch(from caller, key jobKey) {
	stored := l.stored(key)
	if l.waiting.byKey[key] == nil {
		if stored != nil {
			l.replyRecord(from, key, stored, false)
		}
		return
	}
	note := l.noteOn(key)
	watchers := []watcher{{from, l.now.Add(WatchLife)}}
	for _, other := range note.watchers {
		if other.caller != from && l.pending(other.until, WatchLife) {
			watchers = append(watchers, other)
		}
	}
	note.watchers = watchers
	if l.attempts[key] == nil && l.sourceFor(decode[pb.Record](stored).Job) != nil {
		l.retry(key, true)
	}
}

func (l *leader) cancel(from caller, key jobKey) {
	if running := l.attempts[key]; running != nil && running.candidate != nil {
		running.then(func() { l.cancel(from, key) })
		return
	}
	l.proposeEnd(key, pb.State_STATE_CANCELLED, func(stored []byte) { l.replyRecord(from, key, stored, false) })
}

func (l *leader) proposeEnd(key jobKey, state pb.State, then func(stored []byte)) {
	end := &pb.End{Analyst: key.analyst, Id: key.id, State: state}
	if note := l.notes[key]; note != nil {
		end.Obstacle = note.obstacle
	}
	l.propose(&pb.Command{Kind: &pb.Command_End{End: end}}, func(r result) {
		l.announce(key, r.record)
		then(r.record)
	})
}

// announce gives the record of a job that no longer waits to its watchers.
func (l *leader) announce(key jobKey, stored []byte) {
	if note := l.notes[key]; note != nil {
		delete(l.notes, key)
		for _, watcher := range note.watchers {
			l.replyRecord(watcher.caller, key, stored, false)
		}
	}
}

// expiry names its job by ticket, so that a job that has left is not kept alive.
type expiry struct {
	millis int64
	ticket uint64
}

func (s *shard) expiryOf(waiter *pb.Waiter) expiry {
	millis := waiter.ExpiryMillis
	if spansShards(Days(waiter.Claim.First, waiter.Claim.Last), s.shards) {
		millis = max(millis, waiter.ArrivalMillis+conflictGraceMillis)
	}
	return expiry{millis, waiter.Ticket}
}

func (l *leader) expireJobs() {
	for range expiriesPerTick {
		if len(l.expiries) == 0 || l.expiries[0].millis > l.now.UnixMilli() {
			return
		}
		if waiter := l.waiting.withTicket(heap.Pop(&l.expiries).(expiry).ticket); waiter != nil {
			l.proposeEnd(waiterKey(waiter), pb.State_STATE_EXPIRED, func([]byte) {})
		}
	}
}

// expiries is a heap, soonest first.
type expiries []expiry

func (e expiries) Len() int           { return len(e) }
func (e expiries) Less(i, j int) bool { return e[i].millis < e[j].millis }
func (e expiries) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *expiries) Push(item any)     { *e = append(*e, item.(expiry)) }
func (e *expiries) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
