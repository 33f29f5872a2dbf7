// Package replicatest runs a cluster of replica hosts in one process, on loopback
// and in-memory disks, for tests.
package replicatest

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
	"ration/internal/kv"
)

// Where a node keeps things on its disk.
const (
	DataDir  = "/data/replica"
	MarkFile = "/config/mark"
)

// Options describe a cluster.
type Options struct {
	Nodes     int
	Placement replica.Placement
	// Build is called on each start of a node, before its Host is started.
	Build func(node *Node) replica.MachineFactory
	// Configure, if set, may change a node's configuration on each start.
	Configure func(node *Node, config *replica.Config)
}

// Node is one start of a node.
type Node struct {
	ID        replica.NodeID
	Host      *replica.Host
	Transport *transport.Transport

	memory *memory
}

// memory takes no mark from a killed node, whose last writes go to a disk that is thrown away.
type memory struct {
	raftlog.MapMemory
	mutex   sync.Mutex
	stopped bool
}

func (m *memory) Keep(mark raftlog.Mark) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.stopped {
		m.MapMemory.Keep(mark)
	}
}

func (m *memory) stop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stopped = true
}

// Cluster is for the test's own goroutine.
type Cluster struct {
	Network *transporttest.Network
	// Disks holds each node's disk. A test may change a stopped node's.
	Disks map[replica.NodeID]*vfs.MemFS
	// Memories holds what each machine remembers of its disks. A test deletes a stopped node's for a boot.
	Memories map[replica.NodeID]raftlog.MapMemory

	t         testing.TB
	options   Options
	placement replica.Placement
	nodes     map[replica.NodeID]*Node // those running
}

// Spread places groups 0 to groups-1 on nodes 1 to nodes in turn.
func Spread(groups, nodes, replicas int) replica.Placement {
	placement := replica.Placement{}
	for group := range groups {
		for i := range replicas {
			placement[replica.GroupID(group)] = append(placement[replica.GroupID(group)], replica.NodeID(1+(group+i)%nodes))
		}
	}
	return placement
}

// New starts nodes 1 to Nodes, waits until every group has a leader, and stops
// them when the test ends.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{
		Network: transporttest.New(t, options.Nodes), Disks: map[replica.NodeID]*vfs.MemFS{}, Memories: map[replica.NodeID]raftlog.MapMemory{},
		t: t, options: options, placement: options.Placement, nodes: map[replica.NodeID]*Node{},
	}
	t.Cleanup(func() {
		for id := range c.nodes {
			c.Kill(id)
		}
	})
	for id := range replica.NodeID(options.Nodes) {
		c.start(id+1, c.Network.Node(id+1))
	}
	for group := range options.Placement {
		c.Leader(group)
	}
	return c
}

// Node returns a running node, or nil.
func (c *Cluster) Node(id replica.NodeID) *Node { return c.nodes[id] }

// Start restarts a stopped node, or adds a new one.
func (c *Cluster) Start(id replica.NodeID) *Node {
	c.t.Helper()
	return c.start(id, c.Network.Start(id))
}

func (c *Cluster) start(id replica.NodeID, network *transport.Transport) *Node {
	c.t.Helper()
	c.Disks[id] = cmp.Or(c.Disks[id], vfs.NewCrashableMem())
	if c.Memories[id] == nil {
		c.Memories[id] = raftlog.MapMemory{}
	}
	node := &Node{ID: id, Transport: network, memory: &memory{MapMemory: c.Memories[id]}}
	var factory replica.MachineFactory
	config := replica.Config{
		FS: c.Disks[id], Dir: DataDir, MarkFile: MarkFile, Memory: node.memory, LogFileBytes: 256 << 10, Transport: network,
		FirstNodes: c.options.Nodes, Founding: c.options.Placement, MayFound: func() bool { return true }, NoProbation: true,
		Nodes: func() (nodes []replica.NodeID) {
			for node := range replica.NodeID(c.options.Nodes) {
				nodes = append(nodes, node+1)
			}
			return nodes
		},
		Machine: func(group replica.GroupID, store kv.Store) replica.Machine { return factory(group, store) },
	}
	if c.options.Configure != nil {
		c.options.Configure(node, &config)
	}
	node.Host = replica.New(config)
	node.Host.SetPlacement(c.placement)
	factory = c.options.Build(node)
	if err := node.Host.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.nodes[id] = node
	return node
}

// Kill ends a node: it says nothing more, and loses its unsynced writes.
func (c *Cluster) Kill(id replica.NodeID) {
	c.Network.Isolate(id, true)
	c.nodes[id].Transport.Close()
	c.nodes[id].memory.stop()
	c.Disks[id] = c.Disks[id].CrashClone(vfs.CrashCloneCfg{})
	c.nodes[id].Host.Abandon()
	c.Network.Isolate(id, false)
	delete(c.nodes, id)
}

// Stop shuts a node down in good order.
func (c *Cluster) Stop(id replica.NodeID) {
	c.nodes[id].Host.Close()
	c.nodes[id].Transport.Close()
	delete(c.nodes, id)
}

// SetPlacement tells every node, now and when it starts.
func (c *Cluster) SetPlacement(placement replica.Placement) {
	c.placement = placement
	for _, node := range c.nodes {
		node.Host.SetPlacement(placement)
	}
}

// Leader waits for a running node to serve the group, and returns the status of
// the one in the highest term.
func (c *Cluster) Leader(group replica.GroupID) replica.Status {
	c.t.Helper()
	var leader replica.Status
	Eventually(c.t, "a leader", func() bool {
		for _, node := range c.nodes {
			statuses := node.Host.Status()
			i := slices.IndexFunc(statuses, func(status replica.Status) bool { return status.Group == group })
			if i >= 0 && statuses[i].Leading && statuses[i].Term > leader.Term {
				leader = statuses[i]
			}
		}
		return leader.Leading
	})
	return leader
}

// Eventually fails the test unless the condition holds within a minute.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
