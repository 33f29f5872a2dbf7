package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// originalCheck names a node's read of a stored answer. Jobs share one, or they would time each other out.
type originalCheck struct {
	original pb.Key
	node     uint32
}

// searchState changes whenever a search for a free answer might find one that it did not before.
type searchState struct{ charges, settingsVersion uint64 }

func searchStateOf(d *state.Dataset) searchState {
	return searchState{d.Charges(), d.SettingsVersion()}
}

// checkOriginal finds out whether a job can reuse another's draw, and then goes on with its attempt.
// A stored answer may be lost, cut off, or of loads that the catalog has lost, so a node must read it first: the job's own, if it has one.
func (l *leader) checkOriginal(a *attempt, original pb.Key) {
	paid := l.Record(original)
	// A job that may only reuse cannot wait, so a node's no refuses it.
	mayComeBack := paid.Draw.GetAnswerSha256() != nil && !a.given.GetVerdict().Final()
	conclude := func(readable, heard bool) {
		if !heard || !readable && mayComeBack {
			a.block().Unchecked = true
		}
		if heard && paid.Draw.GetAnswerSha256() != nil {
			l.unreadable.set(a, !readable)
		}
		if readable {
			a.readable = original.Message()
			a.block() // it needs no budget
		}
		a.unreadable = !readable
		l.takeHolds(a)
		l.heard(a)
	}
	if paid.Draw.GetAnswerSha256() == nil {
		conclude(paid.State == pb.State_STATE_ANSWERED, true)
		return
	}
	check := originalCheck{original, l.nodeFor(a)}
	l.checking[check] = append(l.checking[check], conclude)
	if len(l.checking[check]) > 1 {
		return
	}
	l.readOriginal(check.node, paid, func(readable, heard bool) {
		waiting := l.checking[check]
		delete(l.checking, check)
		for _, conclude := range waiting {
			conclude(readable, heard)
		}
	})
}

// mayReuseLostRows reports whether an attempt has found a draw that is still being computed, of loads that a rollback may have lost.
// No node has read its answer, and the log would reuse it whatever the obstacle. So unless the job names the same data, this
// node's catalog must have both histories. Otherwise the attempt logs nothing, and is repeated until the answer is stored.
func (t *termState) mayReuseLostRows(a *attempt) bool {
	if a.readable == nil || t.Unfinished(a.original) == nil {
		return false
	}
	var job pb.Job
	pb.Must(job.UnmarshalVTUnsafe(a.encoded))
	paid := t.Record(a.original)
	isKnown := func(claim *pb.Claim, version, history uint64) bool {
		return history == 0 || t.env.Pin(claim, version, job.GetReads).GetHistory() == history
	}
	if job.DataVersion == paid.Draw.DataVersion && job.DataHistory == paid.Draw.DataHistory {
		return false
	}
	return !isKnown(paid.Job.Claim, paid.Draw.DataVersion, paid.Draw.DataHistory) ||
		a.submitter != nil && !isKnown(job.Claim, job.DataVersion, job.DataHistory)
}

// newerOriginal returns a draw for a job that was paid for, or that new settings allowed, while its attempt waited, or nil. One that is
// paid for later still needs no check: it cannot be stored before the entry that decides this job.
func (t *termState) newerOriginal(a *attempt) *pb.Original {
	if !a.reuses || a.isDerived || searchStateOf(t.Dataset(a.claim.Dataset)) == a.searchedAt || a.submitter == nil && t.Waiter(a.key) == nil {
		return nil
	}
	var job pb.Job
	pb.Must(job.UnmarshalVTUnsafe(a.encoded))
	if original := t.OriginalFor(&job); original != nil && original.Key() != a.original {
		return original
	}
	return nil
}

