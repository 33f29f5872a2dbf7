package leader

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// With a vault, replies, leases and aborts wait at one gate until the vault has the entries that
// they rest on. So a restore forgets nothing that anybody was told.
//
// In an outage nothing waits. A seed, a yes to a hold or an abort then leaves only if the
// ceilings cover it, and otherwise something harmless leaves in its place. See journal/ceilings.md.
// A strict shard, whose record may have no allowance, also keeps back commits, refusals and new spend. See journal/exact-restores.md.

// ceilingsInterval is the least time between two entries that log ceilings.
const ceilingsInterval = 100 * time.Millisecond

// unusedPeriod is the least time between two periods of savings with no allowance. Nothing reads the savings then,
// and each new period costs a write to the vault, for which a job may have to wait.
const unusedPeriod = 2 * time.Second

// longestVote is how long a yes to a hold waits for each of two writes to a vault that was not known to be slow: the one that is under way, and its own.
const longestVote = 10 * time.Second

type gate struct {
	*termState
	proposals *proposals
	mail      *mail

	applied, head uint64 // the indexes of the last entry that was applied, and of the last that the vault is known to have
	headMovedAt   time.Time
	reach         budget.Reach
	vaultCall     time.Duration // how long the last call to the vault took
	// endedAt has an index by which each job had ended uncharged, until that is shipped. Earlier leaders' jobs had by ledFrom.
	endedAt        map[pb.Key]uint64
	ledFrom        uint64
	pendingReplies []pendingReply // oldest first
	withheld       map[pb.AttemptID]withheldOutcome
	spend          *shippedSpend // the Machine's
	// lateVotes are the replies with a yes that an outage has let through the gate unshipped.
	lateVotes []lateVote
	// versions are those of the catalog that the shard has logged, in order, from the last that is known to be shipped.
	versions []loggedVersion

	vaultCeilings, loggedCeilings []byte // as this leader last heard of them, and logged them
	loggingCeilings               bool
	ceilingsLoggedAt              time.Time
	// periodStart is an index by which the books' present period of savings had started.
	periodStart uint64
}

func newGate(applied uint64, spend *shippedSpend) gate {
	return gate{spend: spend, applied: applied, periodStart: applied, ledFrom: applied, endedAt: map[pb.Key]uint64{}, withheld: map[pb.AttemptID]withheldOutcome{}}
}

// A pendingReply is held until the vault has stored the log up to index, or an outage begins. It is sent once, and is told whether the vault has that.
type pendingReply struct {
	index uint64
	send  func(shipped bool)
}

// A withheldOutcome is forgotten once nobody has asked about it for withheldLife.
type withheldOutcome struct {
	loggedBy uint64
	askedAt  time.Time
}

const withheldLife = time.Minute

// A loggedVersion of the catalog is in the entries up to an index.
type loggedVersion struct{ version, index uint64 }

// noteVersion follows the start of a term, and each entry that logs the catalog.
func (g *gate) noteVersion() {
	for len(g.versions) > 1 && (g.versions[1].index <= g.head || !g.Attached()) {
		g.versions = g.versions[1:]
	}
	g.versions = append(g.versions, loggedVersion{g.CatalogVersion(), g.applied})
}

func (g *gate) hasShippedVersion(version uint64) bool {
	return slices.ContainsFunc(g.versions, func(logged loggedVersion) bool { return logged.version >= version && logged.index <= g.head })
}

type lateVote struct {
	pendingReply
	since time.Time
}

// atGate calls send once the vault has all that is applied now, or in an outage. With no vault that is at once.
func (g *gate) atGate(send func(shipped bool)) {
	if !g.Attached() {
		send(true)
		return
	}
	g.pendingReplies = append(g.pendingReplies, pendingReply{g.applied, send})
}

// voteAtGate is atGate for a yes. That would become a no in a barred outage, which may be only a slow write, so it waits through one for a while.
func (g *gate) voteAtGate(send func(shipped bool)) {
	vote := lateVote{pendingReply{g.applied, send}, g.now}
	g.atGate(func(shipped bool) {
		if shipped {
			send(true)
		} else {
			g.lateVotes = append(g.lateVotes, vote)
		}
	})
}

// isDue never lets a vote leave unshipped while the vault is in reach, since the allowance would then cover it.
func (g *gate) isDue(vote lateVote) bool {
	isOverdue := !g.recently(vote.since, longestVote) && !g.recently(g.headMovedAt, longestVote)
	return vote.index <= g.head || g.reach == budget.OnAllowance || g.reach == budget.Barred && isOverdue
}

