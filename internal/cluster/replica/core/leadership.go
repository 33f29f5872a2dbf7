package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	activeTicks    = 10  // a follower heard within these is active
	settleTicks    = 30  // a follower must be fit for these before it is preferred
	failedHandOver = 200 // more, after a hand-over to it has failed
	// A leader that is merely not the preferred one stays for these after its election, and after a member has gone or returned.
	// Jobs that the fault held up are then over, and the lead moves once, to the best node.
	calmTicks        = 200
	inviteTicks      = 4
	changeRetryTicks = 40
	// A group that has logged hotBytes in hotTicks stays where it is, even if another node is preferred.
	hotBytes, hotTicks = 100 << 10, 20
	catchUpGraceTicks  = 200 // of silence, before the log is no longer kept for a follower
)

// leadership is what a leader knows beside Raft, for one term.
type leadership struct {
	followers        map[uint64]*follower
	offered          map[NodeID]uint64
	ticks            int
	changeTicks      int    // until a change of members counts as lost; 0 if none is under way
	lastCommit       uint64 // at the previous tick
	ticksSinceCommit int
	upsetAt          int // the tick at which a follower last went or returned
	ticksCutOff      int // for which a follower has reached the vault, and this node has not
	handingOver      bool
	// handOverTicks are left of a hand-over, however soon Raft gives it up. An entry that is logged
	// while the successor's request for votes is on its way would make it lose.
	handOverTicks int
	// proposedBytes are since the last of every hotTicks, when isHot was judged.
	proposedBytes int
	isHot         bool
	reserves      reserves
	chain         chain
}

type follower struct {
	silentTicks int
	isAway      bool
	hasFollowed bool    // it has answered a heartbeat in this term
	fitTicks    int     // for which it has been caught up and fit to lead
	fitness     fitness // by its own last word
	lacksVault  bool    // likewise
	caughtUp    bool
	probe       bool // it has answered a heartbeat since the last empty append
	gone        bool
	lag         uint64
	copying     copying
}

func newLeadership() *leadership {
	return &leadership{followers: map[uint64]*follower{}, offered: map[NodeID]uint64{}}
}

func (l *leadership) follower(id uint64) *follower {
	if l.followers[id] == nil {
		l.followers[id] = &follower{silentTicks: activeTicks}
	}
	return l.followers[id]
}

func (l *leadership) hear(m *pb.Message, fit fitness, term uint64) {
	switch m.GetType() {
	case pb.MsgHeartbeatResp:
		f := l.follower(m.GetFrom())
		f.silentTicks, f.gone, f.probe = 0, false, true
		f.hasFollowed = f.hasFollowed || m.GetTerm() == term
		f.fitness, f.lacksVault = fit&^withoutVault, fit&withoutVault != 0
	case pb.MsgAppResp:
		f := l.follower(m.GetFrom())
		f.silentTicks, f.probe = 0, f.probe || m.GetReject()
	}
}

// onlyAnnouncesCommit picks out the empty appends that Raft sends after every
// commit. With their answers they would double the messages, and no follower is
// in a hurry: the next entry or heartbeat tells it. The empty appends that answer
// a heartbeat or a rejection are how lost entries are noticed, and are sent.
func (r *replica) onlyAnnouncesCommit(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || len(m.Entries) > 0 || r.leadership == nil {
		return false
	}
	f := r.leadership.follower(m.GetTo())
	probe := f.probe
	f.probe = false
	return !probe
}

// endProbes follows Raft's answers to the messages that were heard. Any later empty append only announces a commit.
func (l *leadership) endProbes() {
	for _, f := range l.followers {
		f.probe = false
	}
}

func (r *replica) receiveAsLeader(from NodeID, m message) {
	switch m.verb {
	case verbOffer:
		if nodeOf(m.replica) == from && (!m.flag || !r.dismiss(from, m)) {
			// It may have been gone, if an operator has put back a disk that lost nothing.
			r.leadership.offered[from], r.leadership.follower(m.replica).gone = m.replica, false
		}
	case verbGone:
		r.leadership.follower(m.replica).gone = true
		r.node.challenge(from, m.mark.Disk)
	}
}

