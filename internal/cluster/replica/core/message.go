package core

import (
	"encoding/binary"

	"ration/internal/cluster/replica/raftlog"
)

// A replica's ID is its node's ID above 40 random bits. It is drawn with the
// replica, or with its disk for a founding one, and dies with its data, so no
// replica ever has less than was acknowledged under its ID.
const replicaRandomBits = 40

func newReplicaID(node NodeID, random uint64) uint64 {
	return uint64(node)<<replicaRandomBits | random>>(64-replicaRandomBits)
}

// The first diskBits of the random ones are those of the disk's ID.
const diskBits = 12

func (n *Node) drawReplicaID() uint64 {
	const ofRandom = 1<<(64-diskBits) - 1
	return newReplicaID(n.Self, n.Log.Mark().Disk&^ofRandom|n.Random()&ofRandom)
}

// isOnDisk is also true of one other disk in 4,096.
func isOnDisk(replica, disk uint64) bool {
	return (replica^newReplicaID(nodeOf(replica), disk))>>(replicaRandomBits-diskBits) == 0
}

func nodeOf(replica uint64) NodeID { return NodeID(replica >> replicaRandomBits) }

type verb uint8

// Messages between nodes' replicas. The numbers are on the wire.
const (
	// verbRaft has a Raft message as its body. number: the sender's fitness.
	// replica: whom it is for, if that is not the one that the body names.
	verbRaft verb = iota + 1
	// verbHello shows the sender's mark and ancestry, and asks for a challenge.
	verbHello
	// verbChallenge has the mark that the sender remembers of the receiver's disk,
	// that mark's ancestry, and then its sightings of the receiver's voters.
	verbChallenge
	// verbVouch has a challenge's mark, of which the sender has forgotten nothing, and
	// then the sender's ancestry.
	verbVouch
	// verbInvite asks a node for a replica of the group.
	verbInvite
	// verbOffer answers with the replica. flag: it has state. number and body: the
	// index and term of its last defended entry.
	verbOffer
	// verbGone says that the node does not have the replica.
	verbGone
	// verbAskMember asks whether the replica is a member, with the fields of verbOffer.
	verbAskMember
	// verbRemoved says that the replica is no member as of entry number. flag: the
	// group lacks the replica's last defended entry.
	verbRemoved
	// verbCanvass asks whether a first node is blank. number: the round.
	verbCanvass
	// verbBlank says that it is, with the round.
	verbBlank
	// verbAskCharter comes from a node that has none.
	verbAskCharter
	// verbCharter has a raftlog.Charter as its body.
	verbCharter
	// verbConfess says that the sender has run since it was rolled back. It lists confessions.
	// flag: the receiver has exposed it, and is to report that.
	verbConfess
	// verbCopy has a stripped append, for the receiver to fill and pass on.
	verbCopy
	// verbPassOn has an append for replica. flag: it is for the receiver too.
	verbPassOn
	// verbAskPosition comes from an unconfirmed replica.
	verbAskPosition
	// verbPosition has the sender's statement, and its voters as of entry number. replica: the boot that asked.
	verbPosition
)

// Messages between routers.
const (
	// verbRequest has a message for the group's machine as its body.
	verbRequest verb = iota + 64
	// verbAskLeader asks who leads.
	verbAskLeader
	// verbLeading says that the sender leads term number.
	verbLeading
	// verbNotLeading says that the sender does not lead. number: who may, or 0.
	verbNotLeading
)

type message struct {
	verb    verb
	flag    bool
	group   GroupID
	replica uint64
	number  uint64
	lineage uint64       // the sender's, or 0 while it has none
	mark    raftlog.Mark // the sender's; routers leave it zero
	body    []byte
}

const headerBytes = 30 + raftlog.MarkBytes

// encode leaves room for spareBytes more of the body.
func (m message) encode(spareBytes int) []byte {
	data := append(make([]byte, 0, headerBytes+len(m.body)+spareBytes), byte(m.verb), 0)
	if m.flag {
		data[1] = 1
	}
	data = binary.LittleEndian.AppendUint32(data, uint32(m.group))
	data = binary.LittleEndian.AppendUint64(data, m.replica)
	data = binary.LittleEndian.AppendUint64(data, m.number)
	data = binary.LittleEndian.AppendUint64(data, m.lineage)
	return append(m.mark.Append(data), m.body...)
}

func decodeMessage(data []byte) (m message, ok bool) {
	if len(data) < headerBytes {
		return message{}, false
	}
	return message{
		verb:    verb(data[0]),
		flag:    data[1] != 0,
		group:   GroupID(binary.LittleEndian.Uint32(data[2:])),
		replica: binary.LittleEndian.Uint64(data[6:]),
		number:  binary.LittleEndian.Uint64(data[14:]),
		lineage: binary.LittleEndian.Uint64(data[22:]),
		mark:    raftlog.DecodeMark(data[30:]),
		body:    data[headerBytes:],
	}, true
}