// openGate sends the replies that need wait no longer.
func (g *gate) openGate() {
	for len(g.pendingReplies) > 0 && (g.reach != budget.InReach || g.pendingReplies[0].index <= g.head) {
		next := g.pendingReplies[0]
		g.pendingReplies[0], g.pendingReplies = pendingReply{}, g.pendingReplies[1:]
		next.send(next.index <= g.head)
	}
	for len(g.lateVotes) > 0 && g.isDue(g.lateVotes[0]) {
		next := g.lateVotes[0]
		g.lateVotes[0], g.lateVotes = lateVote{}, g.lateVotes[1:]
		next.send(next.index <= g.head)
	}
}

// isCovered reports whether a restore would count an applied claim, even if the vault never gets its entry.
// Ceilings say nothing of the patient share, or of days that are not loaded, so they cover no wide claim. Nor do they cover a reserve.
func (g *gate) isCovered(claim *pb.Claim) bool {
	return g.Attached() && !claim.IsWide() && claim.Project == 0 && g.Dataset(claim.Dataset).Book().UnderCeilings(claim.Days())
}

// awaitsCeiling reports whether a read asks for ceilings that are not logged yet.
func (g *gate) awaitsCeiling(read *pb.Read) bool {
	dataset := g.Dataset(read.CeilingsOf)
	return dataset != nil && dataset.Book().AwaitsCeiling(ledger.Days(read.First, read.Last))
}

// hasAllowance reports whether anything that binds may leave before it is shipped.
func (g *gate) hasAllowance() bool {
	allowance, _ := g.Allowance()
	return g.reach != budget.Barred && g.reach != budget.Slow && !allowance.None()
}

// leaseCharged makes the lease of a job that the entry being applied has charged. It notes at once
// whether the ceilings cover the charge, since later charges that pass them do not change that.
func (f *finisher) leaseCharged(job *state.UnfinishedJob) *lease {
	e := f.newLease(job)
	e.chargedAt, e.covered = f.gate.applied, f.gate.isCovered(job.Claim)
	return e
}

// seedMayLeave is the gate's test for a job's seed.
func (g *gate) seedMayLeave(e *lease, shipped bool) bool {
	return shipped || e.chargedAt <= g.head || g.hasAllowance() && (e.covered || g.isCovered(e.job.Claim))
}

// replyWithSeed is reply for a record that has a lease's seed. Without the seed, the caller learns that its job is paid for and not finished.
func (g *gate) replyWithSeed(to caller, reply *pb.Reply, e *lease) {
	g.atGate(func(shipped bool) {
		if !g.seedMayLeave(e, shipped) {
			if to.watching {
				return // it asks again
			}
			reply.Record, reply.Original = withoutSeed(reply.Record), withoutSeed(reply.Original)
		}
		g.mail.post(to, reply)
	})
}

// noteEnd follows the entry that has cancelled a job, or let it expire.
func (g *gate) noteEnd(key pb.Key) {
	if g.Attached() {
		g.endedAt[pb.Key{Analyst: key.Analyst, ID: strings.Clone(key.ID)}] = g.applied
	}
}

// noteDecision follows an entry that may have refused a job, or answered it for free.
func (g *gate) noteDecision(key pb.Key) {
	if _, isNoted := g.endedAt[key]; !isNoted {
		g.noteEnd(key)
	}
}

// unconfirmed is the reply in place of one that a restore could make untrue.
func unconfirmed() *pb.Reply {
	return &pb.Reply{Status: pb.Status_STATUS_BEHIND, Obstacle: &pb.Obstacle{Verdict: &budget.Verdict{AwaitsVault: true}}}
}

// replyWithEnd is reply for the record of a job that has ended uncharged. Until the vault has that, a restore could bring
// the job back and charge it. So in an outage the caller is told only to ask again. If the reply has a seed, chargedAt is its lease's.
func (g *gate) replyWithEnd(to caller, reply *pb.Reply, key pb.Key, chargedAt uint64) {
	endedBy := max(g.endedAt[key], g.ledFrom, chargedAt)
	g.atGate(func(shipped bool) {
		if !shipped && endedBy > g.head {
			reply = unconfirmed()
		}
		g.mail.post(to, reply)
	})
}

// replyWithDecision is replyWithEnd for a refusal or a free answer under an allowance, which lets a restore forget
// those. But a leader that may not use its allowance may be a backup, which has forgotten that the ID has paid.
func (g *gate) replyWithDecision(to caller, reply *pb.Reply, key pb.Key) {
	decidedBy := max(g.endedAt[key], g.ledFrom)
	g.atGate(func(shipped bool) {
		if !shipped && decidedBy > g.head && !g.hasAllowance() {
			reply = unconfirmed()
		}
		g.mail.post(to, reply)
	})
}

