package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

const (
	// overdueAfter is when a shard starts to ask how a hold's attempt ended.
	overdueAfter = time.Second
	// peerInterval spaces the questions to a job's other shards, which are many.
	peerInterval = 4 * time.Second
)

// recovery is a leader's side of other homes' attempts: it finds out the
// outcome of any hold whose home does not say.
type recovery struct {
	chased []*chase // one for each hold, and for some that have ended
	// inDoubt has the holds whose home has not answered, as of the last tick.
	inDoubt       []*pb.Hold
	proposedHolds map[pb.AttemptID]bool
}

type chase struct {
	hold          *pb.Hold
	askAt, peerAt time.Time
	asking        bool
	inDoubt       bool // its home did not answer
}

func newRecovery(s *state.Shard) (r recovery) {
	r.proposedHolds = map[pb.AttemptID]bool{}
	for _, hold := range s.OpenHolds() {
		r.chased = append(r.chased, &chase{hold: hold})
	}
	return r
}

func (l *leader) learnOutcome(resolve *pb.Resolve, urgent bool) {
	if l.Outcome(resolve.Attempt.ID()) != pb.Outcome_OUTCOME_UNKNOWN && l.Hold(resolve.Attempt.ID()) == nil {
		return
	}
	command := &pb.Command{Kind: &pb.Command_Resolve{Resolve: resolve}}
	if urgent || len(l.settling) > 0 {
		l.propose(command, nil)
	} else {
		l.proposeLazily(command, nil)
	}
}

// fenceFor tells another shard what this one knows of an attempt. Only the epoch that the attempt names may refuse it for good.
func (l *leader) fenceFor(from caller, attempt *pb.Attempt) {
	id := attempt.ID()
	if outcome := l.Outcome(id); outcome != pb.Outcome_OUTCOME_UNKNOWN || l.Hold(id) != nil || !l.IsNamedBy(attempt) {
		l.tellOutcome(attempt, outcome, l.outcomeTo(from))
		return
	}
	l.propose(&pb.Command{Kind: &pb.Command_Fence{Fence: attempt}}, func(r state.Result) { l.tellOutcome(attempt, r.Outcome, l.outcomeTo(from)) })
}

func (l *leader) isOpen(c *chase) bool { return l.Hold(c.hold.Attempt.ID()) != nil }

func (l *leader) chaseHolds() {
	l.chased = slices.DeleteFunc(l.chased, func(c *chase) bool { return !l.isOpen(c) })
	l.inDoubt = nil
	for _, c := range l.chased {
		if c.inDoubt {
			l.inDoubt = append(l.inDoubt, c.hold)
		}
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
		c.inDoubt = reply == nil
		if !c.inDoubt || l.pending(c.peerAt, peerInterval) {
			done()
			return
		}
		c.peerAt = l.now.Add(peerInterval)
		peers := slices.DeleteFunc(ledger.ShardsOf(c.hold.Claim.Charged(), l.shards), func(shard int) bool {
			return shard == home || shard == l.index
		})
		fence := func(int) *pb.Request {
			return &pb.Request{Kind: &pb.Request_Fence{Fence: attempt}}
		}
		l.callEach(peers, fence, learn, done)
	})
}
