package leader

import (
	"cmp"
	"container/heap"
	"strings"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/privacy"
)

const (
	// obstacleLife is how old a waiting job's stated reason may be.
	obstacleLife = 5 * time.Second
)

// home is a leader's soft state about the jobs that its shard stores.
type home struct {
	// attempts has at most one for each job, from its start until its decision
	// is applied. undecided has those that may hold, by sequence number.
	attempts  map[pb.Key]*attempt
	undecided map[uint64]*attempt
	sequence  uint64
	// lastSliced is the last attempt that was counted with a slice, for an entry of this shard alone.
	lastSliced     *attempt
	proposedWholes proposedWholes
	// secrets are the last decision's nonce and seed.
	secrets [ledger.NonceBytes + len(privacy.Seed{})]byte

	notes    map[pb.Key]*note // on waiting jobs only
	expiries expiries
	// unsweptTicket is where the search for revoked jobs goes on, or zero.
	unsweptTicket uint64
	// refusedAt has, by analyst, when a new job of theirs across shards last went uncharged.
	refusedAt map[uint32]time.Time
	// spareTakers has, by analyst, the ID of the last job that was queued although their queue was full.
	spareTakers map[uint32]string
	// checking has who waits for each read of a stored answer.
	checking map[originalCheck][]func(readable, heard bool)
	// unreadable has the questions whose stored answers nodes have failed to read.
	unreadable unreadableAnswers
}

// note is what this leader has learned about a waiting job.
type note struct {
	obstacle       *pb.Obstacle
	checkedAt      time.Time
	catalogVersion uint64      // at checkedAt
	clashed        bool        // a granted attempt lost to another job
	lacking        *day.Day    // one of its days that had no copy within reach
	granted        bool        // it is in planner.granted
	unawaited      bool        // nobody accepted its last invitation, and nobody has watched it since
	invitation     *invitation // nil unless one is open
	checked        checked
	watchers       watchers
}

func newHome(s *state.Shard) home {
	return home{
		attempts: map[pb.Key]*attempt{}, undecided: map[uint64]*attempt{}, notes: map[pb.Key]*note{}, expiries: allExpiries(s), spareTakers: map[uint32]string{},
		refusedAt: map[uint32]time.Time{}, checking: map[originalCheck][]func(bool, bool){}, sequence: ledger.NumbersAfter(s.Restores()),
		unreadable: unreadableAnswers{}, proposedWholes: proposedWholes{},
	}
}

func (l *leader) noteOn(key pb.Key) *note {
	if l.notes[key] == nil {
		l.notes[pb.Key{Analyst: key.Analyst, ID: strings.Clone(key.ID)}] = &note{}
	}
	return l.notes[key]
}

// submit replies with the job's first durable state, or its present one. A repeat is never logged.
// A job that is given an obstacle is not charged now. One without data waits until this leader finds its days within reach.
// wholes, unless it is nil, is the search for a whole answer to reply with, in place of the job's own.
func (l *leader) submit(from caller, encoded []byte, given *pb.Obstacle, wholes *pb.Search, intent *pb.Intent) {
	var job pb.Job
	pb.Must(job.UnmarshalVTUnsafe(encoded))
	key := job.Key()
	switch running := l.attempts[key]; {
	case running != nil && running.submitter != nil:
		if *running.submitter != from {
			running.then(func() { l.submit(from, encoded, given, wholes, intent) })
		}
	case job.Derived != nil && l.Waiter(key) != nil && !l.IsBehind(job.Claim.Dataset, job.DataVersion) && l.MeansTheSame(&job):
		l.deriveWaiting(from, key, encoded)
	case l.Stored(key) != nil:
		if l.IsMisused(&job) && l.Record(key).Unsent() { // the cancellation came too late for another request
			l.reply(from, &pb.Reply{Status: pb.Status_STATUS_CONFLICT})
		} else {
			l.lookup(from, key, false)
		}
	case l.IsBehind(job.Claim.Dataset, max(job.DataVersion, job.ProjectVersion)):
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
	case l.IsStale(&job): // before it claims its ID for this home
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_STALE})
	case l.IsMisused(&job): // its entry would say so too, but meanwhile it would count against others at no cost
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_CONFLICT})
	default:
		job.Wholes = cmp.Or(wholes, job.Wholes)
		if whole := l.wholeRecord(&job); whole != nil && !given.GetUnchecked() {
			l.replyWithWhole(from, whole)
			return
		}
		full := job.Derived == nil && l.mayQueueNoMore(key.Analyst) && !l.takeSparePlace(&job)
		l.start(&attempt{encoded: encoded, submitter: new(from), given: given, intent: intent, cannotWait: full, probe: full}, &job)
	}
}