// replyCharged replies to the submission that the entry being applied has charged. That entry has just checked the caller's token.
func (g *gate) replyCharged(to caller, e *lease) {
	record := pb.WithoutJob(e.job.NewRecord())
	if g.Attached() {
		g.replyWithSeed(to, &pb.Reply{Created: true, Record: record}, e)
		return
	}
	letter := g.mail.letterTo(to.node) // nearly every job comes this way, which keeps its reply off the heap
	letter.message = pb.AppendReply(letter.message, &pb.Reply{Call: to.call, Created: true, Record: record})
}

func withoutSeed(encoded []byte) []byte {
	record := pb.Decode[pb.Record](encoded)
	if record.GetDraw() == nil {
		return encoded
	}
	record.Draw.Seed = nil
	return pb.Encode(record)
}

// tellAbort calls tell with the outcome that others may be given of one of this home's attempts, which it will never commit.
// With a vault the abort is logged first, or a leader that was rolled back with its memory could still commit the attempt.
func (g *gate) tellAbort(attempt *pb.Attempt, tell func(pb.Outcome)) {
	if !g.Attached() || g.Outcome(attempt.ID()) == pb.Outcome_OUTCOME_ABORTED {
		g.tellOutcome(attempt, pb.Outcome_OUTCOME_ABORTED, tell)
		return
	}
	g.proposals.propose(&pb.Command{Kind: &pb.Command_Resolve{Resolve: &pb.Resolve{Attempt: attempt}}}, func(state.Result) {
		g.tellOutcome(attempt, g.Outcome(attempt.ID()), tell)
	})
}

// tellOutcome passes a logged outcome through the gate. One that may not leave becomes "unknown".
func (g *gate) tellOutcome(attempt *pb.Attempt, outcome pb.Outcome, tell func(pb.Outcome)) {
	loggedBy := g.applied
	g.atGate(func(shipped bool) {
		mustBeShipped := outcome == pb.Outcome_OUTCOME_ABORTED && !g.hasAllowance() ||
			outcome == pb.Outcome_OUTCOME_COMMITTED && g.IsStrict() && !g.spend.isAllShipped()
		if mustBeShipped && !shipped && !g.isOutcomeShipped(attempt.ID(), loggedBy) {
			outcome = pb.Outcome_OUTCOME_UNKNOWN
		}
		tell(outcome)
	})
}

// isOutcomeShipped remembers an outcome that it holds back. On a slow vault the newest entries are never shipped, but that one soon is.
func (g *gate) isOutcomeShipped(id pb.AttemptID, loggedBy uint64) bool {
	if known, found := g.withheld[id]; found {
		loggedBy = min(loggedBy, known.loggedBy)
	}
	g.withheld[id] = withheldOutcome{loggedBy, g.now}
	return loggedBy <= g.head
}

// outcomeTo returns a tell for tellOutcome that replies to a caller.
func (g *gate) outcomeTo(to caller) func(pb.Outcome) {
	return func(outcome pb.Outcome) { g.mail.post(to, &pb.Reply{Outcome: outcome}) }
}

// setReach makes advice admit only the claims whose answers could leave. The others wait uncharged.
func (g *gate) setReach(reach budget.Reach) {
	if reach == budget.InReach && g.reach == reach {
		return
	}
	g.reach = reach
	for _, id := range g.DatasetIDs() {
		g.Dataset(id).Book().SetReach(reach)
	}
}

// logCeilings logs the vault's ceilings if they have changed, so that the next leader has them too.
// The same command lets the books forget the savings of claims that are shipped.
func (g *gate) logCeilings() {
	if g.head == 0 || g.loggingCeilings || g.recently(g.ceilingsLoggedAt, ceilingsInterval) {
		return
	}
	hasSavings := func(id uint32) bool { return g.Dataset(id).Book().HasSavings() }
	shipped := &pb.Shipped{StartsPeriod: g.head >= g.periodStart && slices.ContainsFunc(g.DatasetIDs(), hasSavings)}
	var delay time.Duration
	switch allowance, _ := g.Allowance(); {
	case !bytes.Equal(g.vaultCeilings, g.loggedCeilings):
		shipped.Ceilings = g.vaultCeilings
	case !shipped.StartsPeriod || allowance.None() && g.recently(g.ceilingsLoggedAt, unusedPeriod):
		return
	case allowance.None():
		delay = longestRide
	}
	g.loggingCeilings, g.loggedCeilings, g.ceilingsLoggedAt = true, g.vaultCeilings, g.now
	g.proposals.openEntry(delay).add(pb.Encode(&pb.Command{Kind: &pb.Command_Shipped{Shipped: shipped}}), func(state.Result) {
		if g.loggingCeilings = false; shipped.StartsPeriod {
			g.periodStart = g.applied
		}
	})
}
