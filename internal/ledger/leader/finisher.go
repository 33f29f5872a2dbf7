package leader

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// The finisher sees that every charged job gets its answer stored, even if its client and its
// node have gone. Any node can compute an answer, and all get the same bytes. But a scan's time
// tells a little about rows, and each repeat needs a longer delay. So each job is leased to one node at a
// time, everybody else waits for the stored answer, and only a fault moves the lease.
//
// A job that nobody waits for rests until a node has room. So a long queue that is unlocked
// at once is charged at once, and computed at the pace that the nodes can keep.

const (
	// leaseLife is how long a node has to store an answer, or to say that it is still working.
	// It says so only while its scans make progress, and otherwise gives the job back.
	leaseLife = 2 * time.Second
	// reportTime is how long a new leader lends no job of an earlier one's. Nodes tell it at once which they have.
	reportTime = 100 * time.Millisecond
	// After each failure a job waits twice as long for its next node, up to 2^maxDoublings leases.
	maxDoublings = 4
	// leaseInterval is how often a leader looks for leases that have run out.
	leaseInterval = 250 * time.Millisecond
	// A node is given handedPerNode resting jobs at once, and as many more as it has lately finished.
	// A job counts until its answer is stored, so a fixed number would leave a quick node idle.
	handedPerNode = 24
	// handedPerTick keeps a long queue from holding up a turn.
	handedPerTick = 256
	// longestSleep is how long a new leader leaves the jobs of revoked tokens: see canSleep.
	longestSleep = time.Hour
)

type finisher struct {
	*termState
	proposals *proposals
	mail      *mail
	gate      *gate

	// answerWatcher tells a caller of a job as it now stands.
	answerWatcher func(caller, pb.Key)

	// Each unfinished job has a lease, which is in one of these at least, and may linger in others.
	timed   []*lease // those that a node has, or that wait out a failure
	resting []*lease // oldest first
	// dormant jobs are left for now: see canSleep.
	dormant []*lease

	handed map[uint32]int // by node, the resting jobs that it was given and still has
	// lately counts those that a node has stored, and loses a third each leaseInterval.
	// So it is what the node does in 0.5 to 0.75 s.
	lately    map[uint32]int
	checkedAt time.Time
	lendsAll  bool // reportTime is over
	nextNode  int  // takes the nodes in turn
}

type lease struct {
	job       *state.UnfinishedJob
	node      uint32 // zero if none has it
	handed    bool   // it counts in finisher.handed
	timed     bool   // it is in finisher.timed
	dueAt     time.Time
	reminded  bool // the node was asked for a sign of life
	failures  int
	cells     uint32 // its job's, once a node has given it back
	inherited bool   // from an earlier leader
	stored    []byte // an encoded Stored that is proposed, and not yet applied
	watchers  watchers
	// chargedAt is an index by which the job was charged. For covered, see leaseCharged.
	chargedAt uint64
	covered   bool
	// hasFirstNumber says that this leader charged the job from its queue, and has numbered none of its computations.
	hasFirstNumber bool
}

func (e *lease) patience() time.Duration { return leaseLife << min(e.failures, maxDoublings) }

// isIdle reports whether the job needs a node.
func (e *lease) isIdle() bool { return e.node == 0 && e.stored == nil && !e.job.Finished() }

// newFinisher cannot know who had each job. So those nodes get one lease's time to report.
func newFinisher(s *state.Shard, applied uint64) finisher {
	f := finisher{handed: map[uint32]int{}, lately: map[uint32]int{}}
	for _, job := range slices.SortedFunc(s.AllUnfinished(), func(a, b *state.UnfinishedJob) int {
		return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Claim.Analyst, b.Claim.Analyst), cmp.Compare(a.ID, b.ID))
	}) {
		e := f.newLease(job)
		e.inherited, e.chargedAt = true, applied
		f.rest(e)
	}
	return f
}

func (f *finisher) newLease(job *state.UnfinishedJob) *lease {
	e := &lease{job: job}
	job.Lease = e
	return e
}

func (f *finisher) rest(e *lease) { f.resting = append(f.resting, e) }

// leaseOf returns nil unless the job is unfinished.
func (f *finisher) leaseOf(key pb.Key) *lease {
	job := f.Unfinished(key)
	if job == nil {
		return nil
	}
	return job.Lease.(*lease)
}

// give leases a job to a node, or with zero to none, from now until its patience ends.
func (f *finisher) give(e *lease, node uint32) {
	if e.handed && node != e.node {
		e.handed = false
		f.handed[e.node]--
	}
	e.node, e.reminded, e.dueAt = node, false, f.now.Add(leaseLife)
	if node == 0 {
		e.dueAt = f.now.Add(e.patience() - 2*leaseLife) // at once, the first time
	}
	if !e.timed {
		e.timed, f.timed = true, append(f.timed, e)
	}
}

