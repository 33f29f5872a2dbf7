package core

import (
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// NodeID names a node.
type NodeID = transport.NodeID

// GroupID names a Raft group.
type GroupID uint32

// Placement lists each group's wanted nodes, the preferred leader first.
type Placement = map[GroupID][]NodeID

// Machine is a replicated state machine. All calls to one Machine are serial,
// and may keep the bytes that they are given but not change them.
type Machine interface {
	// Apply is given every committed proposal in order. After a restart it is
	// given those since the last durable savepoint again.
	Apply(term, index uint64, data []byte)
	// Savepoint writes what is only in memory to the store. The store's writes
	// then become durable all together, with the index of the last Apply.
	Savepoint()
	// Lead comes once every entry of earlier terms has been applied. It is no
	// lease: another replica may already lead a later term.
	Lead(term uint64)
	// Follow ends a Lead. Proposals not yet applied may or may not commit.
	Follow()
	// Receive is given a message that was sent to the group, only while leading.
	Receive(from NodeID, payload []byte)
	// Turn is called while leading, after each batch of Receive and Apply calls
	// and on every tick, except that it pauses while leadership is handed over
	// or the log is backed up. A proposal that is not empty is appended in the
	// leading term, or else Follow is called.
	Turn(now time.Time) (proposal []byte)
}

// An Abstainer is a Machine that at times could decide nothing if it led. Its replica
// then hands the group over, and does not ask for it back.
type Abstainer interface {
	Abstains() bool
}

// A Stayer is a Machine that at times knows what no other leader would. Its replica
// then keeps the group, even if another node is preferred.
type Stayer interface {
	Stays() bool
}

// An Heir is a Machine that must know when no earlier leader of its group can act any more.
type Heir interface {
	// Unrivalled is called while leading, at each tick once every voter has answered in this term.
	Unrivalled()
	// Regroup is given the index of each entry that leaves a node without its vote, in order with Apply.
	Regroup(index uint64)
}

// MachineFactory builds a group's machine from its store. It is called at the
// start and again after a snapshot, and the earlier machine is then dropped.
type MachineFactory = func(group GroupID, store kv.Store) Machine

// Status describes one replica.
type Status struct {
	Group     GroupID
	Replica   uint64 // its ID
	Leader    NodeID // 0 if this replica knows of none
	Leading   bool   // this replica leads and its machine serves
	Term      uint64
	Elections uint64 // new terms that this replica has seen since it started
	Committed uint64
	Applied   uint64
	Members   []Member // as this replica knows them; none until it has the group's state

	Unconfirmed bool // its machine has booted, and too few peers have shown that it has forgotten nothing
	Abstaining  bool // it is waiting for them, and does not vote
	BehindVault bool // it is unconfirmed, and the vault has entries that it lacks
}

// Member is a replica in a group's configuration.
type Member struct {
	Node    NodeID
	Replica uint64
	Learner bool
	// The rest is known only to the leader.
	Gone bool   // its disk was lost, and it is being replaced
	Lag  uint64 // entries of the leader's log that it has not confirmed
}
