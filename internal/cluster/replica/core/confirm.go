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
// And a majority that has booted may have been restored together, which only the vault can show.
// So until it has answered, they don't vouch for each other (journal/booting-in-an-outage.md).
//
// Time shows nothing, so only an operator's word ends the test (journal/rollback-or-reboot.md).
// That is given for one boot by Node.Vouch, or for every boot by Config.ConfirmWait.

// A logPosition is how far a replica has got: its term, and the end of its log.
type logPosition struct{ Term, LastTerm, LastIndex uint64 }

func (a logPosition) within(b logPosition) bool {
	return a.Term <= b.Term && (a.LastTerm < b.LastTerm || a.LastTerm == b.LastTerm && a.LastIndex <= b.LastIndex)
}

// A statement is a node's answer.
type statement struct {
	Position    logPosition
	Replica     uint64 // 0 if it has none
	Unconfirmed bool
}

// A confirmation decides which logs an unconfirmed replica may back. It changes nothing of the replica,
// and sends nothing. A confirmed replica has a nil one, which does not abstain.
type confirmation struct {
	self        NodeID
	group       GroupID
	own         *application                                   // the replica's, for its members
	vaultHead   func(GroupID) (index, term uint64, known bool) // Config.VaultHead
	awaitsVault func(GroupID) bool                             // Config.AwaitsVault

	// heard has each node's first answer for a replica, which is past all that this one can have forgotten.
	heard map[NodeID]statement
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
		r.confirmation = &confirmation{
			self: r.node.Self, group: r.group.id, own: &r.application, vaultHead: r.node.VaultHead, awaitsVault: r.node.AwaitsVault,
			heard: map[NodeID]statement{}, gaveUp: slices.Contains(reboot.GaveUp, id),
		}
	}
}

func (r *replica) logPosition() logPosition {
	index, _ := r.log.LastIndex()
	term, _ := r.log.Term(index)
	return logPosition{r.term, term, index}
}

func (r *replica) askPosition(node NodeID) {
	r.node.send(node, message{verb: verbAskPosition, group: r.group.id})
}

// tellPosition answers for a node without a replica too, so that it is asked less often.
func (g *group) tellPosition(to NodeID, question message) {
	if g.recreating {
		return
	}
	var own statement
	answer, members := message{verb: verbPosition, group: g.id, replica: question.mark.Boot}, new(pb.ConfState)
	if r := g.replica; r != nil {
		own.Position, own.Replica, own.Unconfirmed = r.logPosition(), r.id, r.confirmation != nil && !r.confirmation.saving
		answer.number, members = r.applied, r.members
	}
	answer.body, _ = binary.Append(nil, binary.LittleEndian, own) // its size is fixed
	answer.body = appendIDs(appendIDs(answer.body, members.Voters), members.VotersOutgoing)
	g.node.send(to, answer)
}

// hear takes a peer's answer, if that is to a question of this boot.
func (c *confirmation) hear(from NodeID, m message, boot uint64) {
	var said statement
	size, err := binary.Decode(m.body, binary.LittleEndian, &said)
	if c == nil || err != nil || m.replica != boot {
		return
	}
	if first, known := c.heard[from]; !known || first.Replica != said.Replica {
		c.heard[from] = said
	}
	if m.number > c.applied {
		voters, rest := decodeIDs(m.body[size:])
		outgoing, _ := decodeIDs(rest)
		c.members, c.applied = &pb.ConfState{Voters: voters, VotersOutgoing: outgoing}, m.number
	}
}

// electorates are the newest known voters, and those whom they are replacing.
func (c *confirmation) electorates() (voters, outgoing []uint64) {
	if c.applied > c.own.applied {
		return c.members.Voters, c.members.VotersOutgoing
	}
	return c.own.members.Voters, c.own.members.VotersOutgoing
}

// peersWithin counts the other voters that have answered, and had got no further than limit.
// The unsure ones may have forgotten something too. A node without the voter may have it on a disk that is late.
func (c *confirmation) peersWithin(voters []uint64, limit logPosition) (sure, unsure int) {
	for _, voter := range voters {
		switch said := c.heard[nodeOf(voter)]; {
		case said.Replica != voter || !said.Position.within(limit):
		case said.Unconfirmed:
			unsure++
		default:
			sure++
		}
	}
	return sure, unsure
}

