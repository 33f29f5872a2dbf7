package leader

import (
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

const (
	// tickInterval is how often a leader looks at its timers.
	tickInterval = 20 * time.Millisecond
	// maxInboxBytes bounds what piles up, mostly resends, while a backed-up log
	// denies the leader its turns. The rest is dropped, and sent again.
	maxInboxBytes = 64 << 20
	// turnBytes ends a turn after about 1,500 jobs, or 10 ms, so that Raft gets its own. It must not
	// be what limits a leader that takes only 25 turns a second.
	turnBytes = 768 << 10
)

// leader is a shard's soft state for one term. It reads the shard freely, and
// changes it only by proposing. Losing it costs time and nothing else.
type leader struct {
	termState

	tickedAt time.Time

	inbox      []envelope
	inboxBytes int
	requests   [][]byte // the memory that the last message's were listed in
	// finished brings back what follows work given to Env.Go.
	finished chan func()
	// configuring is the change of the catalog that is proposed and not yet applied, or nil.
	configuring *pb.Configure
	// planning and reading have the questions about waiting jobs.
	planning, reading questionQueue
	forwarding        int // recovered charges on their way to other shards

	weighedAt         time.Time // when logCrowding last looked
	isLoggingCrowding bool

	intents intents

	heeding
	proposals
	mail
	gate
	home
	rounds
	finisher
	indexer
	recovery
	reader
	planner
	review
}

type envelope struct {
	from    uint32
	message []byte
}

// termState is what every part of a leader may read: the shard, the node, and the time of this turn. Only a turn's start moves that time.
type termState struct {
	*state.Shard
	index, shards int
	leadTerm      uint64
	env           Env
	now           time.Time
	ledAt         time.Time // the first turn
	// clock is the shard's own, moved on by the time that this leader has seen pass.
	clock time.Duration
}

func newLeader(s *state.Shard, term, applied uint64, spend *shippedSpend, env Env) *leader {
	finished := make(chan func(), maxPasses+planningWorkers+readingWorkers)
	l := &leader{
		termState: termState{
			Shard: s, index: s.Index(), shards: s.Shards(), leadTerm: term, env: env, clock: time.Duration(s.ClockMillis()) * time.Millisecond,
		},
		finished: finished,
		planning: questionQueue{env: env, finished: finished, idle: planningWorkers, batch: planningBatch},
		reading:  questionQueue{env: env, finished: finished, idle: readingWorkers, batch: 1},
		indexer:  indexer{listing: map[int]int{}, unlisting: map[int]int{}, spreading: newSpreading(s)},
		rounds:   newRounds(s.Shards()), finisher: newFinisher(s, applied),
		gate: newGate(applied, spend), mail: newMail(s, term), home: newHome(s), recovery: newRecovery(s),
		planner: planner{plans: map[uint32]*plan{}, granted: grantedJobs{lines: map[line][]*pb.Waiter{}}},
	}
	l.linkParts()
	l.noteVersion()
	l.answerWatcher = func(to caller, job pb.Key) { l.replyRecord(to, job, false) }
	l.isAwaited = func() bool { return len(l.settling) > 0 }
	return l
}

func (l *leader) turn(now time.Time) []byte {
	if l.ledAt.IsZero() {
		l.ledAt = now
	}
	l.noteGap(now)
	l.advanceClock(now)
	if l.unheeded != nil {
		return l.nextEntryOfVetoes()
	}
	l.followCatalog()
	if l.Format() == state.FormatV1 {
		return l.nextEntry() // the inbox waits for the entry that leaves that format
	}
	l.readInbox()
	for len(l.finished) > 0 {
		(<-l.finished)()
	}
	l.startedBytes = 0
	l.startGranted()
	l.answerSettledReads()
	l.answerLongRead()
	if now.Sub(l.tickedAt).Abs() >= tickInterval {
		l.tickedAt = now
		l.tickCalls()
		l.chaseHolds()
		l.expireJobs()
		l.reviewWaiting()
		l.askAgain()
		l.tickLeases()
		l.catchUpIndexes()
		l.tickSettlements()
		l.endLateClaims()
		l.forwardCharges()
		l.logCrowding()
		l.tickPlans()
		l.env.Report(l.backlog())
	}
	l.spreadIDs()
	l.logCeilings()
	l.openGate()
	l.flushMail()
	return l.nextEntry()
}

func (l *leader) readInbox() {
	read, bytes := 0, 0
	for ; read < len(l.inbox) && bytes < turnBytes; read++ {
		bytes += len(l.inbox[read].message)
		l.readMessage(l.inbox[read])
	}
	l.inbox, l.inboxBytes = slices.Delete(l.inbox, 0, read), l.inboxBytes-bytes
	if len(l.inbox) > 0 {
		l.env.Wake(0)
	}
}

// readMessage treats what it cannot decode as lost.
func (l *leader) readMessage(received envelope) {
	message := pb.Received{Requests: l.requests[:0]}
	if message.UnmarshalVTUnsafe(received.message) != nil {
		return
	}
	l.requests = message.Requests
	if message.Shard != nil {
		l.links[*message.Shard].heardAt = l.now
	}
	for _, reply := range message.Replies {
		l.finishCall(reply.Call, reply)
	}
	for _, encoded := range message.Requests {
		var bearer pb.Bearer
		request := pb.Request{Bearer: &bearer}
		if request.UnmarshalVTUnsafe(encoded) == nil {
			l.handle(caller{
				node: received.from, shard: message.Shard, call: request.Call,
				user: bearer.User, revokedAt: bearer.RevokedAt, watching: request.GetWatch() != nil,
			}, &request)
		}
	}
}

func (l *leader) handle(from caller, request *pb.Request) {
	if refusal := l.RefusalOf(from.user, from.revokedAt); refusal != nil {
		l.reply(from, refusal)
		return
	}
	var given *pb.Obstacle
	if request.AwaitsFree {
		given = &pb.Obstacle{Unchecked: true}
	}
	switch options := request; request := request.Kind.(type) {
	case *pb.Request_Submit:
		l.submit(from, request.Submit, given, options.Wholes, options.Intent)
	case *pb.Request_SubmitDataless:
		l.submit(from, request.SubmitDataless, &pb.Obstacle{NoData: true, Unchecked: given != nil}, options.Wholes, options.Intent)
	case *pb.Request_SubmitReuseOnly:
		l.submit(from, request.SubmitReuseOnly, &pb.Obstacle{Verdict: budget.NotFree()}, options.Wholes, options.Intent)
	case *pb.Request_Lookup:
		l.lookup(from, pb.Key{Analyst: request.Lookup.Analyst, ID: request.Lookup.Id}, request.Lookup.Brief)
	case *pb.Request_Watch:
		l.watch(from, request.Watch.Key(), options.GetAccepts())
	case *pb.Request_Cancel:
		l.cancel(from, request.Cancel.Key(), options.Mark, options.Deserted)
	case *pb.Request_Stored:
		l.noteStored(request.Stored)
		l.confirmStored(from, request.Stored)
	case *pb.Request_Working:
		l.noteWorking(from, request.Working.Key())
	case *pb.Request_Unable:
		l.noteUnable(from, request.Unable.Key(), options.Cells)
	case *pb.Request_Abandon:
		l.abandon(from, request.Abandon.Key())
	case *pb.Request_NumberComputation:
		l.numberComputation(from, request.NumberComputation)
	case *pb.Request_Vaulted:
		l.noteVaulted(from, request.Vaulted)
	case *pb.Request_UnvaultedFrom:
		l.listUnvaulted(from, request.UnvaultedFrom)
	case *pb.Request_Find:
		l.findJob(from, request.Find.Key())
	case *pb.Request_Page:
		l.barrier(func() {
			listings, next := l.Page(request.Page)
			l.reply(from, &pb.Reply{Listings: listings, Next: next})
		})
	case *pb.Request_Learn:
		l.learnFrom(from, request.Learn)
	case *pb.Request_SettleIds:
		l.settleIDs(from, request.SettleIds)
	case *pb.Request_Round:
		l.vote(from, request.Round)
	case *pb.Request_Inquire:
		l.inquire(from, request.Inquire)
	case *pb.Request_Fence:
		l.fenceFor(from, request.Fence)
	case *pb.Request_ListRefunds:
		l.listRefunds(from, request.ListRefunds.List)
	case *pb.Request_Read:
		l.read(from, request.Read)
	case *pb.Request_Charges:
		l.queueLongRead(from, func() *pb.Reply { return l.chargesFor(request.Charges) })
	case *pb.Request_Usage:
		l.queueLongRead(from, func() *pb.Reply { return l.usageFor(request.Usage) })
	case *pb.Request_Shared:
		l.readShared(from, request.Shared)
	case *pb.Request_Makeup:
		l.queueLongRead(from, func() *pb.Reply { return l.makeupFor(request.Makeup) })
	case *pb.Request_Nudge:
		l.planFor(request.Nudge).wanted = true
	case *pb.Request_Survey:
		l.survey(from, request.Survey)
	case *pb.Request_Unlock:
		l.acceptStep(from, request.Unlock)
	case *pb.Request_Recover:
		l.recoverFor(from, request.Recover)
	case *pb.Request_Grant:
		l.acceptGrant(request.Grant)
	}
}

// followCatalog logs what the catalog has that the shard lacks.
func (l *leader) followCatalog() {
	if l.configuring != nil {
		return
	}
	after := l.CatalogVersion()
	if l.Format() == state.FormatV1 {
		after = 0 // format 1 kept neither revocations nor other shards' loads
	}
	configure := l.env.Catalog(after)
	if configure == nil || configure.CatalogVersion < l.CatalogVersion() {
		return
	}
	if l.Attached() && configure.Allowance == nil {
		return // a rollback has lost the vault, whose own catalog a restore will bring back
	}
	if l.holdsFoldBack = l.wouldFoldVoidable(configure); l.holdsFoldBack {
		return
	}
	l.configuring = configure
	l.propose(&pb.Command{Kind: &pb.Command_Configure{Configure: configure}}, func(state.Result) {
		l.configuring = nil
		l.noteVersion()
		if after == 0 {
			l.expiries = allExpiries(l.Shard)
		}
		if len(configure.Revocations) > 0 || slices.ContainsFunc(configure.Datasets, retiresDays) {
			l.unsweptTicket, l.reviewedAt = 1, time.Time{}
		}
		l.wakeDormant()
		l.setReach(l.reach) // for the days that are new
	})
}

// findJob trusts a listing at once, since none is ever taken back.
func (l *leader) findJob(from caller, key pb.Key) {
	if listings := l.Find(key); listings != nil {
		l.reply(from, &pb.Reply{Listings: listings})
		return
	}
	l.barrier(func() { l.reply(from, &pb.Reply{Listings: l.Find(key)}) })
}

// linkParts gives each part the earlier ones that it uses. None has the leader itself, which must not be copied afterwards.
func (l *leader) linkParts() {
	l.proposals.termState = &l.termState
	l.mail.termState = &l.termState
	l.rounds.termState, l.rounds.mail = &l.termState, &l.mail
	l.gate.termState, l.gate.proposals, l.gate.mail = &l.termState, &l.proposals, &l.mail
	l.finisher.termState, l.finisher.proposals, l.finisher.mail, l.finisher.gate = &l.termState, &l.proposals, &l.mail, &l.gate
	l.indexer.termState, l.indexer.proposals, l.indexer.mail, l.indexer.rounds, l.indexer.gate = &l.termState, &l.proposals, &l.mail, &l.rounds, &l.gate
	l.recovery.termState, l.recovery.proposals, l.recovery.mail, l.recovery.gate, l.recovery.indexer = &l.termState, &l.proposals, &l.mail, &l.gate, &l.indexer
	l.reader.termState, l.reader.proposals, l.reader.mail, l.reader.gate, l.reader.finisher, l.reader.indexer, l.reader.recovery = &l.termState, &l.proposals, &l.mail, &l.gate, &l.finisher, &l.indexer, &l.recovery
	l.planner.termState, l.planner.proposals, l.planner.mail, l.planner.gate = &l.termState, &l.proposals, &l.mail, &l.gate
}