// replyWithWhole tells a new job's node to try an excerpt of a record's answer.
func (l *leader) replyWithWhole(to caller, whole []byte) {
	if pb.Decode[pb.Record](whole).GetDraw().GetAnswerSha256() == nil {
		l.hurryEntry() // its node will ask until the answer is stored
	}
	l.reply(to, &pb.Reply{Status: pb.Status_STATUS_HAS_WHOLE, Original: whole})
}

// mayQueueNoMore reports whether an analyst has reached their own limit, or has as many jobs waiting as the node has room left for.
func (l *leader) mayQueueNoMore(analyst uint32) bool {
	memory, own := l.env.MemoryBytes(), l.WaitingOf(analyst)
	return l.QueueIsFull(analyst, ledger.QueueLimit(memory, l.shards)) ||
		own >= ledger.AlwaysWaitingJobs && int64(own+l.env.WaitingOnNode()) >= ledger.NodeQueueLimit(memory)
}

// takeSparePlace lets a job into a full queue if its own arrival will unlock enough of this shard's days, as under dpf-n.
// Such a job waits only until that unlock is logged. It may yet be short on another shard, so each analyst has one spare place.
func (l *leader) takeSparePlace(job *pb.Job) bool {
	book, claim := l.Dataset(job.Claim.Dataset).Book(), job.Claim.Budget()
	last := pb.Key{Analyst: job.Claim.Analyst, ID: l.spareTakers[job.Claim.Analyst]}
	if !book.UnlocksByArrival() || l.attempts[last] != nil || l.Waiter(last) != nil {
		return false
	}
	snapshot, columns := book.Export(claim.Days, []budget.Analyst{claim.Analyst}), budget.Outlines(claim)
	book.ExportCounters(snapshot, claim.Days, columns)
	book.ExportOwnCounters(snapshot, claim.Days, columns, claim.Analyst)
	afterArrival := budget.Assemble(snapshot)
	// The copy lacks other shards' days, so only the job's last run of days is tested. That run is always the home's.
	claim.Days, claim.Wide = claim.Days.Intersect(claim.Days.Last.Run().Days()), budget.Wide{}
	afterArrival.UnlockForArrival(claim.Days)
	if afterArrival.Check(claim) != nil {
		return false
	}
	l.spareTakers[last.Analyst] = strings.Clone(job.Id)
	return true
}

// lookup replies with a job's record, once this replica is shown still to lead.
// Otherwise it could call a job unknown, or miss a revocation.
func (l *leader) lookup(from caller, key pb.Key, brief bool) {
	reply := func() {
		l.barrier(func() {
			if !brief && l.attempts[key] != nil && l.Stored(key) == nil {
				l.lookup(from, key, brief) // that job was taken under an earlier catalog than the reply would name
			} else {
				l.replyRecord(from, key, brief)
			}
		})
	}
	running := l.attempts[key]
	if running == nil && !brief && l.Waiter(key) != nil && !l.pending(l.noteOn(key).checkedAt.Add(obstacleLife), obstacleLife) {
		running = l.retry(key, true)
	}
	// An attempt that needs an acceptance may be waiting for this very caller.
	if running != nil && !brief && !running.needsAcceptance && !running.isQueued {
		running.then(reply)
	} else {
		reply()
	}
}

