package ledger

import (
	"container/heap"
	"slices"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
)

// attempt is the home's side of one try at running a job.
type attempt struct {
	job       *pb.Job
	submitter *caller // only on arrival
	// probe asks the shards what stands in the job's way, and holds nothing.
	probe bool
	// ordered takes holds one shard at a time, the home's among them. Of two
	// jobs that do so, the one that gets further cannot be stopped by the other.
	ordered bool

	name     *pb.Attempt // once it may hold
	asked    []int       // the shards that were asked to hold
	obstacle *pb.Obstacle
	// settingsVersion is what the other shards must have before they hold.
	settingsVersion uint64
	proposed        bool // the book's advice counts it
	after           []func()
}

// then calls next once the attempt has ended.
func (a *attempt) then(next func()) { a.after = append(a.after, next) }

func (a *attempt) holdsAt(shard int) bool { return slices.Contains(a.asked, shard) }

// block records that the job must not be charged, and returns the reason to
// add to.
func (a *attempt) block() *pb.Obstacle {
	if a.obstacle == nil {
		a.obstacle = &pb.Obstacle{}
	}
	return a.obstacle
}

// count takes one shard's vote. Only a plain yes leaves the job unblocked.
func (a *attempt) count(shard int, vote *pb.Reply) {
	switch {
	case vote == nil:
		a.block().Unreachable = append(a.block().Unreachable, uint32(shard))
	case vote.Status != pb.Status_STATUS_OK || vote.Verdict != nil || vote.Outcome != pb.Outcome_OUTCOME_UNKNOWN:
		a.block().Verdict = budget.Merge(a.block().Verdict, vote.Verdict)
	}
}

// retry starts an attempt on a waiting job that has none. It returns the
// attempt if that is still under way.
func (l *leader) retry(key jobKey, probe bool) *attempt {
	l.start(&attempt{job: decode[pb.Record](l.stored(key)).Job, probe: probe, ordered: l.noteOn(key).clashed})
	return l.attempts[key]
}

func (l *leader) start(a *attempt) {
	l.attempts[keyOf(a.job)] = a
	claim := ClaimOf(a.job.Claim)
	alone := !spansShards(claim.Days, l.shards)
	if alone && a.submitter != nil {
		l.conclude(a) // its log entry is soon enough to find a release to reuse
		return
	}
	if l.sourceFor(a.job) != nil {
		a.block()
		l.proposeDecision(a)
		return
	}
	a.count(l.index, &pb.Reply{Verdict: l.advise(a.job.Claim)})
	if alone {
		l.conclude(a)
		return
	}
	shards := slices.DeleteFunc(ShardsOf(claim.Days, l.shards), func(shard int) bool {
		reachable := l.reachable(shard)
		if !reachable {
			a.count(shard, nil)
		}
		return !reachable
	})
	// A job that cannot run still asks the other shards, since one of them may
	// know that it never will.
	if a.obstacle == nil && !a.probe {
		l.sequence++
		l.undecided[l.sequence] = struct{}{}
		a.name = &pb.Attempt{Home: uint32(l.index), Term: l.leadTerm, Sequence: l.sequence}
	}
	a.settingsVersion = l.datasets[a.job.Claim.Dataset].settingsVersion
	reserve := &pb.Reserve{Attempt: a.name, Claim: a.job.Claim, CatalogVersion: max(a.job.DataVersion, a.settingsVersion)}
	request := func(int) *pb.Request { return &pb.Request{Kind: &pb.Request_Reserve{Reserve: reserve}} }
	if a.name != nil && a.ordered {
		l.reserveInOrder(a, shards, request)
		return
	}
	a.asked = slices.DeleteFunc(shards, func(shard int) bool { return shard == l.index })
	l.callEach(a.asked, request, a.count, func() { l.conclude(a) })
}

func (l *leader) reserveInOrder(a *attempt, shards []int, request func(int) *pb.Request) {
	if len(shards) == 0 || a.obstacle != nil {
		l.conclude(a)
		return
	}
	a.asked = append(a.asked, shards[0])
	l.callEach(shards[:1], request, a.count, func() { l.reserveInOrder(a, shards[1:], request) })
}

