package core

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/shipping"
)

// Each epoch of a group is a Raft group of its own, with its own GroupID. So replicas from before a restore
// never exchange a message with those from after it, however many of them come back.
//
// One node founds the new Raft group, as its only voter, and then invites the other wanted nodes as any
// leader does. Once a node's placement names a later epoch, its replica of the earlier one takes no
// messages and no ticks. It may be the last copy of the group's state, so it stays until the later epoch has a leader.

// A GroupID has the group's number in its low baseBits, and the top of its epoch in the rest.
// The first epoch is 0, so there the ID is the number.
const baseBits = 10

// Base returns the group's ID in its first epoch.
func (id GroupID) Base() GroupID { return id % (1 << baseBits) }

// In returns the group's ID in an epoch. A later epoch has a greater one.
func (id GroupID) In(epoch shipping.Epoch) GroupID {
	return GroupID(epoch>>(32+baseBits))<<baseBits | id.Base()
}

// ErrReplaced stops the replicas for good. The cluster's new machines have the same node IDs as the old ones.
var ErrReplaced = errors.New("the whole cluster was restored from its vault without this node's data: " +
	"keep this machine off, or empty its data_dir if no other machine has taken its place")

// A cluster that has lost every disk needs a new lineage. Of two lineages that meet, the lower goes on.
// So where a founding's lineage has the time, a restore's has a small number, which falls with each restore.
func restoredLineage(epoch shipping.Epoch) uint64 {
	return uint64(shipping.MaxRestores+1-epoch.Restores())<<lineageRandomBits | uint64(epoch)%(1<<lineageRandomBits)
}

// rankOf orders lineages. A founding from before charters is older than any other, but its restores still come first.
func rankOf(lineage uint64) uint64 {
	if lineage == raftlog.UncharteredLineage {
		return (shipping.MaxRestores + 1) << lineageRandomBits
	}
	return lineage
}

// reasonToYield says why a node stops when it meets a lower lineage.
func reasonToYield(lineage uint64) error {
	if rankOf(lineage)>>lineageRandomBits <= shipping.MaxRestores {
		return ErrReplaced
	}
	return ErrSecondFounding
}

// Recharter gives a node that knows of no founding the lineage of a restore. Its peers learn
// that as they do any charter. It names no disks, so it founds no group.
func (n *Node) Recharter(epoch shipping.Epoch) {
	n.founding.mutex.Lock()
	defer n.founding.mutex.Unlock()
	if n.Log.Lineage() == 0 {
		n.adopt(&raftlog.Charter{Lineage: restoredLineage(epoch)})
	}
}

// FirstSavepoint returns the savepoint for a store that Found is to be given.
func (n *Node) FirstSavepoint(index, term uint64) *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &pb.ConfState{Voters: []uint64{n.drawReplicaID()}}}
}

// Found starts the Raft group of a new epoch, on a store that is durable at a FirstSavepoint, and then
// calls done. The node must have a lineage. In the whole cluster, it may be called only once for an ID.
func (n *Node) Found(group GroupID, store uint64, at *pb.SnapshotMetadata, done func()) {
	g := n.group(group)
	g.post(event{action: func() {
		g.recreate(&raftlog.Origin{
			Replica: at.GetConfState().Voters[0], Created: n.Log.Mark().Sequence, Store: store, Index: at.GetIndex(), Term: at.GetTerm(),
		}, nil, done)
	}})
}

func (g *group) hasEnded() bool { return g.id.hasEnded(*g.node.placement.Load()) }

// hasEnded reports whether a placement names a later epoch of the group.
func (id GroupID) hasEnded(placement Placement) bool { return id.latestIn(placement) != id }

// latestIn returns the group's ID in the epoch that a placement names, if that is a later one.
func (id GroupID) latestIn(placement Placement) GroupID {
	if placement[id] != nil {
		return id
	}
	for placed := range placement {
		if placed.Base() == id.Base() && placed > id {
			return placed
		}
	}
	return id
}

// deleteIfSucceeded reports whether the replica is of an ended epoch and is kept, which one that leads never is.
func (g *group) deleteIfSucceeded() (isKept bool) {
	latest := g.id.latestIn(*g.node.placement.Load())
	if g.replica == nil || latest == g.id {
		return false
	}
	if g.replica.leadership == nil && g.node.Router.Leader(latest) == 0 {
		return true
	}
	g.node.Logger.Warn("deleting a replica from before its group was restored", "group", g.id.Base())
	store := g.replica.origin.Store
	g.recreate(&raftlog.Origin{}, nil, func() {
		if store != 0 {
			g.node.Stores.Drop(store)
		}
	})
	return false
}
