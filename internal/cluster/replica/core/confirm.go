package core

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// After a boot, nothing on a machine shows that it was not restored from a snapshot. Its replicas
// are then unconfirmed: each may have forgotten entries and votes. Those had a majority, so such a
// replica asks the other voters how far they have got. It backs a log or a term, its own too, only
// if so many of them are no further that the rest could not have made a majority with it. Once its
// own log and term pass that test, it is confirmed. Any minority may have been restored together.
//
// The vault is as good a witness as those voters: outside an outage, it has every entry that a
// client was told of. So the replica also backs any log that reaches the vault's head.
//
// Time shows nothing, so only an operator's word ends the test (journal/rollback-or-reboot.md).
// That is given for one boot by Node.Vouch, or for every boot by Config.ConfirmWait.

// A reach is how far a replica has got: its term, and the end of its log.
type reach struct{ Term, LastTerm, LastIndex uint64 }

func (a reach) within(b reach) bool {
	return a.Term <= b.Term && (a.LastTerm < b.LastTerm || a.LastTerm == b.LastTerm && a.LastIndex <= b.LastIndex)
}

// A statement is a node's answer.
type statement struct {
	Reach       reach
	Replica     uint64 // 0 if it has none
	Unconfirmed bool
}

// confirmation is an unconfirmed replica's.
type confirmation struct {
	// reached has each node's first answer for a replica, which is past all that this one can have forgotten.
	reached map[NodeID]statement
	// The newest members that a peer has shown, and as of which entry.
	members *pb.ConfState
	applied uint64

	ticks    int
	lastTick time.Time
	waited   time.Duration // since the group could have served
	led      bool          // a leader has been heard
	gaveUp   bool          // it votes on an operator's word
	saving   bool          // it is confirmed, and the disk does not say so yet
}

func (r *replica) loadConfirmation() {
	reboot, id := r.node.Log.Standing().GetReboot(), uint32(r.group.id)
	if r.origin.Created < reboot.GetSequence() && !slices.Contains(reboot.Confirmed, id) {
		r.confirmation = &confirmation{reached: map[NodeID]statement{}, gaveUp: slices.Contains(reboot.GaveUp, id)}
	}
}

func (r *replica) reach() reach {
	index, _ := r.log.LastIndex()
	term, _ := r.log.Term(index)
	return reach{r.term, term, index}
}

func (r *replica) askReach(node NodeID) {
	r.node.send(node, message{verb: verbAskReach, group: r.group.id})
}

// tellReach answers for a node without a replica too, so that it is asked less often.
func (g *group) tellReach(to NodeID, question message) {
	if g.recreating {
		return
	}
	var own statement
	answer, members := message{verb: verbReach, group: g.id, replica: question.mark.Boot}, new(pb.ConfState)
	if r := g.replica; r != nil {
		own.Reach, own.Replica, own.Unconfirmed = r.reach(), r.id, r.confirmation != nil && !r.confirmation.saving
		answer.number, members = r.applied, r.members
	}
	answer.body, _ = binary.Append(nil, binary.LittleEndian, own) // its size is fixed
	answer.body = appendIDs(appendIDs(answer.body, members.Voters), members.VotersOutgoing)
	g.node.send(to, answer)
}

func (r *replica) hearReach(from NodeID, m message) {
	var reached statement
	size, err := binary.Decode(m.body, binary.LittleEndian, &reached)
	c := r.confirmation
	if c == nil || err != nil || m.replica != r.node.Log.Mark().Boot {
		return
	}
	if first, heard := c.reached[from]; !heard || first.Replica != reached.Replica {
		c.reached[from] = reached
	}
	if m.number > c.applied {
		voters, rest := decodeIDs(m.body[size:])
		outgoing, _ := decodeIDs(rest)
		c.members, c.applied = &pb.ConfState{Voters: voters, VotersOutgoing: outgoing}, m.number
	}
}

// electorates are the newest known voters, and those whom they are replacing.
func (r *replica) electorates() (voters, outgoing []uint64) {
	if c := r.confirmation; c.applied > r.applied {
		return c.members.Voters, c.members.VotersOutgoing
	}
	return r.members.Voters, r.members.VotersOutgoing
}

// peersWithin counts the other voters that have answered, and had got no further than limit.
// The unsure ones may have forgotten something too. A node without the voter may have it on a disk that is late.
func (r *replica) peersWithin(voters []uint64, limit reach) (sure, unsure int) {
	for _, voter := range voters {
		switch said := r.confirmation.reached[nodeOf(voter)]; {
		case said.Replica != voter || !said.Reach.within(limit):
		case said.Unconfirmed:
			unsure++
		default:
			sure++
		}
	}
	return sure, unsure
}

