package leader

import (
	"container/heap"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// vettingTime is how long after one went uncharged an analyst's new jobs are vetted before they hold.
const vettingTime = 10 * time.Second

// longestBehindOthers bounds how long other jobs' entries, which are yet to be applied, can put off the judging of a job.
const longestBehindOthers = 5 * time.Second

// attempt is the home's side of one try at running a job.
type attempt struct {
	encoded []byte // the Job
	// Of that job.
	key         pb.Key
	claim       *pb.Claim
	dataVersion uint64
	untilMillis int64
	reuses      bool
	whole       wholeKey // zero unless its own answer is a whole one
	// wholes finds the answers that hold its own. A new job's node may have narrowed that search.
	wholes *pb.Search
	// lateWhole is the record of one that was paid for while a new job's attempt ran.
	lateWhole []byte

	submitter *caller // only on arrival
	// given is what its node says stands in the way of a charge.
	given *pb.Obstacle
	// intent is nil unless its node can write intents. needsIntent says that it ends by asking for one.
	intent      *pb.Intent
	needsIntent bool
	// unclaimed has those of the intent's homes that have yet to answer the claim of its ID.
	unclaimed []uint32
	// cannotWait says that it arrived when its analyst's queue was full. A probe then comes first, and claims no ID.
	cannotWait bool
	// isDerived says that it comes with its answer, from shared tables or from a whole answer.
	isDerived bool
	// probe asks the shards what stands in the job's way, and holds nothing.
	probe bool
	// ordered takes holds one shard at a time, the home's among them. Of two
	// jobs that do so, the one that gets further cannot be stopped by the other.
	ordered bool
	// ranOutOfTime says that its shards were too many or too slow for that, so the next attempt asks them together.
	ranOutOfTime bool
	// vetted says that the shards were first asked whether it fits, and vetting that they have yet to reply.
	vetted, vetting bool
	// counted says that the home's book counts its claim as proposed.
	counted bool
	// needsAcceptance says that its job is a database connection's, and that its invitation has yet to end.
	needsAcceptance bool
	// wasBehindWhole says that it has waited for another job's whole answer to be applied.
	wasBehindWhole bool
	// isQueued says that its check waits for other jobs' checks.
	isQueued bool

	startedAt, heldAt time.Time
	// awaited counts the replies that must come before the attempt is concluded.
	awaited int
	votes   int // of those, the ones about its holds

	reserve *pb.Reserve // its Attempt is set once it may hold
	asked   []int       // the shards that were asked to hold
	unasked []int       // those that come next, if it is ordered
	// checkedVersion is that of the data when a waiting job was found to be right for it.
	checkedVersion uint64
	// settingsVersion is what the other shards must have before they hold.
	settingsVersion uint64

	obstacle *pb.Obstacle
	rival    *pb.Listing // another request that its ID names
	// The draw that it could reuse, as of the last search, and what became of that.
	original   pb.Key
	searchedAt searchState
	readable   *pb.JobKey
	unreadable bool

	after []func()
}

// then calls next once the attempt has ended.
func (a *attempt) then(next func()) { a.after = append(a.after, next) }

// job decodes the attempt's job, with the search for whole answers that counts for it.
func (a *attempt) job() *pb.Job {
	job := pb.Decode[pb.Job](a.encoded)
	job.Wholes = a.wholes
	return job
}

func (a *attempt) holdsAt(shard int) bool { return slices.Contains(a.asked, shard) }

// block records that the job must not be charged, and returns the reason to
// add to.
func (a *attempt) block() *pb.Obstacle {
	if a.obstacle == nil {
		a.obstacle = &pb.Obstacle{}
	}
	return a.obstacle
}

// refuse takes a shard's no. The verdict is nil if the shard has no reason that lasts.
func (a *attempt) refuse(verdict *budget.Verdict) {
	a.block().Verdict = budget.Merge(a.block().Verdict, verdict)
}

func (a *attempt) wouldWait() bool {
	return a.obstacle != nil && a.readable == nil && !a.obstacle.Verdict.Final()
}

func (a *attempt) missShard(shard int) {
	a.block().Unreachable = append(a.block().Unreachable, uint32(shard))
}

// start takes the attempt's job decoded, and keeps no hold of that.
func (l *leader) start(a *attempt, job *pb.Job) {
	a.key, a.claim, a.dataVersion, a.untilMillis = job.Key(), job.Claim, job.DataVersion, job.UntilMillis
	l.attempts[a.key], a.reuses, a.whole, a.wholes = a, job.Reuse, wholeKeyOf(job), job.Wholes
	a.unreadable = !job.Reuse && l.unreadable.hasAnswerTo(job)
	a.startedAt, a.awaited = l.now, 1
	if a.submitter != nil && !a.probe && a.key.Analyst != pb.Buyer { // a purchase's ID names its day, and so its home
		l.claimID(a, job)
	}
	if a.isDerived = job.Derived != nil; a.isDerived || a.needsIntent {
		a.block() // it needs no budget
		l.heard(a)
		return
	}
	l.proceed(a, l.OriginalFor(job))
}

// proceed takes an attempt on from the search for a draw that it could reuse, which may have found none.
func (l *leader) proceed(a *attempt, original *pb.Original) {
	a.obstacle, a.asked, a.unasked, a.readable = nil, nil, nil, nil
	if a.given != nil {
		a.obstacle = proto.CloneOf(a.given)
	}
	a.searchedAt = searchStateOf(l.Dataset(a.claim.Dataset))
	if original != nil {
		a.original = original.Key()
		l.checkOriginal(a, a.original)
		return
	}
	l.takeHolds(a)
	l.heard(a)
}

// takeHolds asks a job's other shards to hold it, unless it needs no budget. A job that cannot run still asks
// them whether it fits, since one of them may know that it never will.
func (l *leader) takeHolds(a *attempt) {
	claim := a.claim
	spans := ledger.SpansShards(claim.Charged(), l.shards)
	if a.needsAcceptance && a.obstacle == nil && !a.probe && l.advise(claim) == nil {
		if l.invite(a); !a.probe && !spans {
			l.count(a) // or a job that ranks lower could take its room
		}
	} else if a.needsAcceptance {
		a.probe = true
	}
	if a.obstacle.GetUnchecked() { // a shard that is down may be why
		for _, shard := range ledger.ShardsOf(claim.Charged(), l.shards) {
			if l.isDown(shard) {
				a.missShard(shard)
			}
		}
	}
	if a.obstacle != nil || !spans {
		return
	}
	if verdict := l.advise(claim); verdict != nil {
		a.refuse(verdict)
	}
	shards := slices.DeleteFunc(ledger.ShardsOf(claim.Charged(), l.shards), func(shard int) bool {
		if l.isDown(shard) {
			a.missShard(shard)
		}
		return l.isDown(shard)
	})
	a.settingsVersion = l.Dataset(claim.Dataset).SettingsVersion()
	claim = l.ToHold(claim)
	a.reserve = &pb.Reserve{Claim: claim, CatalogVersion: max(a.dataVersion, a.settingsVersion, claim.Version)}
	// A new job that one shard will turn down must not hold on the others, or a stream of them would never let go.
	a.vetting = a.submitter != nil && !a.vetted && l.recently(l.refusedAt[claim.Analyst], vettingTime)
	if a.obstacle == nil && !a.probe && !a.vetting {
		l.sequence++
		l.undecided[l.sequence], a.heldAt = a, l.now
		a.reserve.Attempt = l.NewAttempt(claim, l.leadTerm, l.sequence)
	}
	if a.reserve.Attempt != nil && a.ordered {
		a.unasked = shards
		return
	}
	if a.reserve.Attempt != nil {
		l.count(a) // or any narrow job could take the home's days while the others vote
	}
	a.asked = slices.DeleteFunc(shards, func(shard int) bool { return shard == l.index })
	a.awaited += len(a.asked)
	l.env.Note("ask", a.key, l.index)
	for _, shard := range a.asked {
		l.askShard(a, shard)
	}
}

// heard counts one of the replies that an attempt awaits, and goes on after the last.
func (l *leader) heard(a *attempt) {
	a.awaited--
	switch {
	case a.awaited > 0:
	case a.vetting && !l.isLost(a):
		a.vetted, a.awaited = true, 1
		l.takeHolds(a)
		l.heard(a)
	case len(a.unasked) > 0 && a.obstacle == nil && l.hasHeldLong(a):
		a.missShard(a.asked[len(a.asked)-1])
		a.ranOutOfTime = true
		l.conclude(a)
	case len(a.unasked) > 0 && a.obstacle == nil:
		next := a.unasked[0]
		a.asked, a.unasked, a.awaited = append(a.asked, next), a.unasked[1:], 1
		l.askShard(a, next)
	default:
		l.conclude(a)
	}
}

// conclude acts on the votes. An abort needs no log entry: only this leader
// could commit the attempt, and it never will.
func (l *leader) conclude(a *attempt) {
	if a.rival != nil {
		l.yield(a)
		return
	}
	if a.needsIntent || len(a.unclaimed) > 0 {
		l.resolveAttempt(a, false)
		status := pb.Status_STATUS_RIVAL_SILENT
		if a.needsIntent {
			status = pb.Status_STATUS_NEEDS_INTENT
		}
		l.endAttempt(a, state.Result{Status: status})
		return
	}
	if original := l.newerOriginal(a); original != nil {
		l.resolveAttempt(a, false)
		a.awaited = 1
		l.proceed(a, original)
		return
	}
	if l.mayReuseLostRows(a) {
		a.block().Unchecked = true
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_BEHIND})
		return
	}
	if a.given.GetVerdict().Final() && a.obstacle.Unchecked {
		// It may be free, and can neither pay nor wait, so its node is to ask again.
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_BEHIND})
		return
	}
	if l.reach != budget.InReach {
		l.uncount(a) // so that it is judged again: the outage may have started while the others voted
	}
	// The log would find out if a job without data can never fit, but one that cannot wait does not get that far.
	unjudged := a.cannotWait && a.given.GetNoData() && !a.obstacle.Unchecked
	if unjudged || a.obstacle == nil && !a.counted && !a.holdsAt(l.index) {
		if verdict := l.advise(a.claim); verdict != nil && l.mayFitAfterSlices(a) {
			l.lastSliced.then(func() { l.conclude(a) })
			return
		} else if verdict != nil {
			a.refuse(verdict)
		}
	}
	if a.cannotWait && a.probe && !a.wouldWait() {
		l.start(&attempt{encoded: a.encoded, submitter: a.submitter, given: a.given, intent: a.intent, cannotWait: true, vetted: true, after: a.after}, a.job())
		return
	}
	if a.submitter == nil && l.wouldCancelInDoubt(a.key) {
		a.block()
		l.resolveAttempt(a, false)
		l.endAttempt(a, state.Result{})
		return
	}
	if a.submitter != nil && (l.mayReopen(a.claim.Dataset) || l.isClosing(a.claim.Dataset)) { // the shard would cancel it
		l.resolveAttempt(a, false)
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_BEHIND})
		return
	}
	if l.holdsFoldBack && a.obstacle == nil && a.slicesAcrossShards() {
		a.block()
		l.resolveAttempt(a, false)
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_BEHIND})
		return
	}
	if a.submitter == nil && a.obstacle == nil && l.hasNewWhole(a) {
		a.block().Unchecked = true
	}
	if a.lateWhole = l.wholeSinceArrival(a); a.lateWhole != nil {
		l.resolveAttempt(a, false)
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_HAS_WHOLE})
		return
	}
	if ahead := l.proposedWholes.aheadOf(a); ahead != nil && l.recently(a.startedAt, longestBehindOthers) {
		a.wasBehindWhole = true
		ahead.then(func() { l.conclude(a) })
		return
	}
	if a.submitter == nil && l.hasWaitedLongForFree(a) {
		a.refuse(budget.NotFree())
	}
	pin := l.pinFor(a)
	if a.probe {
		a.block()
	}
	if a.obstacle != nil {
		l.resolveAttempt(a, false)
	}
	if a.cannotWait && a.wouldWait() {
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_QUEUE_FULL})
		return
	}
	if a.obstacle == nil || a.submitter != nil || a.readable != nil || a.isDerived || a.obstacle.Verdict.Final() || l.isPast(a.untilMillis) {
		l.proposeDecision(a, pin)
	} else {
		l.endAttempt(a, state.Result{}) // it waited before and still does
	}
}