// replyRecord shows a job as it is now. A seed goes only to the node that is to finish its job.
func (l *leader) replyRecord(to caller, key pb.Key, brief bool) {
	record := l.Record(key)
	if record == nil {
		l.reply(to, &pb.Reply{CatalogVersion: l.CatalogVersion()})
		return
	}
	// Only replyCharged may say that a call has made a charge, since the first computation's number goes with that.
	reply, paid := &pb.Reply{Created: to.creating && record.State != pb.State_STATE_ANSWERED, CatalogVersion: l.CatalogVersion()}, record
	if brief {
		record.Draw, record.Job.Noise, record.Job.Derived = nil, nil, nil
		if record.Original != nil && l.Record(record.Original.Key()).State == pb.State_STATE_ABANDONED {
			record.State = pb.State_STATE_ABANDONED
		}
	} else if record.Original != nil {
		paid = l.Record(record.Original.Key())
	}
	if paid.Draw.GetSeed() != nil && !l.lend(paid.Job.Key(), to, key) {
		if to.watching {
			return
		}
		paid.Draw.Seed = nil
	}
	reply.Record = pb.Encode(record)
	if paid != record {
		reply.Original = pb.Encode(paid)
	}
	if note := l.notes[key]; note != nil {
		reply.Obstacle = note.obstacle
	}
	if waiter := l.Waiter(key); brief && waiter != nil && l.stillLacksData(waiter) {
		reply.Obstacle = &pb.Obstacle{NoData: true} // no pass tries it, so any other reason may be out of date
	}
	switch mustBeShipped := record.State != pb.State_STATE_WAITING && record.State != pb.State_STATE_ANSWERED && l.IsStrict(); {
	case mustBeShipped && paid.Draw.GetSeed() != nil:
		l.replyWithEnd(to, reply, key, l.leaseOf(paid.Job.Key()).chargedAt)
	case paid.Draw.GetSeed() != nil:
		l.replyWithSeed(to, reply, l.leaseOf(paid.Job.Key()))
	case mustBeShipped || record.State == pb.State_STATE_CANCELLED || record.State == pb.State_STATE_EXPIRED:
		l.replyWithEnd(to, reply, key, 0)
	case record.State != pb.State_STATE_WAITING && record.State != pb.State_STATE_ANSWERED && !l.IsStrict():
		l.replyWithDecision(to, reply, key)
	default:
		l.reply(to, reply)
	}
}

// watch replies once the job is final, or with an invitation. The watcher repeats it within WatchLife.
func (l *leader) watch(from caller, key pb.Key, accepts uint64) {
	if l.Waiter(key) == nil {
		if l.Stored(key) != nil {
			l.lookup(from, key, false)
		}
		return
	}
	note := l.noteOn(key)
	if note.invitation != nil && note.invitation.answer(from, accepts) {
		return
	}
	if note.unawaited {
		note.unawaited, l.planFor(l.Waiter(key).Claim.Dataset).urgent = false, true
	}
	l.addWatcher(&note.watchers, from, key)
}

// cancel also binds an ID whose job has not arrived, since it may have overtaken that. It leaves alone a job with another mark.
func (l *leader) cancel(from caller, key pb.Key, mark uint32, isDeserted bool) {
	if running := l.attempts[key]; running != nil && running.submitter != nil {
		running.then(func() { l.cancel(from, key, mark, isDeserted) })
		return
	}
	if record := l.Record(key); record != nil && (l.Waiter(key) == nil || ledger.AreOtherMarks(record.Job.Mark, mark)) {
		l.lookup(from, key, false)
		return
	}
	var why *pb.Obstacle
	if isDeserted {
		why = &pb.Obstacle{Deserted: true}
	}
	l.proposeEnd(key, pb.State_STATE_CANCELLED, why, func() { l.replyRecord(from, key, false) })
}

// proposeEnd logs why the job last waited, unless it is given another reason.
func (l *leader) proposeEnd(key pb.Key, final pb.State, why *pb.Obstacle, then func()) {
	end := &pb.End{Analyst: key.Analyst, Id: key.ID, State: final, Obstacle: why}
	if note := l.notes[key]; note != nil && why == nil {
		end.Obstacle = note.obstacle
	}
	l.propose(&pb.Command{Kind: &pb.Command_End{End: end}}, func(state.Result) {
		if waiter := l.Waiter(key); waiter != nil {
			heap.Push(&l.expiries, expiryOf(l.Shard, waiter))
		}
		l.noteEnd(key)
		l.announce(key)
		then()
	})
}

// announce gives the record of a job that no longer waits to its watchers.
func (l *leader) announce(key pb.Key) {
	note := l.notes[key]
	if note == nil || l.Waiter(key) != nil {
		return
	}
	delete(l.notes, key)
	for _, watcher := range note.watchers.list {
		l.replyRecord(watcher.caller, key, false)
	}
	if note.invitation != nil {
		l.finishCall(note.invitation.number, nil)
	}
}
