package core

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport"
)

// Config is what a Node needs.
type Config struct {
	Self    NodeID
	Log     *raftlog.Log
	Stores  Stores
	Network Network
	Runner  Runner
	Router  *Router
	Machine MachineFactory
	// The cluster began with nodes 1 to FirstNodes, and with the placement Founding.
	FirstNodes int
	Founding   Placement
	// MayFound is false if the rest of the node knows that the cluster was founded.
	MayFound func() bool
	// Placement is where the groups should be now, or nil if that is not known.
	Placement Placement
	Random    func() uint64 // safe for concurrent use
	Logger    *slog.Logger
	// SavepointBytes of applied entries are reason for a savepoint.
	SavepointBytes int
	// ConfirmWait is how long an unconfirmed replica keeps a group that has a majority from serving.
	// 0 is for ever. Any other value is safe only on a machine that is never rolled back.
	ConfirmWait time.Duration
	// Stalled, if set, reports without blocking whether a leader here would wait for a disk other than the log's.
	Stalled func() bool
	// Nodes, if set, lists the cluster's present nodes.
	Nodes func() []NodeID
	// Zone, if set, returns a node's zone.
	Zone func(NodeID) string
	// VaultHead, if set, returns the last entry of a group that the vault had at some moment since the
	// node started. It does not block, and known is false until the vault has answered.
	VaultHead func(group GroupID) (index, term uint64, known bool)
	// AwaitsVault, if set, reports whether the node has a vault that has yet to say what it has of a group. It does not block.
	AwaitsVault func(GroupID) bool
	// LacksVault, if set, reports whether the node has a vault that it does not reach. It does not block.
	LacksVault func() bool
	// NoProbation lets a node that was slow lead again at once. Tests of other things set it.
	NoProbation bool
}

// Node is the replicas on one disk, from when it is opened until it is closed or
// fails. Its methods only queue work for Run, and are safe for concurrent use.
type Node struct {
	Config
	placement atomic.Pointer[Placement] // never nil, though its map may be
	retiring  atomic.Bool
	vouched   atomic.Bool
	hangs     atomic.Bool
	witnesses witnesses
	testimony testimony
	founding  founding
	slowness  slowness

	mutex  sync.RWMutex
	groups map[GroupID]*group
	order  []*group // by ID; replaced and never changed
}

// NewNode loads the replicas. It fails with raftlog.ErrUntrusted if the stores do
// not match the log.
func NewNode(config Config) (n *Node, err error) {
	defer CatchFailure(func(cause error) { n, err = nil, cause })
	n = &Node{Config: config, groups: map[GroupID]*group{}}
	n.testimony.trusted, n.testimony.confessed = map[NodeID]bool{}, map[GroupID]uint64{}
	n.slowness.forgiving = config.NoProbation
	n.SetPlacement(config.Placement)
	n.Router.setLineage(n.Log.Lineage())
	var stores []uint64
	for _, kept := range n.Log.Standing().Kept {
		stores = append(stores, kept.Store)
	}
	for _, id := range n.Log.Groups() {
		stores = append(stores, n.Log.Group(id).Origin().Store)
	}
	if err := n.Stores.DropOthers(stores); err != nil {
		return nil, err
	}
	for _, id := range n.Log.Groups() {
		n.group(GroupID(id)).load()
	}
	for _, id := range slices.Sorted(maps.Keys(n.Founding)) {
		if slices.Contains(n.Founding[id], n.Self) {
			n.group(id)
		}
	}
	n.witnesses.unheard = n.neighbours()
	n.witnesses.pending.Store(true)
	return n, nil
}

// CatchFailure, if it is deferred, ends a panic with a Failure and handles its error.
func CatchFailure(handle func(error)) {
	switch cause := recover().(type) {
	case nil:
	case Failure:
		handle(cause.Err)
	default:
		panic(cause)
	}
}

// SetPlacement sets the members that leaders steer their groups to.
func (n *Node) SetPlacement(placement Placement) { n.placement.Store(&placement) }

// wanted is empty if the group's placement is not known.
func (n *Node) wanted(group GroupID) []NodeID {
	return (*n.placement.Load())[group]
}

// Receive takes a message of the kind transport.Raft.
func (n *Node) Receive(from NodeID, payload []byte) {
	m, isForGroup := decodeMessage(payload)
	isForGroup = isForGroup && n.admit(from, m)
	if isForGroup && m.verb == verbPassOn {
		m, isForGroup = n.passOn(m)
	}
	if isForGroup {
		n.group(m.group).post(event{from: from, message: m})
	}
}

