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
	*termState
	proposals *proposals
	mail      *mail
	gate      *gate
	indexer   *indexer

	// isAwaited reports whether a read waits for some hold to end.
	isAwaited func() bool

	chased []*chase // one for each hold, and for some that have ended
	// inDoubt has the holds whose home has not answered, as of the last tick.
	inDoubt       []*pb.Hold
	proposedHolds map[pb.AttemptID]bool
	// consultations has, by home, the last of its record in the vault.
	consultations map[uint32]*consultation
}

type chase struct {
	hold          *pb.Hold
	askAt, peerAt time.Time
	asking        bool
	inDoubt       bool // its home did not answer
}

func newRecovery(s *state.Shard) (r recovery) {
	r.proposedHolds, r.consultations = map[pb.AttemptID]bool{}, map[uint32]*consultation{}
	for _, hold := range s.OpenHolds() {
		r.chased = append(r.chased, &chase{hold: hold})
	}
	return r
}

func (rc *recovery) learnOutcome(resolve *pb.Resolve, urgent bool) {
	if rc.Outcome(resolve.Attempt.ID()) != pb.Outcome_OUTCOME_UNKNOWN && rc.Hold(resolve.Attempt.ID()) == nil {
		return
	}
	command := &pb.Command{Kind: &pb.Command_Resolve{Resolve: resolve}}
	if urgent || rc.isAwaited() {
		rc.proposals.propose(command, nil)
	} else {
		rc.proposals.proposeLazily(command, nil)
	}
}

// endHold does nothing for an unknown outcome, or a hold that has ended.
func (rc *recovery) endHold(attempt *pb.Attempt, outcome pb.Outcome) {
	if outcome != pb.Outcome_OUTCOME_UNKNOWN && rc.Hold(attempt.ID()) != nil {
		rc.learnOutcome(&pb.Resolve{Attempt: attempt, Committed: outcome == pb.Outcome_OUTCOME_COMMITTED}, true)
	}
}

// fenceFor tells another shard what this one knows of an attempt. Only the epoch that the attempt names may refuse it for good.
func (rc *recovery) fenceFor(from caller, attempt *pb.Attempt) {
	id := attempt.ID()
	if outcome := rc.Outcome(id); outcome != pb.Outcome_OUTCOME_UNKNOWN || rc.Hold(id) != nil || !rc.IsNamedBy(attempt) {
		rc.gate.tellOutcome(attempt, outcome, rc.gate.outcomeTo(from))
		return
	}
	rc.proposals.propose(&pb.Command{Kind: &pb.Command_Fence{Fence: attempt}}, func(r state.Result) { rc.gate.tellOutcome(attempt, r.Outcome, rc.gate.outcomeTo(from)) })
}

func (t *termState) isOpen(c *chase) bool { return t.Hold(c.hold.Attempt.ID()) != nil }

func (rc *recovery) chaseHolds() {
	rc.chased = slices.DeleteFunc(rc.chased, func(c *chase) bool { return !rc.isOpen(c) })
	rc.inDoubt = nil
	for _, c := range rc.chased {
		if c.inDoubt {
			rc.inDoubt = append(rc.inDoubt, c.hold)
		}
		if !rc.pending(c.askAt, overdueAfter) {
			rc.askAbout(c)
		}
	}
}

// askAbout asks a hold's home for the outcome and, failing that, the job's
// other shards. If all of them hold it too, only the home or its record in the vault can end the doubt.
func (rc *recovery) askAbout(c *chase) {
	if c.asking {
		return
	}
	c.asking = true
	attempt, home := c.hold.Attempt, int(c.hold.Attempt.Home)
	done := func() { c.asking, c.askAt = false, rc.now.Add(overdueAfter) }
	learn := func(_ int, reply *pb.Reply) { rc.endHold(attempt, reply.GetOutcome()) }
	rc.mail.call(home, &pb.Request{Kind: &pb.Request_Inquire{Inquire: attempt}}, func(reply *pb.Reply) {
		learn(home, reply)
		c.inDoubt = reply == nil
		if !c.inDoubt || rc.pending(c.peerAt, peerInterval) {
			done()
			return
		}
		c.peerAt = rc.now.Add(peerInterval)
		peers := slices.DeleteFunc(ledger.ShardsOf(c.hold.Claim.Charged(), rc.shards), func(shard int) bool {
			return shard == home || shard == rc.index
		})
		fence := func(int) *pb.Request {
			return &pb.Request{Kind: &pb.Request_Fence{Fence: attempt}}
		}
		rc.mail.callEach(peers, fence, learn, done)
	})
}
