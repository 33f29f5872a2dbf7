// Package shardcore is a node's side of the ledger's protocol, as steps: its calls
// to the shards' leaders, and what its own replicas see of the network and the
// catalog. It has no clock, goroutine or randomness of its own, so the simulator
// runs the same code as a real node.
package shardcore

import (
	"sync/atomic"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/server/shardrpc/relay"
)

// Host gives a Node its network, time and catalog. No method blocks, and any
// message may be lost.
type Host interface {
	relay.Network
	relay.Clock
	// Reachable reports whether a shard seems to have a leader that can be reached.
	Reachable(shard int) bool
	// View returns the node's copy of the catalog.
	View() *catalog.View
	// Random fills secret with bytes that nobody can guess.
	Random(secret []byte)
	// Go runs slow work, now or later.
	Go(work func())
	// Finish is given the encoded record of a charged job that its home wants this node to finish.
	Finish(record []byte)
}

// Node is safe for concurrent use if its Host is.
type Node struct {
	self   transport.NodeID
	host   Host
	relays *relay.Node
	shards []shardCalls
	// calls counts on from a random number, so that a reply to this node's previous
	// run matches no call of this one.
	calls    atomic.Uint64
	sweepDue atomic.Bool
}

// NewNode returns a Node, which uses no relays until it has learned a view.
func NewNode(self transport.NodeID, host Host, thresholds relay.Thresholds) *Node {
	n := &Node{self: self, host: host, shards: make([]shardCalls, host.View().Shards)}
	for i := range n.shards {
		n.shards[i].calls = map[uint64]*call{}
	}
	n.calls.Store(n.firstCall())
	n.relays = relay.NewNode(relay.Config{
		Self: self, Shards: len(n.shards), Network: host, Clock: host, Client: n, Thresholds: thresholds,
	})
	return n
}

// GroupOf returns a ledger shard's Raft group. Group 0 is the catalog.
func GroupOf(shard int) core.GroupID { return core.GroupID(shard + 1) }

// ShardOf is the inverse of GroupOf.
func ShardOf(group core.GroupID) int { return int(group) - 1 }

// Count returns the number of shards.
func (n *Node) Count() int { return len(n.shards) }

// All lists every shard.
func (n *Node) All() []int {
	shards := make([]int, len(n.shards))
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// ArrangeRelays chooses the relays from a view of the catalog.
func (n *Node) ArrangeRelays(view *catalog.View) {
	var nodes []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active) {
		nodes = append(nodes, node.ID)
	}
	n.relays.Arrange(nodes, func(shard int) []transport.NodeID { return view.Placement[GroupOf(shard)] })
}

// Receive takes what another node gave to its Host's SendNode.
func (n *Node) Receive(bundle []byte) { n.relays.Receive(bundle) }
