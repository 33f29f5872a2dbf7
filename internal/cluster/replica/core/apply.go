package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/raftlog"
)

const (
	// savepointTicks is the longest that an applied entry waits for a savepoint.
	savepointTicks = 100
	// backlogFactor times SavepointBytes may wait for a busy store. Then applying
	// pauses, and never the group's heartbeats.
	backlogFactor = 8
)

// application is a replica's machine, and how far it has come.
type application struct {
	store                Store   // nil until the replica has the group's state
	machine              Machine // likewise
	applied, appliedTerm uint64
	termStarts           termStarts
	members              *pb.ConfState // as of applied
	unapplied            []*pb.Message // Raft's MsgStorageApply, in order

	unsavedBytes, unsavedTicks int
}

// openStore builds the machine from the store that the origin names.
func (r *replica) openStore() {
	r.application = application{members: &pb.ConfState{}}
	if r.origin.Store == 0 {
		return
	}
	store, at, err := r.node.Stores.Open(r.origin.Store)
	switch {
	case err != nil:
		panic(Failure{err})
	case at != nil:
		r.applied, r.appliedTerm, r.members = at.GetIndex(), at.GetTerm(), at.GetConfState()
	case len(r.origin.Founders) > 0:
		r.applied, r.appliedTerm, r.members = r.origin.Index, r.origin.Term, &pb.ConfState{Voters: r.origin.Founders}
	default:
		panic(Failure{fmt.Errorf("%w: the state of group %d is missing", raftlog.ErrStateLost, r.group.id)})
	}
	r.store, r.machine = store, r.node.Machine(r.group.id, store)
	r.loadTermStarts()
}

func (r *replica) storeBackedUp() bool {
	return r.store.Busy() && r.store.UncommittedBytes() > backlogFactor*r.node.SavepointBytes
}

// applyCommitted applies the entries that Raft has handed over, which are both
// committed and in this node's durable log.
func (r *replica) applyCommitted(force bool) {
	if len(r.unapplied) == 0 || r.storeBackedUp() && !force {
		return
	}
	for _, m := range r.unapplied {
		for _, entry := range m.Entries {
			r.apply(entry)
		}
		for _, response := range m.Responses {
			r.step(response)
		}
	}
	r.unapplied, r.turnDue = nil, true
	r.log.Release(r.applied)
}

func (r *replica) apply(entry *pb.Entry) {
	r.applied, r.appliedTerm = entry.GetIndex(), entry.GetTerm()
	r.noteTerm()
	r.unsavedBytes += 1 + len(entry.Data)
	ownTerm := r.leadership != nil && entry.GetTerm() == r.term
	if entry.GetType() == pb.EntryConfChangeV2 {
		r.applyMembership(entry.Data)
	} else if len(entry.Data) > 0 {
		r.machine.Apply(entry.GetTerm(), entry.GetIndex(), entry.Data)
		if ownTerm {
			r.proposals--
		}
	}
	if ownTerm && !r.serving {
		r.serving = true
		r.machine.Lead(r.term)
	}
}

func (r *replica) applyMembership(data []byte) {
	change := new(pb.ConfChangeV2)
	if err := proto.Unmarshal(data, change); err != nil {
		panic(err) // it was encoded by a leader, and has passed its checksum
	}
	before := r.members
	r.members = r.raft.ApplyConfChange(change)
	if machine, isHeir := r.machine.(Heir); isHeir && takesNodesVote(before, r.members) {
		machine.Regroup(r.applied)
	}
	if r.leadership != nil {
		r.leadership.changeTicks = 0
	}
	// The commit index is saved now, or else a restart would bring back members
	// that may since have deleted themselves.
	r.unsavedChanges++
	r.append(raftlog.Write{Group: r.log, HardState: r.hardState()}, func() {}, func() { r.unsavedChanges-- })
}

// takesNodesVote reports whether some node has a voter before a change of members, and none after it.
func takesNodesVote(before, after *pb.ConfState) bool {
	voters := func(members *pb.ConfState) []uint64 {
		return slices.Concat(members.GetVoters(), members.GetVotersOutgoing())
	}
	return slices.ContainsFunc(voters(before), func(old uint64) bool {
		return !slices.ContainsFunc(voters(after), func(id uint64) bool { return nodeOf(id) == nodeOf(old) })
	})
}

func (r *replica) savepointIfDue(ticked bool) {
	if r.unsavedBytes == 0 {
		return
	}
	if ticked {
		r.unsavedTicks++
	}
	if (r.unsavedBytes >= r.node.SavepointBytes || r.unsavedTicks >= savepointTicks) && !r.store.Busy() {
		r.savepoint()
	}
}

func (r *replica) savepoint() {
	r.machine.Savepoint()
	r.store.Commit(r.position())
	r.unsavedBytes, r.unsavedTicks = 0, 0
}

func (r *replica) position() *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: new(r.applied), Term: new(r.appliedTerm), ConfState: r.members}
}