// mayFitAfterSlices reports whether a new job is to be judged again once the sliced claims that are being logged
// have been applied. Until then the book counts their whole costs, though they may take the same room as each other.
func (l *leader) mayFitAfterSlices(a *attempt) bool {
	return a.submitter != nil && a.obstacle == nil && a.reserve == nil && l.lastSliced != nil && l.lastSliced.counted &&
		l.recently(a.startedAt, longestBehindOthers) && l.Dataset(a.claim.Dataset).Book().FitsButForProposals(a.claim.Budget())
}

// pinFor names the data of a job that nothing else blocks, and blocks one that could not be
// finished. It returns nil for a job whose own node has just done both.
func (t *termState) pinFor(a *attempt) *pb.Pin {
	version := t.DataVersion(a.claim)
	if a.obstacle != nil || a.submitter != nil && a.dataVersion == version {
		return nil
	}
	if a.submitter == nil && version != a.checkedVersion && t.env.Staleness(pb.Decode[pb.Job](a.encoded), version).ComesWithLoads() {
		a.block() // a load has come since its check
		return nil
	}
	pin := t.env.Pin(a.claim, version, func() *pb.Tables { return pb.Decode[pb.Job](a.encoded).Reads })
	if pin == nil {
		a.block().NoData = true
	}
	return pin
}