// conclude acts on the votes. An abort needs no log entry: only this leader
// could commit the attempt, and it never will.
func (l *leader) conclude(a *attempt) {
	if a.probe {
		a.block()
	}
	if a.obstacle == nil && !a.holdsAt(l.index) {
		a.count(l.index, &pb.Reply{Verdict: l.advise(a.job.Claim)})
	}
	if a.obstacle != nil {
		l.resolveAttempt(a, false)
	}
	if a.obstacle == nil || a.submitter != nil || a.obstacle.Verdict.Final() {
		l.proposeDecision(a)
	} else {
		l.endAttempt(a, result{}) // it waited before and still does
	}
}

func (l *leader) proposeDecision(a *attempt) {
	decide := &pb.Decide{Job: a.job, Attempt: a.name, Obstacle: a.obstacle, SettingsVersion: a.settingsVersion}
	if a.obstacle == nil {
		secrets := make([]byte, NonceBytes+len(privacy.Seed{}))
		l.env.Random(secrets)
		decide.Nonce, decide.Seed = secrets[:NonceBytes], secrets[NonceBytes:]
		if !a.holdsAt(l.index) {
			l.countProposal(a)
		}
	}
	l.propose(&pb.Command{Kind: &pb.Command_Decide{Decide: decide}}, func(r result) {
		l.withdrawProposal(a)
		l.resolveAttempt(a, r.charged != nil)
		if a.obstacle == nil {
			a.obstacle = &pb.Obstacle{Verdict: r.verdict}
		}
		l.endAttempt(a, r)
	})
}

// resolveAttempt tells the shards an attempt's outcome, if it had any holds.
// Nothing waits for a commit to arrive, since held budget is as good as spent.
func (l *leader) resolveAttempt(a *attempt, committed bool) {
	if a.name == nil {
		return
	}
	request := &pb.Request{Kind: &pb.Request_Resolve{Resolve: &pb.Resolve{Attempt: a.name, Committed: committed}}}
	for _, shard := range a.asked {
		l.tell(shard, request, !committed)
	}
	delete(l.undecided, a.name.Sequence)
	a.name = nil
}

func (l *leader) endAttempt(a *attempt, r result) {
	key := keyOf(a.job)
	delete(l.attempts, key)
	switch waiter := l.waiting.byKey[key]; {
	case waiter != nil:
		l.noteWait(a, waiter)
	case r.charged != nil && a.submitter != nil:
		record := r.charged.record
		l.expectAnswer(r.charged, a.submitter.node)
		l.reply(*a.submitter, &pb.Reply{Record: Encode(&pb.Record{
			State: record.State, Head: record.Head, Release: record.Release, CatalogVersion: record.CatalogVersion,
		})})
	case r.charged != nil:
		l.expectAnswer(r.charged, l.announce(key, l.stored(key)))
	case r.record != nil:
		l.announce(key, r.record)
	}
	switch {
	case a.submitter == nil || r.charged != nil:
	case r.status != pb.Status_STATUS_OK:
		l.reply(*a.submitter, &pb.Reply{Status: r.status})
	default:
		l.replyRecord(*a.submitter, key, r.record, false)
	}
	for _, next := range a.after {
		next()
	}
}

// noteWait remembers why a job waits after an attempt.
func (l *leader) noteWait(a *attempt, waiter *pb.Waiter) {
	note := l.noteOn(keyOf(a.job))
	note.obstacle, note.checkedAt = a.obstacle, l.now
	note.clashed = note.clashed || a.submitter == nil && !a.probe
	if a.submitter != nil {
		heap.Push(&l.expiries, l.expiryOf(waiter))
	}
	// Unless only unlocking can help, the next pass may find that it fits.
	if verdict := a.obstacle.Verdict; verdict.GetSteps() == 0 && len(a.obstacle.Unreachable) == 0 {
		l.planFor(a.job.Claim.Dataset).urgent = true
	}
}

// outcomeAtHome tells how one of this shard's attempts ended. The log has every
// commit of an earlier term, and of this term all but the undecided ones.
func (l *leader) outcomeAtHome(id attemptID) pb.Outcome {
	if l.outcomes.get(id) == pb.Outcome_OUTCOME_COMMITTED {
		return pb.Outcome_OUTCOME_COMMITTED
	}
	if _, undecided := l.undecided[id.sequence]; id.term > l.leadTerm || id.term == l.leadTerm && undecided {
		return pb.Outcome_OUTCOME_UNKNOWN
	}
	return pb.Outcome_OUTCOME_ABORTED
}
