package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 16 << 20 // to one follower; under the transport's queue
	maxInflight      = 512
	// maxApplyBytes is applied in one Run, so that a long replay still lets
	// messages and ticks in. It is about 1,000 jobs, or 4,000 IDs of other shards.
	maxApplyBytes = 256 << 10
	// maxProposals may be unapplied before Turn has to wait, which makes entries
	// larger under load instead of more numerous.
	maxProposals = 8
)

// A replica drives one raft.RawNode and its machine. Writes to the log are
// asynchronous, so a leader sends entries while it syncs them. Only its group's
// run uses it.
type replica struct {
	*group
	id     uint64
	origin *raftlog.Origin
	raft   *raft.RawNode

	// As of the last Ready.
	term, vote, commit uint64
	role               raft.StateType
	leader             uint64
	elections          uint64

	writes       int // handed to the log and not yet done
	stalledTicks int // since a write was last done, while there are some
	stagedStore  uint64
	// unsavedChanges of members are applied, and a power cut would undo that. The replica may
	// then need the former members' votes, so nobody is yet told that those can go.
	unsavedChanges int

	application
	election
	doubt
	leadership *leadership // while the role is leader
	serving    bool        // between the machine's Lead and Follow
	proposals  int         // of this term, not yet applied
	turnDue    bool
	divergence *divergence // while the state is being kept

	confirmation *confirmation // while it is unconfirmed
}

func newReplica(g *group, origin *raftlog.Origin) *replica {
	r := &replica{group: g, id: origin.Replica, origin: origin}
	r.openStore()
	if err := g.log.Follow(r.applied, r.appliedTerm); err != nil {
		panic(Failure{err})
	}
	state := g.log.HardState()
	r.term, r.vote, r.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		Storage:                   storage{g.log, r},
		Applied:                   r.applied,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    raftLogger{},
	})
	if err != nil {
		panic(Failure{err})
	}
	r.loadDoubt()
	r.loadConfirmation()
	r.countdown = 1 + staggerTicks*r.rank()
	return r
}

// step ignores Raft's errors, which only say that a message came from a replica
// that is no longer a member.
func (r *replica) step(m *pb.Message) {
	if m.GetType() != pb.MsgPreVoteResp && m.GetType() != pb.MsgTimeoutNow {
		_ = r.raft.Step(m)
		return
	}
	before := r.raft.BasicStatus().GetTerm()
	_ = r.raft.Step(m)
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateCandidate && status.GetTerm() > before {
		r.noteCandidacy(m)
		r.standInLaterTerm(status.GetTerm())
	}
}

func (r *replica) receive(m *pb.Message, fit fitness) {
	if last, _ := r.log.LastIndex(); m.GetType() == pb.MsgHeartbeat && m.GetCommit() > last {
		panic(Failure{fmt.Errorf("%w: the leader of group %d knows that this node once had entry %d", raftlog.ErrUntrusted, r.group.id, m.GetCommit())})
	}
	if r.abstainsFrom(m) {
		return
	}
	r.noteForElection(m)
	if r.leadership != nil {
		r.leadership.hear(m, fit, r.term)
	}
	r.checkHistory(m)
	r.checkSnapshot(m)
	if !r.ignores(m) && !r.answerUnproven(m) && !r.withholds(m) {
		r.step(m)
	}
}

func (r *replica) advance(now time.Time, ticked bool) {
	r.handleReady()
	if r.leadership != nil {
		r.leadership.endProbes()
	}
	if ticked {
		r.tick()
		r.handleReady()
	}
	wasServing := r.serving
	r.applyCommitted(false)
	r.handleReady()
	r.turnDue = r.turnDue || ticked
	r.turn(now, ticked)
	if r.leadership != nil {
		r.releaseIfLate(now)
	}
	r.savepointIfDue(ticked)
	if r.divergence != nil {
		r.keepState()
	}
	if ticked && (!r.serving || r.unsavedChanges == 0) || r.serving != wasServing {
		r.publish()
	}
	if len(r.unapplied) > 0 && !r.storeBackedUp() {
		r.node.Runner.Wake(r.group.id)
	}
}

func (r *replica) tick() {
	if r.writes > 0 {
		r.stalledTicks++
	}
	r.tickDoubt()
	r.tickConfirmation()
	if r.leadership == nil {
		r.tickElection()
		return
	}
	r.tickRaft()
	r.handleReady()
	if r.leadership != nil {
		r.tickLeadership()
	}
	// What a leader has answered must show as committed on its disk, or it could not
	// prove that a later history has lost it. Under load, the next entry says so.
	if r.writes == 0 && r.commit > r.log.HardState().GetCommit() {
		r.append(raftlog.Write{Group: r.log, HardState: r.hardState()}, func() {}, func() {})
	}
}

// turn feeds the leading machine and proposes what it returns.
func (r *replica) turn(now time.Time, ticked bool) {
	if !r.serving {
		return
	}
	for _, request := range r.takeRequests() {
		r.machine.Receive(request.from, request.payload)
		r.turnDue = true
	}
	if !r.turnDue || r.leadership.handingOver || r.proposals >= maxProposals && (!ticked || r.storeBackedUp()) {
		return
	}
	r.turnDue = false
	proposal := r.machine.Turn(now)
	if len(proposal) == 0 {
		return
	}
	if err := r.raft.Propose(proposal); err != nil {
		panic(fmt.Sprintf("the leader of group %d could not propose: %v", r.group.id, err))
	}
	r.proposals++
	r.leadership.chain.bytes += len(proposal)
	r.leadership.proposedBytes += len(proposal)
	r.leadership.reserves.entryBytes = len(proposal)
	r.handleReady()
}