// ReceiveSnapshot takes over a store that another node's Runner has filled.
func (n *Node) ReceiveSnapshot(from NodeID, payload []byte, store uint64) {
	if m, ok := decodeMessage(payload); ok && n.admit(from, m) {
		g := n.group(m.group)
		g.post(event{action: func() { g.receiveSnapshot(m, store) }})
	} else {
		n.Stores.Drop(store)
	}
}

// Tick must be called at the start, and then every TickInterval.
func (n *Node) Tick(now time.Time) {
	if n.Stalled != nil && n.Stalled() {
		n.slowness.noteStall()
	}
	n.slowness.tick(now, n.Log.Awaited() != 0)
	n.tickWitnesses()
	n.tickFounding(now)
	n.watchGroups()
	n.tickGroups()
}

func (n *Node) wakeAll() {
	for _, g := range n.all() {
		n.Runner.Wake(g.id)
	}
}

func (n *Node) tickGroups() {
	for _, g := range n.all() {
		g.ticked.Store(true)
		n.Runner.Wake(g.id)
	}
}

// NodeUp greets a node that was down, which may have come back without its data.
func (n *Node) NodeUp(node NodeID) { n.hello(node) }

// NodeDown lets the groups that a node led elect another without waiting.
func (n *Node) NodeDown(node NodeID) {
	n.testimony.hear(node, false)
	n.excuse(node)
	n.NodeQuiet(node)
}

// NodeQuiet does the same for a node that does not even answer a ping. A leader whose
// process does answer has electionTicks, since its group may only be busy.
func (n *Node) NodeQuiet(node NodeID) {
	for _, g := range n.all() {
		g.post(event{action: func() {
			if g.replica != nil {
				g.replica.nodeDown(node)
			}
		}})
	}
}

// Run does the work queued for a group. Calls for one group must be serial.
func (n *Node) Run(group GroupID, now time.Time) {
	defer CatchFailure(n.Runner.Fail)
	if !n.witnesses.pending.Load() {
		n.group(group).run(now)
	}
}

// Retire makes the node hand over the groups that it leads, and lead no more.
func (n *Node) Retire() {
	n.retiring.Store(true)
	n.tickGroups()
}

// HandingOver reports whether the node leads a group that has another voter.
func (n *Node) HandingOver() bool {
	return slices.ContainsFunc(n.Status(), func(status Status) bool {
		return status.Leader == n.Self && slices.ContainsFunc(status.Members, func(m Member) bool {
			return m.Node != n.Self && !m.Learner && !m.Gone && n.Network.Up(m.Node)
		})
	})
}

// Stop ends the node's part in its groups, after the last Run. If orderly, the
// machines make a savepoint first, so that a restart has nothing to replay.
func (n *Node) Stop(orderly bool) {
	for _, g := range n.all() {
		if g.replica != nil {
			g.replica.stop(orderly)
		}
	}
}

// Status describes the replicas as of their last tick, in the order of their groups.
func (n *Node) Status() []Status {
	var statuses []Status
	for _, g := range n.all() {
		if status := g.status.Load(); status != nil {
			statuses = append(statuses, *status)
		}
	}
	return statuses
}

func (n *Node) all() []*group {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.order
}

func (n *Node) group(id GroupID) *group {
	n.mutex.RLock()
	g := n.groups[id]
	n.mutex.RUnlock()
	if g != nil {
		return g
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.groups[id] == nil {
		n.groups[id] = &group{node: n, id: id, log: n.Log.Group(uint32(id))}
		n.order = slices.SortedFunc(maps.Values(n.groups), func(a, b *group) int { return int(a.id) - int(b.id) })
	}
	return n.groups[id]
}

func (n *Node) send(to NodeID, m message) {
	m.lineage, m.mark = n.Log.Lineage(), n.Log.Mark()
	n.Network.Send(to, transport.Raft, m.encode(0))
}

func (n *Node) encodeRaft(group GroupID, fit fitness, body *pb.Message) []byte {
	m := message{verb: verbRaft, group: group, number: uint64(fit), lineage: n.Log.Lineage(), mark: n.Log.Mark()}
	header := m.encode(proto.Size(body))
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(header, body)
	if err != nil {
		panic(err) // a Raft message has no field that can be invalid
	}
	return data
}
