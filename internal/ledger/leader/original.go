package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// originalCheck names a node's read of a stored answer. Jobs share one, or they would time each other out.
type originalCheck struct {
	original pb.Key
	node     uint32
}

// checkOriginal finds out whether a job can reuse another's draw, and then goes on with its attempt.
// A stored answer may be lost or cut off, so a node must read it first: the job's own, if it has one.
func (l *leader) checkOriginal(a *attempt, original pb.Key) {
	paid := l.Record(original)
	// A job that may only reuse cannot wait, so a node's no refuses it.
	mayComeBack := paid.Draw.AnswerSha256 != nil && !a.given.GetVerdict().Final()
	conclude := func(readable, heard bool) {
		if !heard && l.mayWaitForCheck(a) || heard && !readable && mayComeBack && l.mayWaitForCopy(a, paid) {
			a.block().Unchecked = true
		}
		if readable {
			a.readable = original.Message()
			a.block() // it needs no budget
		}
		a.unreadable = !readable
		l.takeHolds(a)
		l.heard(a)
	}
	if paid.Draw.AnswerSha256 == nil {
		conclude(paid.State == pb.State_STATE_ANSWERED, true)
		return
	}
	check := originalCheck{original, l.nodeFor(a)}
	l.checking[check] = append(l.checking[check], conclude)
	if len(l.checking[check]) > 1 {
		return
	}
	l.readOriginal(check.node, paid.Draw, func(readable, heard bool) {
		waiting := l.checking[check]
		delete(l.checking, check)
		for _, conclude := range waiting {
			conclude(readable, heard)
		}
	})
}

// newerOriginal returns a draw for a job that was paid for while its attempt waited, or nil. One that is
// paid for later still needs no check: it cannot be stored before the entry that decides this job.
func (l *leader) newerOriginal(a *attempt) *pb.Original {
	if !a.reuses || a.isDerived || l.Dataset(a.claim.Dataset).Charges() == a.charges || a.submitter == nil && l.Waiter(a.key) == nil {
		return nil
	}
	var job pb.Job
	pb.Must(job.UnmarshalVTUnsafe(a.encoded))
	if original := l.OriginalFor(&job); original != nil && original.Key() != a.original {
		return original
	}
	return nil
}

// readOriginal has a node read a stored answer. If it cannot, that may be its own links' fault, so a second
// one tries: this leader's, which reaches a majority. A client that its node then fails goes on to another.
func (l *leader) readOriginal(node uint32, paid *pb.Draw, done func(readable, heard bool)) {
	ask := func(node uint32, then func(readable, heard bool)) {
		l.callNode(node, &pb.Request{Kind: &pb.Request_Check{Check: paid}}, func(reply *pb.Reply) {
			then(reply != nil && reply.Status == pb.Status_STATUS_OK, reply != nil)
		})
	}
	ask(node, func(readable, heard bool) {
		if readable || !heard {
			done(readable, heard)
			return
		}
		others := slices.DeleteFunc(append([]uint32{l.env.Self()}, l.env.Nodes()...), func(other uint32) bool { return other == node })
		if len(others) == 0 {
			done(false, true)
			return
		}
		ask(others[0], func(readable, _ bool) { done(readable, true) })
	})
}

// mayWaitForCheck reports whether a job whose check met silence is to wait for another. Silence is no reason to pay.
func (l *leader) mayWaitForCheck(a *attempt) bool {
	return l.Waiter(a.key) == nil || l.isUncheckedFor(a, ledger.LongestWaitForFree)
}

// isUncheckedFor notes that a job's check has failed, and reports whether that first happened within some time, under this leader.
func (l *leader) isUncheckedFor(a *attempt, longest time.Duration) bool {
	note := l.noteOn(a.key)
	if note.uncheckedSince.IsZero() {
		note.uncheckedSince = l.now
	}
	return l.recently(note.uncheckedSince, longest)
}

// mayWaitForCopy is the same for an answer that nodes have failed to read. It goes by logged times, so that no new leader starts the wait again.
// A job that has used its time up, as during an outage of its shard, still gets a short wait.
func (l *leader) mayWaitForCopy(a *attempt, paid *pb.Record) bool {
	if l.Waiter(a.key) == nil {
		return true
	}
	since := time.UnixMilli(max(l.Record(a.key).SubmittedMillis, paid.Draw.ChargedMillis))
	const leastWait = 20 * time.Second
	return l.isUncheckedFor(a, leastWait) || l.now.Sub(since).Abs() < ledger.LongestWaitForFree
}

// waitForPurchase returns an obstacle for a job that was queued because a shared table could not be read, until it has waited
// long enough. Its node goes on trying meanwhile. A job that has an original or a whole answer waits for that instead.
func (l *leader) waitForPurchase(record *pb.Record) *pb.Obstacle {
	job := record.Job
	if !record.Obstacle.GetUnchecked() || !l.recently(time.UnixMilli(record.SubmittedMillis), ledger.LongestWaitForFree) ||
		job.DataVersion != l.DataVersion(job.Claim) || l.OriginalFor(job) != nil || l.WholeFor(job) != nil {
		return nil
	}
	return &pb.Obstacle{Unchecked: true}
}

// nodeFor returns the node that waits for a job, or else any. It returns zero if none is up.
func (l *leader) nodeFor(a *attempt) uint32 {
	if a.submitter != nil {
		return a.submitter.node
	}
	if watchers := l.noteOn(a.key).watchers.list; len(watchers) > 0 && l.env.Up(watchers[len(watchers)-1].node) {
		return watchers[len(watchers)-1].node
	}
	nodes := l.env.Nodes()
	if len(nodes) == 0 {
		return 0
	}
	l.nextNode++
	return nodes[l.nextNode%len(nodes)]
}

func (l *leader) reusableBy(job *pb.Job) *pb.Draw {
	original := l.OriginalFor(job)
	if original == nil {
		return nil
	}
	paid := l.Record(original.Key())
	if paid.State != pb.State_STATE_ANSWERED {
		return nil
	}
	r := paid.Draw
	return &pb.Draw{ChargedMillis: r.ChargedMillis, AnswerSha256: r.AnswerSha256, AnswerStripe: r.AnswerStripe, AnswerBytes: r.AnswerBytes}
}

// wholeRecord returns the encoded record of a whole answer that holds a job's, without any seed. It returns nil if
// there is none, or if the job has or can reuse an answer already.
func (l *leader) wholeRecord(job *pb.Job) []byte {
	if job.Derived != nil {
		return nil
	}
	original := l.WholeFor(job)
	if original == nil || l.OriginalFor(job) != nil || l.Record(original.Key()).State != pb.State_STATE_ANSWERED {
		return nil
	}
	return withoutSeed(slices.Clone(l.Stored(original.Key())))
}

// describeReuse answers Read.Reuse.
func (l *leader) describeReuse(job *pb.Job, reply *pb.Reply) {
	if reply.Reusable = l.reusableBy(job); reply.Reusable == nil && len(job.Searches) > 0 {
		reply.Original, reply.Coarser, reply.CoarserWholes = l.wholeRecord(job), l.ScalesUnder(job, job.Searches[0]), l.ScalesUnder(job, job.Wholes)
	}
}