// vouchedFor reports whether every majority that this replica may have been in has another member within limit.
func (c *confirmation) vouchedFor(limit logPosition) bool {
	suffice := func(voters []uint64) bool {
		alone := len(voters) == 1 && nodeOf(voters[0]) == c.self
		sure, unsure := c.peersWithin(voters, limit)
		if c.awaitsVault != nil && c.awaitsVault(c.group) {
			alone, unsure = false, 0
		}
		accomplices := max(0, (len(voters)-1)/2-1) // the rest of a minority with this one
		return alone || 2*(sure+max(0, unsure-accomplices)) >= len(voters)
	}
	voters, outgoing := c.electorates()
	return len(voters) > 0 && suffice(voters) && suffice(outgoing)
}

// mayBack reports whether the peers or the vault show that a log which goes as far as limit has all that matters.
func (c *confirmation) mayBack(limit logPosition) bool {
	return c.vouchedFor(limit) || c.vaultIsWithin(limit)
}

// waitsForPeers is false once the vault has answered.
func (c *confirmation) waitsForPeers() bool {
	return c.abstaining() && !c.vaultIsWithin(furthest)
}

// furthest is past every replica.
var furthest = logPosition{math.MaxUint64, math.MaxUint64, math.MaxUint64}

// isBehindVault reports whether the replica cannot lead, because the vault has entries that it lacks.
func (r *replica) isBehindVault() bool { return !r.confirmation.waitsForPeers() && !r.mayStand() }

func (c *confirmation) vaultIsWithin(limit logPosition) bool {
	if c.vaultHead == nil {
		return false
	}
	index, term, known := c.vaultHead(c.group)
	return known && logPosition{term, term, index}.within(limit)
}

func (c *confirmation) abstaining() bool {
	return c != nil && !c.gaveUp && !c.saving
}

func (r *replica) mayStand() bool {
	own := r.logPosition()
	own.Term = math.MaxUint64 // it would stand in a new one
	return !r.confirmation.abstaining() || r.confirmation.mayBack(own)
}

// abstainsFrom picks out the candidates and leaders that the replica may not back.
func (r *replica) abstainsFrom(m *pb.Message) bool {
	if !r.confirmation.abstaining() {
		return false
	}
	switch m.GetType() {
	case pb.MsgPreVote:
		return !r.confirmation.mayBack(logPosition{math.MaxUint64, m.GetLogTerm(), m.GetIndex()})
	case pb.MsgVote:
		return !r.confirmation.mayBack(logPosition{m.GetTerm(), m.GetLogTerm(), m.GetIndex()})
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgTimeoutNow:
		r.confirmation.led = true
		if _, heard := r.confirmation.heard[nodeOf(m.GetFrom())]; !heard {
			r.askPosition(nodeOf(m.GetFrom())) // it knows the members
		}
		return !r.confirmation.mayBack(logPosition{m.GetTerm(), m.GetTerm(), math.MaxUint64})
	default:
		return false
	}
}

func (r *replica) tickConfirmation() {
	c := r.confirmation
	if c == nil || c.saving {
		return
	}
	if c.vouchedFor(r.logPosition()) {
		c.saving = true
		r.amendReboot(func(reboot *raftlog.Reboot) { reboot.Confirmed = append(reboot.Confirmed, uint32(r.group.id)) },
			func() { r.confirmation = nil })
		return
	}
	voters, outgoing := c.electorates()
	peers := slices.Clone(r.node.wanted(r.group.id))
	for _, voter := range slices.Concat(voters, outgoing) {
		peers = append(peers, nodeOf(voter))
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if _, heard := c.heard[peer]; peer != r.node.Self && (c.ticks%helloTicks == 0 || !heard && r.node.Network.Up(peer)) {
			r.askPosition(peer)
		}
	}
	sure, unsure := c.peersWithin(voters, furthest)
	// Once the vault has answered, giving up could only elect a leader that it would fence.
	if c.ticks > 0 && c.waitsForPeers() && (c.led || len(voters) > 0 && 2*(sure+unsure+1) > len(voters)) {
		c.waited += min(max(0, r.now.Sub(c.lastTick)), time.Second) // a pause is no time to be reached in
	}
	c.ticks, c.lastTick = c.ticks+1, r.now
	if c.waitsForPeers() && (r.node.vouched.Load() || r.node.ConfirmWait > 0 && c.waited >= r.node.ConfirmWait) {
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
