package ledger

import (
	"slices"
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

const (
	// overdueAfter is when a shard starts to ask how a hold's attempt ended.
	overdueAfter = time.Second
	// peerInterval spaces the questions to a job's other shards, which are many.
	peerInterval = 4 * time.Second
)

// recovery is a leader's side of other homes' attempts: it votes on them, and
// finds out the outcome of any whose home does not say.
type recovery struct {
	chased   []*chase // one for each hold, and for some that have ended
	settling []*settlingRead
}

type chase struct {
	hold          *pb.Hold
	askAt, peerAt time.Time
	asking        bool
	inDoubt       bool // its home did not answer
}

func newRecovery(s *shard) (r recovery) {
	for _, hold := range s.openHolds() {
		r.chased = append(r.chased, &chase{hold: hold})
	}
	return r
}

// reserve votes on an attempt. A yes is durable before it is sent.
func (l *leader) reserve(from caller, reserve *pb.Reserve) {
	if l.isBehind(reserve.Claim.Dataset, reserve.CatalogVersion) {
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		return
	}
	id := idOf(reserve.Attempt)
	if l.holds[id] != nil {
		l.reply(from, &pb.Reply{})
		return
	}
	if l.proposedHolds[id] {
		return // a repeat, which the first one's vote answers
	}
	if verdict := l.advise(reserve.Claim); verdict != nil || reserve.Attempt == nil {
		l.reply(from, &pb.Reply{Verdict: verdict})
		return
	}
	hold, book := &pb.Hold{Attempt: reserve.Attempt, Claim: reserve.Claim}, l.datasets[reserve.Claim.Dataset].book
	l.proposedHolds[id] = true
	book.Propose(ClaimOf(hold.Claim))
	l.propose(&pb.Command{Kind: &pb.Command_Hold{Hold: hold}}, func(r result) {
		delete(l.proposedHolds, id)
		book.Withdraw(ClaimOf(hold.Claim))
		if held := l.holds[id]; held != nil {
			l.chased = append(l.chased, &chase{hold: held, askAt: l.now.Add(overdueAfter)})
		}
		l.reply(from, &pb.Reply{Verdict: r.verdict, Outcome: r.outcome})
	})
}

func (l *leader) learnOutcome(resolve *pb.Resolve, urgent bool) {
	command := &pb.Command{Kind: &pb.Command_Resolve{Resolve: resolve}}
	if urgent || len(l.settling) > 0 {
		l.propose(command, nil)
	} else {
		l.proposeLazily(command)
	}
}

// fenceFor tells another shard what this one knows of an attempt.
func (l *leader) fenceFor(from caller, attempt *pb.Attempt) {
	id := idOf(attempt)
	if outcome := l.outcomes.get(id); outcome != pb.Outcome_OUTCOME_UNKNOWN || l.holds[id] != nil {
		l.reply(from, &pb.Reply{Outcome: outcome})
		return
	}
	l.propose(&pb.Command{Kind: &pb.Command_Fence{Fence: attempt}}, func(r result) { l.reply(from, &pb.Reply{Outcome: r.outcome}) })
}

func (l *leader) isOpen(c *chase) bool { return l.holds[idOf(c.hold.Attempt)] != nil }

func (l *leader) chaseHolds() {
	l.chased = slices.DeleteFunc(l.chased, func(c *chase) bool { return !l.isOpen(c) })
	for _, c := range l.chased {
		if !l.pending(c.askAt, overdueAfter) {
			l.askAbout(c)
		}
	}
}

// askAbout asks a hold's home for the outcome and, failing that, the job's
// other shards. If all of them hold it too, only the home can end the doubt.
func (l *leader) askAbout(c *chase) {
	if c.asking {
		return
	}
	c.asking = true
	attempt, home := c.hold.Attempt, int(c.hold.Attempt.Home)
	done := func() { c.asking, c.askAt = false, l.now.Add(overdueAfter) }
	learn := func(_ int, reply *pb.Reply) {
		if outcome := reply.GetOutcome(); outcome != pb.Outcome_OUTCOME_UNKNOWN && l.isOpen(c) {
			l.learnOutcome(&pb.Resolve{Attempt: attempt, Committed: outcome == pb.Outcome_OUTCOME_COMMITTED}, true)
		}
	}
	l.call(home, &pb.Request{Kind: &pb.Request_Inquire{Inquire: attempt}}, func(reply *pb.Reply) {
		learn(home, reply)
		if c.inDoubt = reply == nil; !c.inDoubt || l.pending(c.peerAt, peerInterval) {
			done()
			return
		}
		c.peerAt = l.now.Add(peerInterval)
		peers := slices.DeleteFunc(ShardsOf(Days(c.hold.Claim.First, c.hold.Claim.Last), l.shards), func(shard int) bool {
			return shard == home || shard == l.index
		})
		l.callEach(peers, func(int) *pb.Request { return &pb.Request{Kind: &pb.Request_Fence{Fence: attempt}} }, learn, done)
	})
}

// holdsInDoubt lists the open holds whose home has not answered.
func (l *leader) holdsInDoubt() (holds []*pb.Hold) {
	for _, c := range l.chased {
		if c.inDoubt && l.isOpen(c) {
			holds = append(holds, c.hold)
		}
	}
	return holds
}
