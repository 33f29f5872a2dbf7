package replica

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// ErrReplaced is why the replicas stop on a machine that a restore of the whole cluster has left behind.
var ErrReplaced = core.ErrReplaced

// A Host's callers name a group by its number, which restores do not change. The Host
// translates that to and from the ID of the Raft group in the present epoch.

func (h *Host) present(group GroupID) GroupID {
	if h.config.Epoch == nil {
		return group
	}
	return group.In(h.config.Epoch(group.Base()))
}

func (h *Host) presentPlacement(placement Placement) Placement {
	present := make(Placement, len(placement))
	for group, nodes := range placement {
		present[h.present(group)] = nodes
	}
	return present
}

// ofPresentEpochs leaves out the replicas of other epochs, and names the rest by their groups' numbers.
func (h *Host) ofPresentEpochs(statuses []Status) []Status {
	statuses = slices.DeleteFunc(statuses, func(status Status) bool { return status.Group != h.present(status.Group) })
	for i := range statuses {
		statuses[i].Group = statuses[i].Group.Base()
	}
	return statuses
}

// A Restoration is the first state of a group's new epoch.
type Restoration struct {
	Group       GroupID
	Epoch       shipping.Epoch
	Index, Term uint64 // of the entry that the state stands for
	// Fill writes the state to an empty store, and calls flush now and then.
	Fill func(store kv.Store, flush func()) error
}

// Found starts the Raft group of a new epoch, with this node as its only voter. In the whole cluster it may
// be called only once for an epoch. A node that knows of no founding starts a new lineage.
func (h *Host) Found(restoration Restoration) (err error) {
	s := h.session.Load()
	if s == nil || !s.enter() {
		return errStopped
	}
	defer s.tasks.Done()
	store, at := random(), s.node.FirstCheckpoint(restoration.Index, restoration.Term)
	if err := s.fill(store, at, restoration.Fill); err != nil {
		s.db.Drop(store)
		return err
	}
	s.node.Recharter(restoration.Epoch) // the log has the charter before the replica
	founded := make(chan struct{}, 1)
	s.node.Found(restoration.Group.In(restoration.Epoch), store, at, func() { nudge(founded) })
	s.await(founded)
	return context.Cause(s.ctx)
}

// fill makes a new store durable. After a crash no replica names it, so it is deleted.
func (s *session) fill(id uint64, at *pb.SnapshotMetadata, write func(kv.Store, func()) error) (err error) {
	defer core.CatchFailure(func(cause error) { err = cause })
	store, _, err := s.db.Open(id)
	if err != nil {
		return err
	}
	commit := func() {
		for store.Commit(at); store.Busy(); time.Sleep(time.Millisecond) {
			if s.ctx.Err() != nil {
				panic(Failure{Err: context.Cause(s.ctx)})
			}
		}
	}
	err = write(store, func() {
		if store.UncommittedBytes() > mostCheckpointBytes {
			commit()
		}
	})
	if err != nil {
		return err
	}
	commit()
	_, err = s.db.Flush(s.ctx.Done())
	return err
}