func (r *replica) handleReady() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		r.observe(ready)
		for _, m := range ready.Messages {
			switch {
			case m.GetType() == pb.MsgStorageAppend:
				r.write(m, ready.MustSync)
			case m.GetType() == pb.MsgStorageApply:
				r.unapplied = append(r.unapplied, m)
			case m.GetType() == pb.MsgSnap:
				r.sendSnapshot(m)
			case m.GetType() == pb.MsgVote && m.GetTerm() < r.term: // see standInLaterTerm
			case m.GetType() == pb.MsgHeartbeatResp:
				r.sendRaft(m, r.statedFitness())
			case !r.onlyAnnouncesCommit(m) && !r.holdBack(m) && !r.joinChain(m):
				if r.sendRaft(m, unfit); m.GetType() == pb.MsgTimeoutNow {
					r.awaitSuccessor()
				}
			}
		}
		r.sendChained()
	}
}

// sendRaft is safe on any goroutine.
func (r *replica) sendRaft(m *pb.Message, fit fitness) {
	r.node.Network.Send(nodeOf(m.GetTo()), transport.Raft, r.node.encodeRaft(r.group.id, fit, m))
}

// observe follows changes of term, role and leader.
func (r *replica) observe(ready raft.Ready) {
	term, leader := r.term, r.leader
	if state := ready.HardState; state != nil {
		r.term, r.vote, r.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if state := ready.SoftState; state != nil {
		r.role, r.leader = state.RaftState, state.Lead
	}
	if r.term != term {
		r.elections++
	}
	if r.term == term && r.leader == leader {
		return
	}
	if r.leadership != nil {
		r.stopLeading()
	}
	if r.role == raft.StateLeader {
		r.node.Logger.Info("won an election", "group", r.group.id, "term", r.term)
		r.leadership, r.campaigns = newLeadership(), 0
		r.node.Router.lead(r.group.id, r.term, r.request)
	} else {
		r.node.Router.follow(r.group.id, nodeOf(r.leader), r.term)
	}
}

func (r *replica) stopLeading() {
	if r.serving {
		r.machine.Follow()
	}
	r.leadership, r.serving, r.proposals = nil, false, 0
	r.log.Want(0)
	r.hearLeader(r.id)
}

// write stores what Raft asks, and only then delivers the responses, among which
// are all votes and acknowledgements.
func (r *replica) write(m *pb.Message, mustSync bool) {
	write := raftlog.Write{Group: r.log, Entries: m.Entries}
	var replacedStore uint64
	if m.Snapshot != nil {
		replacedStore = r.origin.Store
		write.Origin = r.installSnapshot(m.Snapshot.GetMetadata())
	}
	// A commit index alone is not worth a write, since it can be learned again.
	if mustSync || write.Origin != nil {
		write.HardState = r.hardState()
	}
	for _, response := range m.Responses {
		r.showClock(response)
	}
	sendResponses := func() {
		for _, response := range m.Responses {
			if response.GetTo() != r.id {
				r.sendRaft(response, unfit)
			}
		}
	}
	stepResponses := func() {
		for _, response := range m.Responses {
			if response.GetTo() == r.id {
				r.step(response)
			}
		}
	}
	if write.HardState == nil && (r.writes == 0 || len(m.Responses) == 0) {
		sendResponses()
		stepResponses()
		return
	}
	r.append(write, sendResponses, func() {
		stepResponses()
		if replacedStore != 0 {
			r.node.Stores.Drop(replacedStore)
		}
	})
}

// append calls durable on the log's goroutine, which saves a hand-over on the way
// to the leader, and then calls then on the group's.
func (r *replica) append(write raftlog.Write, durable, then func()) {
	r.writes++
	write.Done = func() {
		durable()
		r.post(event{action: func() {
			if r.replica == r {
				r.writes, r.stalledTicks = r.writes-1, 0
				then()
			}
		}})
	}
	r.node.Log.Append(write)
}

func (r *replica) hardState() *pb.HardState {
	return &pb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)}
}

func (r *replica) stop(orderly bool) {
	if r.leadership != nil {
		r.stopLeading()
		r.node.Router.follow(r.group.id, 0, r.term)
	}
	if orderly && r.unsavedBytes > 0 && !r.store.Busy() {
		r.savepoint()
	}
}

func (r *replica) publish() {
	status := &Status{Group: r.group.id, Replica: r.id, Leader: nodeOf(r.leader), Leading: r.serving, Term: r.term, Committed: r.commit, Applied: r.applied}
	status.Elections, status.Unconfirmed, status.Abstaining = r.elections, r.confirmation != nil, r.confirmation.waitsForPeers()
	status.BehindVault = r.isBehindVault()
	for _, s := range r.seats() {
		status.Members = append(status.Members, Member{Node: nodeOf(s.id), Replica: s.id, Learner: s.learner, Gone: s.gone, Lag: s.lag})
	}
	r.status.Store(status)
}