// readOriginal has a node read a stored answer. If it cannot, that may be its own links' fault, so a second
// one tries: this leader's, which reaches a majority. A client that its node then fails goes on to another.
func (l *leader) readOriginal(node uint32, paid *pb.Record, done func(readable, heard bool)) {
	ask := func(node uint32, then func(readable, heard bool)) {
		l.callNode(node, &pb.Request{Dataset: paid.Job.Claim.Dataset, Kind: &pb.Request_Check{Check: paid.Draw}}, func(reply *pb.Reply) {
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

// hasWaitedLongForFree notes whether an attempt has found its waiting job's free answer out of reach, and reports whether the job is now to be refused for that.
// A wait that lasts is logged, so that no new leader starts it again. That one still waits a little, since its election may be the cause.
func (l *leader) hasWaitedLongForFree(a *attempt) bool {
	const leastWait = 20 * time.Second
	waiter := l.Waiter(a.key)
	if waiter == nil {
		return false
	}
	known, until := &l.noteOn(a.key).checked, waiter.UnreadUntilMillis
	if !a.obstacle.GetUnchecked() || a.readable != nil {
		known.unreadUntil, until = 0, 0
	} else if known.unreadUntil == 0 {
		known.unreadUntil = l.clock + ledger.LongestWaitForFree
	}
	hasLasted := known.unreadUntil != 0 && known.unreadUntil-l.clock <= ledger.LongestWaitForFree-leastWait
	if hasLasted && until == 0 {
		until = known.unreadUntil.Milliseconds()
	}
	if until != waiter.UnreadUntilMillis && l.KeepsUnreadWaits() {
		end := &pb.End{Analyst: a.key.Analyst, Id: a.key.ID, UnreadUntilMillis: &until}
		l.proposeLazily(&pb.Command{Kind: &pb.Command_End{End: end}}, nil)
	}
	return hasLasted && l.clock.Milliseconds() >= until
}

// unreadableAnswers is a set of fingerprints. A job that pays for such a question, with reuse off, takes the unreadable answer's place.
type unreadableAnswers map[string]bool

// add notes some fingerprints. Forgetting one costs only another refusal.
func (u unreadableAnswers) add(fingerprints ...[]byte) {
	const most = 4096
	if len(u) >= most {
		clear(u)
	}
	for _, fingerprint := range fingerprints {
		u[string(fingerprint)] = true
	}
}

// hasAnswerTo reports whether a job's answer would be filed beside an unreadable one, for its own question or as a whole.
func (u unreadableAnswers) hasAnswerTo(job *pb.Job) bool {
	has := func(fingerprint []byte) bool { return u[string(fingerprint)] }
	return has(job.Fingerprint) || slices.ContainsFunc(job.Whole.GetFingerprints(), has)
}

// set says whether the answer to an attempt's question is unreadable.
func (u unreadableAnswers) set(a *attempt, isUnreadable bool) {
	if !isUnreadable && len(u) == 0 {
		return
	}
	job := pb.Decode[pb.Job](a.encoded)
	if isUnreadable {
		u.add(job.Fingerprint)
		return
	}
	delete(u, string(job.Fingerprint))
	for _, fingerprint := range job.Whole.GetFingerprints() {
		delete(u, string(fingerprint))
	}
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

func (t *termState) reusableBy(job *pb.Job) *pb.Draw {
	original := t.OriginalFor(job)
	if original == nil {
		return nil
	}
	paid := t.Record(original.Key())
	if paid.State != pb.State_STATE_ANSWERED {
		return nil
	}
	r := paid.Draw
	return &pb.Draw{ChargedMillis: r.ChargedMillis, AnswerSha256: r.AnswerSha256, AnswerStripe: r.AnswerStripe, AnswerBytes: r.AnswerBytes}
}

// wholeRecord returns the encoded record of a whole answer that holds a job's, without any seed. It returns nil if
// there is none, or if the job has or can reuse an answer already.
func (t *termState) wholeRecord(job *pb.Job) []byte {
	if job.Derived != nil {
		return nil
	}
	original := t.WholeFor(job)
	if original == nil || t.OriginalFor(job) != nil || t.Record(original.Key()).State != pb.State_STATE_ANSWERED {
		return nil
	}
	return withoutSeed(slices.Clone(t.Stored(original.Key())))
}

// describeReuse answers Read.Reuse.
func (r *reader) describeReuse(job *pb.Job, reply *pb.Reply) {
	if reply.Reusable = r.reusableBy(job); reply.Reusable == nil && len(job.Searches) > 0 {
		reply.Original, reply.Coarser, reply.CoarserWholes = r.wholeRecord(job), r.ScalesUnder(job, job.Searches[0]), r.ScalesUnder(job, job.Wholes)
	}
}