// lend reports whether a caller's node has an unfinished job's lease, or can take it. If not,
// a watcher is told of its own job once the answer is stored or the lease is free.
func (f *finisher) lend(paid pb.Key, to caller, own pb.Key) bool {
	e := f.leaseOf(paid)
	isFree := e.node == 0 && (f.lendsAll || !e.inherited)
	if e.node != to.node && e.stored == nil && (isFree || e.node != 0 && f.hasGone(e.node)) {
		f.give(e, to.node)
	}
	if e.node != to.node && to.watching {
		if len(e.watchers.list) == 0 && e.node != 0 && e.stored == nil {
			f.mail.tellNode(e.node, &pb.Message{Awaited: true})
		}
		f.addWatcher(&e.watchers, to, own)
	}
	return e.node == to.node
}

// hasGone reports whether a node whose job somebody wants is silent. The home may have no other reason to notice.
func (f *finisher) hasGone(node uint32) bool {
	f.env.Expect(node)
	return !f.env.Up(node)
}

// wakeWatchers gives each watcher the stored answer, or the lease, or a place to wait again.
func (f *finisher) wakeWatchers(e *lease) {
	woken := e.watchers.list
	e.watchers = watchers{}
	for _, w := range woken {
		if f.pending(w.until, ledger.WatchLife) {
			f.answerWatcher(w.caller, w.job)
		}
	}
}

func (f *finisher) noteWorking(from caller, key pb.Key) {
	if e := f.leaseOf(key); e != nil && (e.node == from.node || e.node == 0) {
		f.give(e, from.node)
	}
}

// noteUnable passes a job on at once if the node had asked for it. That node's client will ask
// again, perhaps before each rest is over, and no other node would ever have a turn.
func (f *finisher) noteUnable(from caller, key pb.Key, cells uint32) {
	e := f.leaseOf(key)
	if e == nil || e.node != from.node || e.stored != nil {
		return
	}
	e.cells = max(e.cells, cells, f.Record(key).Job.Cells)
	others := slices.DeleteFunc(slices.Clone(f.env.Nodes()), func(node uint32) bool { return node == from.node })
	if e.handed || len(others) == 0 || f.canSleep(e) {
		f.fail(e)
		return
	}
	e.failures++
	f.nextNode++
	f.hand(e, others[f.nextNode%len(others)])
}

func (f *finisher) fail(e *lease) {
	e.failures++
	f.give(e, 0)
	f.wakeWatchers(e)
}

// noteStored logs the first report of a charge's answer, and compares any later one with it.
func (f *finisher) noteStored(encoded []byte) {
	stored := pb.Stored{Job: &pb.JobKey{}}
	pb.Must(stored.UnmarshalVTUnsafe(encoded))
	e := f.leaseOf(stored.Job.Key())
	if e == nil || e.stored != nil {
		f.compareAnswers(e, pb.Decode[pb.Stored](encoded))
		return
	}
	e.stored = encoded
	delay := lazyDelay
	if len(e.watchers.list) > 0 {
		delay = 0
	} else if f.Attached() && !e.handed {
		delay = longestRide // or an analyst's next job would wait for this entry's write to the vault
	}
	f.proposals.openEntry(delay).add(pb.StoredCommand(encoded), func(state.Result) {
		e.stored = nil // it may have been for another charge, which a rollback lost
		f.endLease(e)
	})
}

// confirmStored tells a node that waits to release an answer whether the log has it.
func (f *finisher) confirmStored(from caller, encoded []byte) {
	if from.call == 0 {
		return
	}
	f.proposals.barrier(func() {
		stored, reply := pb.Decode[pb.Stored](encoded), &pb.Reply{}
		if !bytes.Equal(f.Record(stored.Job.Key()).GetDraw().GetAnswerSha256(), stored.AnswerSha256) {
			reply.Status = pb.Status_STATUS_UNREADABLE
		}
		f.gate.reply(from, reply)
	})
}

func (f *finisher) compareAnswers(e *lease, second *pb.Stored) {
	draw := f.Record(second.Job.Key()).GetDraw()
	nonce, hash := draw.GetNonce(), draw.GetAnswerSha256()
	if e != nil {
		first := pb.Decode[pb.Stored](e.stored)
		nonce, hash = first.Nonce, first.AnswerSha256
	}
	if hash != nil && bytes.HasPrefix(nonce, second.Nonce) && !bytes.Equal(hash, second.AnswerSha256) {
		f.env.Alarm(second.Job.Key())
	}
}

