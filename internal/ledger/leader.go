package ledger

import (
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

const (
	// tickInterval is how often a leader looks at its timers.
	tickInterval = 20 * time.Millisecond
	// maxInboxBytes bounds what piles up, mostly resends, while a backed-up log
	// denies the leader its turns. The rest is dropped, and sent again.
	maxInboxBytes = 64 << 20
)

// leader is a shard's soft state for one term. It reads the shard freely, and
// changes it only by proposing. Losing it costs time and nothing else.
type leader struct {
	*shard
	leadTerm uint64
	env      Env
	now      time.Time
	tickedAt time.Time

	inbox      []envelope
	inboxBytes int
	// finished brings back what follows work given to Env.Go.
	finished    chan func()
	configuring bool
	// clock is the shard's own, moved on by the time that this leader has seen pass.
	clock      time.Duration
	listing    map[int]int // by index shard, listings that it is being told of
	forwarding int         // recovered charges on their way to other shards

	proposals
	mail
	home
	advisor
	finisher
	recovery
	planner
}

type envelope struct {
	from    uint32
	message *pb.Message
}

func newLeader(s *shard, term uint64, env Env) *leader {
	return &leader{
		shard: s, leadTerm: term, env: env, finished: make(chan func(), maxPasses), listing: map[int]int{},
		clock: time.Duration(s.clockMillis) * time.Millisecond, advisor: newAdvisor(), finisher: newFinisher(s),
		mail: newMail(term, s.shards), home: newHome(s), recovery: newRecovery(s), planner: planner{plans: map[uint32]*plan{}},
	}
}

func (l *leader) turn(now time.Time) []byte {
	l.advanceClock(now)
	l.followCatalog()
	if l.format == formatV1 {
		return l.nextEntry() // the inbox waits for the entry that leaves that format
	}
	for _, received := range l.inbox {
		for _, reply := range received.message.Replies {
			l.finishCall(reply.Call, reply)
		}
		for _, request := range received.message.Requests {
			l.handle(callerOf(received, request), request)
		}
	}
	clear(l.inbox)
	l.inbox, l.inboxBytes = l.inbox[:0], 0
	for len(l.finished) > 0 {
		(<-l.finished)()
	}
	l.startGranted()
	l.answerSettledReads()
	if now.Sub(l.tickedAt).Abs() >= tickInterval {
		l.tickedAt = now
		l.tickCalls()
		l.chaseHolds()
		l.expireJobs()
		l.remind()
		l.catchUpIndexes()
		l.forwardCharges()
		l.tickPlans()
	}
	l.flushMail()
	return l.nextEntry()
}

func (l *leader) handle(from caller, request *pb.Request) {
	if l.isRevoked(from.user, from.revokedAt) {
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_REVOKED})
		return
	}
	switch request := request.Kind.(type) {
	case *pb.Request_Submit:
		l.submit(from, request.Submit)
	case *pb.Request_Lookup:
		l.lookup(from, jobKey{request.Lookup.Analyst, request.Lookup.Id}, request.Lookup.Brief)
	case *pb.Request_Watch:
		l.watch(from, keyIn(request.Watch))
	case *pb.Request_Cancel:
		l.cancel(from, keyIn(request.Cancel))
	case *pb.Request_Stored:
		l.proposeLazily(&pb.Command{Kind: &pb.Command_Stored{Stored: request.Stored}})
	case *pb.Request_Working:
		l.noteWorking(from, keyIn(request.Working))
	case *pb.Request_List:
		l.propose(&pb.Command{Kind: &pb.Command_List{List: request.List}}, func(r result) { l.replyListing(from, r.listing) })
	case *pb.Request_Find:
		l.findJob(from, keyIn(request.Find))
	case *pb.Request_Page:
		l.barrier(func() {
			listings, next := l.page(request.Page)
			l.reply(from, &pb.Reply{Listings: listings, Next: next})
		})
	case *pb.Request_Reserve:
		l.reserve(from, request.Reserve)
	case *pb.Request_Resolve:
		l.learnOutcome(request.Resolve, !request.Resolve.Committed)
	case *pb.Request_Inquire:
		l.reply(from, &pb.Reply{Outcome: l.outcomeAtHome(idOf(request.Inquire))})
	case *pb.Request_Fence:
		l.fenceFor(from, request.Fence)
	case *pb.Request_Read:
		l.read(from, request.Read)
	case *pb.Request_Charges:
		l.readCharges(from, request.Charges)
	case *pb.Request_Nudge:
		l.planFor(request.Nudge).wanted = true
	case *pb.Request_Survey:
		l.survey(from, request.Survey)
	case *pb.Request_Unlock:
		l.propose(&pb.Command{Kind: &pb.Command_Unlock{Unlock: request.Unlock}}, func(result) { l.reply(from, &pb.Reply{}) })
	case *pb.Request_Recover:
		l.recoverFor(from, request.Recover)
	case *pb.Request_Grant:
		l.acceptGrant(request.Grant)
	}
}

// followCatalog logs what the catalog has that the shard lacks.
func (l *leader) followCatalog() {
	if l.configuring {
		return
	}
	after := l.catalogVersion
	if l.format == formatV1 {
		after = 0 // format 1 kept neither revocations nor other shards' loads
	}
	configure := l.env.Catalog(after)
	if configure == nil || configure.CatalogVersion < l.catalogVersion {
		return
	}
	l.configuring = true
	l.propose(&pb.Command{Kind: &pb.Command_Configure{Configure: configure}}, func(result) {
		l.configuring = false
		if after == 0 || len(configure.Revocations) > 0 {
			l.expiries = l.allExpiries()
		}
	})
}

// findJob trusts a listing at once, since none ever changes.
func (l *leader) findJob(from caller, key jobKey) {
	if listing := l.find(key); listing != nil {
		l.replyListing(from, listing)
		return
	}
	l.barrier(func() { l.replyListing(from, l.find(key)) })
}

func (l *leader) replyListing(to caller, listing *pb.Listing) {
	reply := &pb.Reply{}
	if listing != nil {
		reply.Listings = []*pb.Listing{listing}
	}
	l.reply(to, reply)
}
