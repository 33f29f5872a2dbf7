package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// sendSnapshot cuts the snapshot now, so it always names the replica that it is
// for. It may be newer than the one that Raft asked for, which Raft allows.
func (r *replica) sendSnapshot(m *pb.Message) {
	r.machine.Savepoint()
	at, to := r.position(), m.GetTo()
	m.Snapshot = &pb.Snapshot{Metadata: at, Data: r.termStarts.encode()}
	encoded := r.node.encodeRaft(r.group.id, unfit, m)
	r.node.Runner.SendSnapshot(nodeOf(to), encoded, at, r.store.Export(), func(sent bool) {
		r.post(event{action: func() {
			status := raft.SnapshotFailure
			if sent {
				status = raft.SnapshotFinish
			}
			if r.replica == r && r.term == m.GetTerm() {
				r.raft.ReportSnapshot(to, status)
			}
		}})
	})
}

// Export gives use a copy of a replica's state, or nil if the node has none that includes an entry.
// It then says whether its own log may yet take it there.
func (n *Node) Export(group GroupID, index uint64, use func(at *pb.SnapshotMetadata, contents Export, later bool)) {
	g := n.group(group)
	g.post(event{action: func() {
		switch r := g.replica; {
		case r == nil || r.store == nil || r.divergence != nil:
			use(nil, nil, false)
		case r.applied < index:
			use(nil, nil, r.commit >= index)
		default:
			r.machine.Savepoint()
			use(r.position(), r.store.Export(), false)
		}
	}})
}

// receiveSnapshot offers Raft a store that is already durable, and reports
// whether Raft took it.
func (r *replica) receiveSnapshot(m *pb.Message, store uint64) (installed bool) {
	// No change of members may be applied on top of the snapshot's members.
	for r.handleReady(); len(r.unapplied) > 0; r.handleReady() {
		r.applyCommitted(true)
	}
	r.stagedStore = store
	r.receive(m, unfit)
	r.handleReady()
	return r.origin.Store == store
}

// installSnapshot switches to the staged store. The switch becomes durable with
// the write of the origin that it returns.
func (r *replica) installSnapshot(at *pb.SnapshotMetadata) *raftlog.Origin {
	if r.origin.Store != 0 || at.GetIndex() > foundingIndex {
		r.node.Logger.Info("caught up from a snapshot", "group", r.group.id, "index", at.GetIndex())
	}
	r.origin = &raftlog.Origin{
		Replica: r.id, Created: r.origin.Created, Store: r.stagedStore, Index: at.GetIndex(), Term: at.GetTerm(),
	}
	r.openStore()
	return r.origin
}
