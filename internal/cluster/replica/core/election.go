package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Followers do not use Raft's timer, which waits for a random one to two
// timeouts even when the leader's connection has been reset. They stand one after
// another in the order of preference, so votes rarely split. Timing affects only
// how soon there is a leader, never safety.
const (
	heartbeatTicks = 4
	leaseTicks     = 16 // without the leader, before a follower will vote for another
	electionTicks  = 20 // without the leader, before the first follower stands
	staggerTicks   = 2  // between one follower and the next
	retryTicks     = 4  // at least, doubled by each of the first elections that fail
	maxDoublings   = 5
	askMemberTicks = 100 // without the leader, before an unwanted replica asks why
	holdBackTicks  = 20  // from its start, for which an unwanted replica asks and does not stand
	stallTicks     = 40  // without a finished write, before a leader hands over
	fitLagEntries  = 256 // at most unapplied, in a replica that is fit to lead
)

type election struct {
	lastLeader  uint64
	silentTicks int    // since the leader was heard
	countdown   int    // to the next campaign
	campaigns   int    // that reached a vote since a leader was heard
	votingTicks int    // since it last became a candidate
	votersClock uint64 // the latest that was shown since the last campaign began
}

// noteForElection sees each message before Raft does.
func (r *replica) noteForElection(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= r.term {
			r.hearLeader(m.GetFrom())
		}
	case pb.MsgVote:
		if m.GetTerm() > r.term {
			r.countdown = max(r.countdown, r.retryDelay())
		}
	case pb.MsgPreVoteResp:
		r.votersClock = max(r.votersClock, m.GetRejectHint())
	case pb.MsgPreVote:
		// A leader that asks for votes has restarted or stepped down.
		if r.leader != 0 && r.leader != r.id && (m.GetFrom() == r.leader && m.GetTerm() > r.term || !r.node.Network.Up(nodeOf(r.leader))) {
			r.forgetLeader()
		}
	}
}

func (r *replica) hearLeader(leader uint64) {
	r.election = election{lastLeader: leader, countdown: electionTicks}
}

// forgetLeader frees the replica to vote. Raft's error is for lease-based reads.
func (r *replica) forgetLeader() { _ = r.raft.ForgetLeader() }

func (r *replica) nodeDown(node NodeID) {
	if r.leadership != nil || nodeOf(r.lastLeader) != node || r.silentTicks >= electionTicks {
		return
	}
	r.forgetLeader()
	r.silentTicks = electionTicks
	if r.countdown = 1 + r.rank(); r.countdown == 1 {
		r.campaign()
	}
}

func (r *replica) tickElection() {
	r.silentTicks++
	r.votingTicks++
	if r.silentTicks == leaseTicks {
		r.forgetLeader()
		if r.lastLeader != 0 {
			r.countdown += staggerTicks * r.rank()
		}
	}
	// Machines that come back from before their group moved must hear of the move
	// before they elect one of their own.
	holdingBack := r.store != nil && r.lastLeader == 0 && r.silentTicks < holdBackTicks && r.unwanted()
	if r.silentTicks%askMemberTicks == 0 && r.unwanted() || holdingBack && r.silentTicks%retryTicks == 1 {
		for _, node := range r.node.wanted(r.group.id) {
			r.node.send(node, r.introduction(verbAskMember))
		}
	}
	// A slow disk must not make a candidate give up on votes that are on their way.
	if r.writes > 0 && r.leader == 0 || holdingBack {
		return
	}
	if r.countdown--; r.countdown <= 0 {
		r.campaign()
	}
}

func (r *replica) campaign() {
	if !r.mayStand() {
		r.countdown = 1 + staggerTicks*r.rank()
		return
	}
	if r.role == raft.StateCandidate {
		r.campaigns++
	}
	r.countdown, r.votersClock = r.retryDelay(), 0
	if !r.node.retiring.Load() && r.divergence == nil {
		_ = r.raft.Campaign() // it never fails, and does nothing on a learner
	}
}

func (r *replica) retryDelay() int {
	least := retryTicks << min(r.campaigns, maxDoublings)
	return least + int(r.node.Random()%uint64(least))
}

// noteCandidacy follows a message that has made the replica a candidate. A hand-over has only one
// try, so it waits as long as the slowest link may need. If it fails, the other voters stand.
func (r *replica) noteCandidacy(cause *pb.Message) {
	r.votingTicks = 0
	if cause.GetType() == pb.MsgTimeoutNow {
		r.countdown = retryTicks << maxDoublings
	}
}

// tickRaft advances a leader's clock. Raft deposes a leader that has heard from no majority in
// electionTicks, but the first answers take a round trip, as the votes did. So a new leader's
// clock stands still for as long as the votes took, and meanwhile it only sends heartbeats.
func (r *replica) tickRaft() {
	if ticks := r.leadership.ticks; ticks >= r.votingTicks {
		r.raft.Tick()
	} else if ticks%heartbeatTicks == 0 {
		r.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // Raft takes it only from a local sender
	}
}

// rank counts the voters that should stand before this replica.
func (r *replica) rank() int {
	if r.node.slowness.speed().strained {
		return len(r.members.Voters)
	}
	rank := 0
	for _, id := range r.members.Voters {
		if id != r.lastLeader && r.preference(id) < r.preference(r.id) {
			rank++
		}
	}
	return rank
}

// preference is lower for a voter that should lead sooner.
func (r *replica) preference(voter uint64) int {
	order := r.node.wanted(r.group.id)
	if i := slices.Index(order, nodeOf(voter)); i >= 0 {
		return i
	}
	return len(order) + slices.Index(r.members.Voters, voter)
}

// fitness is what a follower says of itself in answer to a heartbeat.
type fitness uint64

const (
	unfit    fitness = iota
	strained         // it could lead, but its node is slow or has lately been
	well             // and each number above it stands for a millisecond of its node's delay
)

// delay is zero unless the follower is well.
func (f fitness) delay() time.Duration { return time.Duration(max(f, well)-well) * time.Millisecond }

func (r *replica) fitness() fitness {
	own := r.node.slowness.speed()
	switch {
	case !r.fitToLead():
		return unfit
	case own.strained:
		return strained
	}
	return well + fitness(own.worst.Milliseconds())
}

// fitToLead reports whether this replica could win an election and serve at once.
func (r *replica) fitToLead() bool {
	reachable := 0
	for _, id := range r.members.Voters {
		if id == r.id || r.node.Network.Up(nodeOf(id)) {
			reachable++
		}
	}
	return 2*reachable > len(r.members.Voters) && slices.Contains(r.members.Voters, r.id) &&
		r.commit-r.applied <= fitLagEntries && !r.mustHandOver() && r.divergence == nil
}

func (r *replica) mustHandOver() bool {
	machine, mayAbstain := r.machine.(Abstainer)
	return r.node.retiring.Load() || r.stalledTicks > stallTicks || mayAbstain && machine.Abstains()
}

func (r *replica) unwanted() bool {
	wanted := r.node.wanted(r.group.id)
	return len(wanted) > 0 && !slices.Contains(wanted, r.node.Self)
}