func (l *leader) proposeDecision(a *attempt, pin *pb.Pin) {
	decide := &pb.Decide{
		Attempt: a.reserve.GetAttempt(), Obstacle: a.obstacle, SettingsVersion: a.settingsVersion,
		Pin: pin, Readable: a.readable, Unreadable: a.unreadable, HeldVersion: a.reserve.GetClaim().GetVersion(),
	}
	if a.obstacle == nil && !a.counted && !a.holdsAt(l.index) {
		l.count(a)
	}
	if a.obstacle == nil {
		l.env.Random(l.secrets[:])
		decide.Nonce, decide.Seed = l.secrets[:ledger.NonceBytes], l.secrets[ledger.NonceBytes:]
		l.proposedWholes.add(a)
	}
	if a.obstacle == nil && a.unreadable {
		l.unreadable.set(a, false)
	}
	if a.slicesAcrossShards() {
		l.slicedDecisions++
		a.then(func() { l.slicedDecisions-- })
	}
	if a.submitter == nil {
		l.decidingBytes += len(a.encoded)
		a.then(func() { l.decidingBytes -= len(a.encoded) })
	}
	l.openEntry(0).add(pb.DecideCommand(decide, a.encoded), func(r state.Result) {
		l.proposedWholes.remove(a)
		l.resolveAttempt(a, r.Charged != nil)
		if a.obstacle == nil && r.Charged == nil {
			a.refuse(r.Verdict)
		}
		l.endAttempt(a, r)
	})
}