func (r *replica) tickLeadership() {
	l := r.leadership
	l.ticks++
	if l.ticks%hotTicks == 0 {
		l.isHot, l.proposedBytes = l.proposedBytes >= hotBytes, 0
	}
	r.assessFollowers()
	r.tellIfUnrivalled()
	l.chain.ticks, l.chain.barredTicks = l.chain.ticks+1, max(0, l.chain.barredTicks-1)
	r.tickReserves()
	l.handOverTicks = max(0, l.handOverTicks-1)
	if l.handingOver = r.raft.BasicStatus().LeadTransferee != 0 || l.handOverTicks > 0; l.handingOver {
		return
	}
	wanted := r.node.wanted(r.group.id)
	if r.mustHandOver() {
		r.handOver(successor(r.id, r.seats(), wanted, true))
		return
	}
	if r.handOverIfCutOff(wanted) || r.handOverIfSlow(wanted) {
		return
	}
	if l.changeTicks > 0 {
		l.changeTicks--
	}
	if !r.serving || l.changeTicks > 0 {
		return
	}
	if len(r.members.VotersOutgoing) > 0 {
		r.changeMembers(nil)
		return
	}
	if len(wanted) == 0 {
		return
	}
	seats := r.seats()
	for i := 0; i < len(seats) && r.node.Zone != nil; i++ {
		seats[i].zone = r.node.Zone(nodeOf(seats[i].id))
	}
	if changes := nextChange(r.id, seats, wanted, l.offered); changes != nil {
		if to := standIn(r.id, seats, wanted, changes); to != 0 {
			r.handOver(to)
			return
		}
		r.node.Logger.Info("changing a group's members", "group", r.group.id, "change", describe(changes))
		delete(l.offered, nodeOf(changes[0].GetNodeId()))
		r.changeMembers(changes)
		return
	}
	if l.ticks%inviteTicks == 0 {
		for _, node := range vacancies(seats, wanted) {
			r.node.send(node, message{verb: verbInvite, group: r.group.id})
		}
	}
	if !r.unwanted() {
		if l.isHot || l.ticks < l.upsetAt+calmTicks {
			return // a hand-over would make many jobs wait
		}
		if machine, mayStay := r.machine.(Stayer); mayStay && machine.Stays() {
			return
		}
		isSlow := func(s seat) bool { return r.node.Network.Slow(nodeOf(s.id)) } // as one is that has restarted, and still builds its slabs
		seats = withVault(unstrained(slices.DeleteFunc(seats, isSlow)))
	}
	r.handOver(successor(r.id, seats, wanted, false))
}

func (r *replica) tellIfUnrivalled() {
	mayLead := func(id uint64) bool { return id != r.id && !r.leadership.follower(id).hasFollowed }
	machine, isHeir := r.machine.(Heir)
	if isHeir && r.serving && !slices.ContainsFunc(r.members.Voters, mayLead) && !slices.ContainsFunc(r.members.VotersOutgoing, mayLead) {
		machine.Unrivalled()
	}
}

func (r *replica) assessFollowers() {
	l := r.leadership
	last, _ := r.log.LastIndex()
	var wantedEntry uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id {
			return
		}
		f := l.follower(id)
		f.silentTicks++
		if isAway := f.silentTicks > 2*activeTicks; isAway != f.isAway {
			f.isAway, l.upsetAt = isAway, l.ticks
		}
		f.copying.directTicks = max(0, f.copying.directTicks-1)
		f.lag = last - min(last, progress.Match)
		f.caughtUp = f.silentTicks < activeTicks && progress.State == tracker.StateReplicate && progress.Match+fitLagEntries >= l.lastCommit
		if f.fitTicks < 0 || f.caughtUp && f.fitness != unfit {
			f.fitTicks++
		} else {
			f.fitTicks = 0
		}
		needs := max(progress.Match, progress.PendingSnapshot) + 1
		if progress.State == tracker.StateProbe {
			needs = progress.Next
		}
		if f.silentTicks < catchUpGraceTicks && !f.gone && (wantedEntry == 0 || needs < wantedEntry) {
			wantedEntry = needs
		}
	})
	if l.ticksSinceCommit++; r.commit != l.lastCommit {
		l.ticksSinceCommit = 0
	}
	l.lastCommit = r.commit
	r.log.Want(wantedEntry)
}

// changeMembers goes through a joint configuration for a swap, and leaves it when
// there are no changes.
func (r *replica) changeMembers(changes []*pb.ConfChangeSingle) {
	change := &pb.ConfChangeV2{Changes: changes}
	if len(changes) > 1 {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	r.leadership.changeTicks = changeRetryTicks
	_ = r.raft.ProposeConfChange(change) // one that is dropped is planned again
}

// awaitSuccessor follows the word to a successor to stand. Its request for votes takes a round trip, as this leader's own did.
func (r *replica) awaitSuccessor() {
	if r.leadership != nil {
		r.leadership.handOverTicks = min(r.votingTicks+r.votingTicks/2, retryTicks<<maxDoublings)
	}
}

func (r *replica) handOver(to uint64) {
	if to != 0 {
		r.leadership.handingOver = true
		r.leadership.follower(to).fitTicks = -failedHandOver
		r.raft.TransferLeader(to)
	}
}

// seats lists the members, with what the leader knows of them if this is it.
func (r *replica) seats() []seat {
	ids := slices.Concat(r.members.Voters, r.members.VotersOutgoing, r.members.Learners)
	slices.Sort(ids)
	seats := make([]seat, 0, len(ids))
	for _, id := range slices.Compact(ids) {
		s := seat{id: id, learner: slices.Contains(r.members.Learners, id)}
		if r.leadership != nil && id != r.id {
			s.follower = *r.leadership.follower(id)
		}
		seats = append(seats, s)
	}
	return seats
}