// vouchedFor reports whether every majority that this replica may have been in has another member within limit.
func (r *replica) vouchedFor(limit reach) bool {
	suffice := func(voters []uint64) bool {
		alone := len(voters) == 1 && nodeOf(voters[0]) == r.node.Self
		sure, unsure := r.peersWithin(voters, limit)
		accomplices := max(0, (len(voters)-1)/2-1) // the rest of a minority with this one
		return alone || 2*(sure+max(0, unsure-accomplices)) >= len(voters)
	}
	voters, outgoing := r.electorates()
	return len(voters) > 0 && suffice(voters) && suffice(outgoing)
}

// mayBack reports whether the peers or the vault show that a log which goes as far as limit has all that matters.
func (r *replica) mayBack(limit reach) bool { return r.vouchedFor(limit) || r.vaultIsWithin(limit) }

// waitsForPeers is false once the vault has answered.
func (r *replica) waitsForPeers() bool {
	return r.abstaining() && !r.vaultIsWithin(reach{math.MaxUint64, math.MaxUint64, math.MaxUint64})
}

// isBehindVault reports whether the replica cannot lead, because the vault has entries that it lacks.
func (r *replica) isBehindVault() bool { return !r.waitsForPeers() && !r.mayStand() }

func (r *replica) vaultIsWithin(limit reach) bool {
	if r.node.VaultHead == nil {
		return false
	}
	index, term, known := r.node.VaultHead(r.group.id)
	return known && reach{term, term, index}.within(limit)
}

func (r *replica) abstaining() bool {
	return r.confirmation != nil && !r.confirmation.gaveUp && !r.confirmation.saving
}

func (r *replica) mayStand() bool {
	own := r.reach()
	own.Term = math.MaxUint64 // it would stand in a new one
	return !r.abstaining() || r.mayBack(own)
}

// abstainsFrom picks out the candidates and leaders that the replica may not back.
func (r *replica) abstainsFrom(m *pb.Message) bool {
	if !r.abstaining() {
		return false
	}
	switch m.GetType() {
	case pb.MsgPreVote:
		return !r.mayBack(reach{math.MaxUint64, m.GetLogTerm(), m.GetIndex()})
	case pb.MsgVote:
		return !r.mayBack(reach{m.GetTerm(), m.GetLogTerm(), m.GetIndex()})
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgTimeoutNow:
		r.confirmation.led = true
		if _, heard := r.confirmation.reached[nodeOf(m.GetFrom())]; !heard {
			r.askReach(nodeOf(m.GetFrom())) // it knows the members
		}
		return !r.mayBack(reach{m.GetTerm(), m.GetTerm(), math.MaxUint64})
	default:
		return false
	}
}

func (r *replica) tickConfirmation() {
	c := r.confirmation
	if c == nil || c.saving {
		return
	}
	if r.vouchedFor(r.reach()) {
		c.saving = true
		r.amendReboot(func(reboot *raftlog.Reboot) { reboot.Confirmed = append(reboot.Confirmed, uint32(r.group.id)) },
			func() { r.confirmation = nil })
		return
	}
	voters, outgoing := r.electorates()
	peers := slices.Clone(r.node.wanted(r.group.id))
	for _, voter := range slices.Concat(voters, outgoing) {
		peers = append(peers, nodeOf(voter))
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if _, heard := c.reached[peer]; peer != r.node.Self && (c.ticks%helloTicks == 0 || !heard && r.node.Network.Up(peer)) {
			r.askReach(peer)
		}
	}
	sure, unsure := r.peersWithin(voters, reach{math.MaxUint64, math.MaxUint64, math.MaxUint64})
	// Once the vault has answered, giving up could only elect a leader that it would fence.
	if c.ticks > 0 && r.waitsForPeers() && (c.led || len(voters) > 0 && 2*(sure+unsure+1) > len(voters)) {
		c.waited += min(max(0, r.now.Sub(c.lastTick)), time.Second) // a pause is no time to be reached in
	}
	c.ticks, c.lastTick = c.ticks+1, r.now
	if r.waitsForPeers() && (r.node.vouched.Load() || r.node.ConfirmWait > 0 && c.waited >= r.node.ConfirmWait) {
		r.node.Logger.Warn("voting unconfirmed, on an operator's word that this machine was not rolled back", "group", r.group.id)
		c.gaveUp = true
		r.amendReboot(func(reboot *raftlog.Reboot) { reboot.GaveUp = append(reboot.GaveUp, uint32(r.group.id)) }, func() {})
	}
}

// Vouch takes an operator's word that the disk has not gone back, so that the replicas stop waiting for their peers.
func (n *Node) Vouch() { n.vouched.Store(true) }

func (r *replica) amendReboot(amend func(*raftlog.Reboot), then func()) {
	r.append(raftlog.Write{Amend: func(standing *raftlog.Standing) { amend(standing.Reboot) }}, func() {}, then)
}