// abandon gives up a job whose data a steward has found to be lost, or that a node has found it can never compute.
func (l *leader) abandon(from caller, key pb.Key) {
	e := l.leaseOf(key)
	l.proposeEnd(key, pb.State_STATE_ABANDONED, nil, func() {
		if e != nil {
			l.endLease(e)
		}
		l.replyRecord(from, key, true)
	})
}

// endLease follows an entry that may have finished a job.
func (f *finisher) endLease(e *lease) {
	if e.job.Finished() {
		if e.handed {
			f.lately[e.node]++
		}
		f.give(e, 0)
	}
	f.wakeWatchers(e)
}

func (f *finisher) tickLeases() {
	if !f.lendsAll && !f.recently(f.ledAt, reportTime) {
		f.lendsAll = true
		for _, e := range f.resting {
			f.wakeWatchers(e)
		}
	}
	if !f.recently(f.checkedAt, leaseInterval) {
		f.checkedAt = f.now
		f.checkLeases()
		if !f.recently(f.ledAt, longestSleep) {
			f.wakeDormant()
		}
		for node, jobs := range f.lately {
			f.lately[node] = 2 * jobs / 3
		}
	}
	if !f.recently(f.ledAt, leaseLife) {
		f.handOut()
	}
}

// checkLeases asks a node whose time is up for a sign of life, and takes the job from one that gives none.
// If somebody waits for the job, a silent node loses it at once.
func (f *finisher) checkLeases() {
	timed := f.timed
	f.timed = nil
	for _, e := range timed {
		switch {
		case e.job.Finished():
			e.timed = false
			continue
		case e.stored == nil && e.node != 0 && len(e.watchers.list) > 0 && f.hasGone(e.node):
			f.fail(e)
		case e.stored != nil || f.pending(e.dueAt, e.patience()):
		case e.node == 0:
			e.timed = false
			f.rest(e)
			continue
		case e.reminded || !f.env.Up(e.node) || f.canSleep(e):
			f.fail(e)
		default:
			f.send(e, e.node)
			e.reminded = true
		}
		f.timed = append(f.timed, e)
	}
}

// send leases a job to a node that has not asked for it.
func (f *finisher) send(e *lease, node uint32) {
	f.give(e, node)
	message := &pb.Message{Unfinished: [][]byte{f.Stored(e.job.Key())}}
	f.gate.atGate(func(shipped bool) {
		if f.gate.seedMayLeave(e, shipped) {
			f.mail.tellNode(node, message)
		} else if e.node == node {
			e.reminded = false // the node has not failed, and is sent the job again when the lease runs out
		}
	})
}

// handOut gives resting jobs to the nodes that have room, one to each in turn.
func (f *finisher) handOut() {
	if len(f.resting) == 0 {
		return
	}
	nodes := f.env.Nodes()
	for full, left := 0, handedPerTick; len(f.resting) > 0 && full < len(nodes) && left > 0; {
		f.nextNode++
		node := nodes[f.nextNode%len(nodes)]
		if f.handed[node] >= handedPerNode+f.lately[node] {
			full++
			continue
		}
		e := f.resting[0]
		f.resting[0], f.resting, full, left = nil, f.resting[1:], 0, left-1
		switch {
		case !e.isIdle() || e.timed:
		case f.canSleep(e):
			f.dormant = append(f.dormant, e)
		default:
			f.hand(e, node)
		}
	}
}

func (f *finisher) hand(e *lease, node uint32) {
	f.send(e, node)
	e.handed = true
	f.handed[node]++
}

// canSleep reports whether a job can be left until somebody reads it: it has outlasted a leader, its
// token is revoked, and it keeps no replaced block alive. So if some bug lets a job end the nodes
// that take it, revoking its user stops that.
func (f *finisher) canSleep(e *lease) bool {
	return e.inherited && f.recently(f.ledAt, longestSleep) && f.IsRevoked(e.job.Claim.Analyst, e.job.RevokedAt) && !f.PinsReplacedData(e.job)
}

func (f *finisher) wakeDormant() { f.resting, f.dormant = append(f.resting, f.dormant...), nil }

// stuck lists up to limit of the jobs that a node has failed to finish, and then of those that one may have failed to under an earlier leader.
func (f *finisher) stuck(limit int) (jobs []*pb.Unfinished) {
	listed, leases := map[*lease]bool{}, slices.Concat(f.timed, f.resting, f.dormant)
	for _, inherited := range []bool{false, true} {
		for _, e := range leases {
			if (e.failures > 0 || inherited && e.inherited) && !e.job.Finished() && !listed[e] && len(jobs) < limit {
				listed[e], jobs = true, append(jobs, e.job.Message())
				jobs[len(jobs)-1].Cells = e.cells
			}
		}
	}
	return jobs
}
