package replica

import (
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/replica/store"
	"ration/internal/cluster/transport"
)

// A node whose states are damaged still has its log and its votes, which a group that is short of
// another disk cannot spare. A state follows from the committed entries alone, so any replica's will
// do, if the log goes on from where it ends. The node fetches them while its replicas are stopped,
// into a new database. To Raft it has only been down.

const (
	mendedName = "state.new" // under current
	// mendInterval is the pause before peers that could not answer are asked again.
	mendInterval = time.Second
	// errNoState is a peer's word that it has nothing to give.
	errNoState = transport.RemoteError("the node has no state of that group that is recent enough")
)

// A mender fills a new database with a state for each replica in a log.
type mender struct {
	host *Host
	log  *raftlog.Log
	db   *store.DB
	kept []uint64 // the stores that are whole

	mutex   sync.Mutex
	awaited *transfer
}

// A transfer is one state on its way from one peer.
type transfer struct {
	name, store uint64 // in the chunks, and here
	chunks      uint64
	at          *pb.SnapshotMetadata // nil until the last chunk
}

// mend replaces the states, and deletes the replicas for which there is none.
func (h *Host) mend(cause error) error {
	fs := h.config.FS
	h.config.Logger.Warn("fetching this node's states anew; it keeps its log and its votes", "cause", cause, "moved_to", h.asidePath())
	state, mended := fs.PathJoin(h.config.Dir, currentName, stateName), fs.PathJoin(h.config.Dir, currentName, mendedName)
	if err := fs.RemoveAll(mended); err != nil {
		return err
	}
	if err := h.fetchStates(mended); err != nil {
		return err
	}
	if err := h.moveAside(state); err != nil {
		return err
	}
	if err := fs.Rename(mended, state); err != nil {
		return err
	}
	return raftlog.DiskFolder{FS: fs, Path: fs.PathDir(state)}.Sync()
}

func (h *Host) fetchStates(path string) (err error) {
	m := &mender{host: h}
	if m.log, err = h.openLog(func() {}); err != nil {
		return err
	}
	defer m.log.Close()
	failed := make(chan error, 1)
	m.db, err = store.Open(h.config.FS, path, h.config.Logger, func(err error) {
		select {
		case failed <- err:
		default:
		}
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.db.Close()) }()
	h.mender.Store(m)
	defer h.mender.Store(nil)
	for _, group := range m.log.Groups() {
		if err := m.fetch(GroupID(group)); err != nil {
			return err
		}
	}
	if _, err := m.db.Flush(h.ctx.Done()); err != nil {
		return err
	}
	select {
	case err = <-failed:
	default:
		_, err = m.log.Sync()
	}
	return err
}

// fetch goes on asking for as long as a peer that may have the group's state cannot answer.
func (m *mender) fetch(group GroupID) error {
	log := m.log.Group(uint32(group))
	origin := log.Origin()
	if origin.Store == 0 {
		return nil
	}
	for {
		var unanswered bool
		for _, peer := range m.host.peersOf(group) {
			at, err := m.ask(peer, group, log)
			if err == nil && m.join(log, at) {
				m.kept = append(m.kept, origin.Store)
				return nil
			}
			unanswered = unanswered || err != nil && !errors.Is(err, errNoState)
			if err := m.db.DropOthers(m.kept); err != nil {
				return err
			}
		}
		if first, _ := log.FirstIndex(); len(origin.Founders) > 0 && first == origin.Index+1 {
			return nil // the log has the group's whole history
		}
		if !unanswered {
			m.host.config.Logger.Warn("no peer has a state that fits this node's log; it will rejoin that group as a learner", "group", group)
			m.log.Append(raftlog.Write{Group: log, Origin: new(raftlog.Origin), HardState: new(pb.HardState), Done: func() {}})
			return nil
		}
		select {
		case <-time.After(mendInterval):
		case <-m.host.ctx.Done():
			return errClosed
		}
	}
}

func (m *mender) ask(peer NodeID, group GroupID, log *raftlog.Group) (*pb.SnapshotMetadata, error) {
	t := &transfer{name: random(), store: log.Origin().Store}
	first, _ := log.FirstIndex()
	wanted := &WantedState{Group: uint32(group), Lineage: m.log.Lineage(), LeastIndex: first - 1}
	request, err := proto.Marshal(&SnapshotChunk{Store: t.name, Wanted: wanted})
	if err != nil {
		return nil, err
	}
	m.await(t)
	_, err = m.host.config.Transport.Call(m.host.ctx, peer, transport.Snapshot, request)
	m.await(nil)
	if err == nil && t.at == nil {
		err = errors.New("the state came without its end")
	}
	return t.at, err
}

func (m *mender) await(t *transfer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.awaited = t
}

func (m *mender) receiveChunk(chunk *SnapshotChunk) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	t := m.awaited
	if t == nil || chunk.Store != t.name || chunk.Number != t.chunks {
		return errStopped
	}
	pairs, at, err := chunk.contents()
	if err == nil {
		err = m.db.Import(t.store, pairs, at)
	}
	if err == nil {
		t.chunks, t.at = t.chunks+1, at
	}
	return err
}

// join reports whether a log can go on from a state. One that lacks the state's last entry starts
// afresh after it, as it would for a leader's snapshot.
func (m *mender) join(log *raftlog.Group, at *pb.SnapshotMetadata) bool {
	if term, err := log.Term(at.GetIndex()); err == nil && term == at.GetTerm() {
		return true
	}
	state, origin := log.HardState(), log.Origin()
	if first, _ := log.FirstIndex(); at.GetIndex() < first || log.Contradicts(state.GetCommit(), at.GetIndex(), at.GetTerm()) {
		return false
	}
	if state.GetTerm() < at.GetTerm() {
		state = &pb.HardState{Term: at.Term}
	}
	state.Commit = at.Index
	// The store keeps its ID, so the entries go by a write of their own, in the same frame.
	m.log.Append(raftlog.Write{Group: log, Origin: new(raftlog.Origin), HardState: new(pb.HardState), Done: func() {}})
	m.log.Append(raftlog.Write{
		Group: log, HardState: state, Done: func() {},
		Origin: &raftlog.Origin{Replica: origin.Replica, Created: origin.Created, Store: origin.Store, Index: at.GetIndex(), Term: at.GetTerm()},
	})
	return true
}

// peersOf lists the other nodes, first those on which a group should be.
func (h *Host) peersOf(group GroupID) []NodeID {
	h.mutex.Lock()
	wanted := h.placement[group]
	h.mutex.Unlock()
	others := slices.DeleteFunc(h.config.Nodes(), func(node NodeID) bool { return slices.Contains(wanted, node) })
	return slices.DeleteFunc(slices.Concat(wanted, others), func(node NodeID) bool { return node == h.config.Transport.Self() })
}

// lend sends a replica's state to a node that is mending, and returns once that has it.
func (s *session) lend(to NodeID, request *SnapshotChunk) error {
	if request.Wanted.Lineage != s.log.Lineage() {
		return errNoState
	}
	sent := make(chan error, 1)
	s.node.Export(GroupID(request.Wanted.Group), request.Wanted.LeastIndex, func(at *pb.SnapshotMetadata, contents core.Export, later bool) {
		switch {
		case contents != nil:
			s.tasks.Go(func() { sent <- s.sendChunks(to, request.Store, nil, at, contents) })
		case later:
			sent <- errors.New("the replica is still applying its log")
		default:
			sent <- errNoState
		}
	})
	select {
	case err := <-sent:
		return err
	case <-s.ctx.Done():
		return errStopped
	}
}