// count makes the home's advice to other jobs count an attempt's claim, until it is resolved.
func (l *leader) count(a *attempt) {
	a.counted = true
	if a.reserve == nil && len(a.claim.Slice) > 0 {
		l.lastSliced = a
	}
	l.Dataset(a.claim.Dataset).Book().Propose(a.claim.Budget())
}

func (l *leader) uncount(a *attempt) {
	if a.counted {
		a.counted = false
		l.Dataset(a.claim.Dataset).Book().Withdraw(a.claim.Budget())
	}
}

// resolveAttempt tells the shards an attempt's outcome, if it had any holds.
// Nothing waits for a commit to arrive, since held budget is as good as spent.
func (l *leader) resolveAttempt(a *attempt, committed bool) {
	l.uncount(a)
	name := a.reserve.GetAttempt()
	if name == nil {
		return
	}
	switch asked := a.asked; {
	case !committed:
		l.tellAbort(name, func(outcome pb.Outcome) { l.tellShards(asked, name, outcome) })
	case l.IsStrict():
		l.tellOutcome(name, pb.Outcome_OUTCOME_COMMITTED, func(outcome pb.Outcome) { l.tellShards(asked, name, outcome) })
	default:
		l.tellShards(asked, name, pb.Outcome_OUTCOME_COMMITTED)
	}
	delete(l.undecided, name.Sequence)
	a.reserve = nil
}

// tellShards says nothing of an unknown outcome. The shards then ask.
func (rs *rounds) tellShards(shards []int, attempt *pb.Attempt, outcome pb.Outcome) {
	if outcome == pb.Outcome_OUTCOME_UNKNOWN {
		return
	}
	resolve := &pb.Resolve{Attempt: attempt, Committed: outcome == pb.Outcome_OUTCOME_COMMITTED}
	for _, shard := range shards {
		r := rs.roundFor(shard, !resolve.Committed)
		r.message.Resolves = append(r.message.Resolves, resolve)
	}
}

