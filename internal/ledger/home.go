package ledger

import (
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

const (
	// MaxWaitingJobs and MaxWaitingBytes bound one analyst's queue at one home.
	MaxWaitingJobs  = 250_000
	MaxWaitingBytes = 256 << 20
	// WatchLife is how long a home remembers that a node waits for a job.
	WatchLife = 15 * time.Second
	// obstacleLife is how old a waiting job's stated reason may be.
	obstacleLife = 5 * time.Second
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
	return home{
		attempts: map[jobKey]*attempt{}, undecided: map[uint64]struct{}{}, notes: map[jobKey]*note{}, expiries: s.allExpiries(),
	}
}

func (l *leader) noteOn(key jobKey) *note {
	if l.notes[key] == nil {
		l.notes[key] = &note{}
	}
	return l.notes[key]
}

// submit replies with the job's first durable state, or its present one.
func (l *leader) submit(from caller, job *pb.Job) {
	key := keyOf(job)
	if running := l.attempts[key]; running != nil && running.submitter != nil {
		running.then(func() { l.submit(from, job) })
		return
	}
	status := pb.Status_STATUS_OK
	if queue := l.waiting.perAnalyst[key.analyst]; queue.jobs >= MaxWaitingJobs || queue.bytes >= MaxWaitingBytes {
		status = pb.Status_STATUS_QUEUE_FULL
	}
	if l.isBehind(job.Claim.Dataset, job.DataVersion) {
		status = pb.Status_STATUS_BEHIND
	}
	// A job that needs no other shard can find out from its log entry that it is a retry.
	unlisted := job.Indexing == pb.Indexing_INDEXING_LATER
	mustKnow := status != pb.Status_STATUS_OK || unlisted || spansShards(Days(job.Claim.First, job.Claim.Last), l.shards)
	a := &attempt{job: job, submitter: &from}
	switch {
	case l.waiting.byKey[key] != nil || mustKnow && l.stored(key) != nil:
		l.lookup(from, key, false)
	case status != pb.Status_STATUS_OK:
		l.reply(from, &pb.Reply{Status: status})
	case unlisted:
		l.attempts[key] = a
		l.claimID(job, func(conflict bool) {
			if conflict {
				l.endAttempt(a, result{status: pb.Status_STATUS_CONFLICT})
			} else {
				l.start(a)
			}
		})
	default:
		l.start(a)
	}
}

// lookup replies with a job's record, once this replica is shown still to lead.
// Otherwise it could call a job unknown, or miss a revocation.
func (l *leader) lookup(from caller, key jobKey, brief bool) {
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
	reply := &pb.Reply{Record: stored}
	switch record := decode[pb.Record](stored); {
	case record == nil:
		reply.CatalogVersion = l.catalogVersion
	case brief:
		record.Release, record.Job.Noise = nil, nil
		reply.Record = Encode(record)
	case record.Source != nil:
		reply.Source = l.stored(keyIn(record.Source))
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
			l.lookup(from, key, false)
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
	if running := l.attempts[key]; running != nil && running.submitter != nil {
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

// announce gives the record of a job that no longer waits to its watchers, and
// returns the node of one of them, or zero.
func (l *leader) announce(key jobKey, stored []byte) (node uint32) {
	if note := l.notes[key]; note != nil {
		delete(l.notes, key)
		for _, watcher := range note.watchers {
			l.replyRecord(watcher.caller, key, stored, false)
			node = watcher.node
		}
	}
	return node
}
