package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/store"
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
	Fill        Filler
}

// A Filler writes a state to an empty store, and calls flush now and then.
type Filler func(store kv.Store, flush func()) error

// Found starts the Raft group of a new epoch, with this node as its only voter. In the whole cluster it may
// be called only once for an epoch. A node that knows of no founding starts a new lineage.
func (h *Host) Found(restoration Restoration) (err error) {
	s := h.session.Load()
	if s == nil || !s.enter() {
		return errStopped
	}
	defer s.tasks.Done()
	id, at := random(), s.node.FirstSavepoint(restoration.Index, restoration.Term)
	if err = fill(s.ctx, s.db, id, at, restoration.Fill); err == nil {
		_, err = s.db.Flush(s.ctx.Done())
	}
	if err != nil {
		s.db.Drop(id)
		return err
	}
	s.node.Recharter(restoration.Epoch) // the log has the charter before the replica
	founded := make(chan struct{}, 1)
	s.node.Found(restoration.Group.In(restoration.Epoch), id, at, func() { nudge(founded) })
	s.await(founded)
	return context.Cause(s.ctx)
}

// AskForCharter is that of core.Node.
func (h *Host) AskForCharter(peer NodeID) {
	if s := h.session.Load(); s != nil {
		s.node.AskForCharter(peer)
	}
}

// Lacks reports whether the node's replicas are running, and none is of a group's epoch.
func (h *Host) Lacks(group GroupID, epoch shipping.Epoch) bool {
	s := h.session.Load()
	return s != nil && !slices.ContainsFunc(s.node.Status(), func(status Status) bool { return status.Group == group.In(epoch) })
}

// fillBytes of a replay's writes are committed together. Every Range looks through those that are not.
const fillBytes = 1 << 20

// fill writes a new store, and commits it. After a crash no replica names it, so it is deleted.
func fill(ctx context.Context, db *store.DB, id uint64, at *pb.SnapshotMetadata, write Filler) (err error) {
	defer core.CatchFailure(func(cause error) { err = cause })
	filled, _, err := db.Open(id)
	if err != nil {
		return err
	}
	commit := func() {
		for filled.Commit(at); filled.Busy(); time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				panic(Failure{Err: context.Cause(ctx)})
			}
		}
	}
	err = write(filled, func() {
		if filled.UncommittedBytes() > fillBytes {
			commit()
		}
	})
	commit()
	return err
}

// mostRehearsedInMemory is the size up to which a rehearsal leaves nothing on any disk.
const mostRehearsedInMemory = 32 << 20

// Rehearse gives a Filler a store like a replica's, and then drops it. If that is to get many bytes, it lies in a
// temporary folder, unless none can be made.
func Rehearse(ctx context.Context, sizeBytes uint64, write Filler) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	fs, path := vfs.FS(vfs.NewMem()), stateName
	if sizeBytes > mostRehearsedInMemory {
		// /tmp is often in memory.
		if folder, err := os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "ration-rehearsal-"); err == nil {
			fs, path = vfs.Default, folder
		}
	}
	defer func() {
		if errors.Is(err, syscall.ENOSPC) {
			err = fmt.Errorf("%w: set TMPDIR to a folder with more room", err)
		}
		err = errors.Join(err, fs.RemoveAll(path))
	}()
	db, err := store.Open(fs, path, slog.New(slog.DiscardHandler), fail)
	if err != nil {
		return err
	}
	return errors.Join(fill(ctx, db, random(), new(pb.SnapshotMetadata), write), db.Close())
}