func (l *leader) endAttempt(a *attempt, r state.Result) {
	key := a.key
	delete(l.attempts, key)
	if a.submitter != nil && len(a.asked) > 0 && r.Charged == nil {
		l.refusedAt[a.claim.Analyst] = l.now
	}
	switch waiter := l.Waiter(key); {
	case waiter != nil:
		l.noteWait(a, waiter)
	case r.Charged != nil && a.submitter != nil:
		e := l.leaseCharged(r.Charged)
		l.give(e, a.submitter.node)
		l.replyCharged(*a.submitter, e)
	case r.Charged != nil:
		e := l.leaseCharged(r.Charged)
		e.hasFirstNumber = true
		l.rest(e)
		l.announce(key)
	case r.Record != nil:
		l.noteDecision(key)
		l.announce(key)
	}
	switch {
	case a.submitter == nil || r.Charged != nil:
	case r.Status == pb.Status_STATUS_NEEDS_INTENT:
		l.askForIntent(a)
	case r.Status == pb.Status_STATUS_HAS_WHOLE:
		l.replyWithWhole(*a.submitter, a.lateWhole)
	case r.Status != pb.Status_STATUS_OK:
		l.reply(*a.submitter, &pb.Reply{Status: r.Status})
	default:
		submitter := *a.submitter
		submitter.creating = true
		l.replyRecord(submitter, key, false)
	}
	for _, next := range a.after {
		next()
	}
}

// noteWait remembers why a job waits after an attempt.
func (l *leader) noteWait(a *attempt, waiter *pb.Waiter) {
	note := l.noteOn(a.key)
	note.obstacle, note.checkedAt, note.catalogVersion = a.obstacle, l.now, l.CatalogVersion()
	note.obstacle.Unawaited = note.unawaited
	if a.obstacle.NoData {
		l.noteLackOfData(waiter)
	}
	note.clashed = !a.ranOutOfTime && (note.clashed || a.submitter == nil && !a.probe && !a.obstacle.Verdict.GetAwaitsVault())
	if a.submitter != nil {
		heap.Push(&l.expiries, expiryOf(l.Shard, waiter))
	}
	// Unless only later unlocking can help, the next pass may find that it fits.
	unlocks := a.submitter != nil && l.Dataset(a.claim.Dataset).Book().UnlocksByArrival()
	if verdict := a.obstacle.Verdict; (verdict.GetSteps() == 0 || unlocks) && len(a.obstacle.Unreachable) == 0 && !a.obstacle.NoData && !a.obstacle.Unchecked {
		l.planFor(a.claim.Dataset).urgent = true
	}
}

// inquire tells another shard how one of this shard's attempts ended.
func (l *leader) inquire(from caller, attempt *pb.Attempt) {
	outcome := l.OutcomeOfOtherEpoch(attempt)
	if l.IsNamedBy(attempt) {
		outcome = l.outcomeAtHome(attempt.ID())
	}
	// Raft keeps a leader whose followers' disks hang, though it can commit nothing.
	isStalled := l.inFlight > 0 && !l.recently(l.entries[0].sentAt, silence)
	switch {
	case outcome == pb.Outcome_OUTCOME_ABORTED:
		l.tellAbort(attempt, l.outcomeTo(from))
	case outcome == pb.Outcome_OUTCOME_UNKNOWN && isStalled: // a holder turns to the vault only if its home is silent
	default:
		l.tellOutcome(attempt, outcome, l.outcomeTo(from))
	}
}

// outcomeAtHome tells how one of this epoch's attempts ended. The log has every
// commit of an earlier term, and of this term all but the undecided ones.
func (l *leader) outcomeAtHome(id pb.AttemptID) pb.Outcome {
	if l.Outcome(id) == pb.Outcome_OUTCOME_COMMITTED {
		return pb.Outcome_OUTCOME_COMMITTED
	}
	a := l.undecided[id.Sequence]
	switch {
	case id.Term > l.leadTerm:
		return pb.Outcome_OUTCOME_UNKNOWN
	case id.Term < l.leadTerm || a == nil:
	case l.isLost(a):
		l.uncount(a)
	default:
		return pb.Outcome_OUTCOME_UNKNOWN
	}
	return pb.Outcome_OUTCOME_ABORTED
}

// isLost reports whether an attempt can no longer be charged, whatever the shards that it still awaits may say.
func (l *leader) isLost(a *attempt) bool {
	return a.obstacle != nil || a.rival != nil || a.submitter == nil && l.Waiter(a.key) == nil
}
