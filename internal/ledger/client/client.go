// Package client is the ledger's one door. It submits, finds, cancels and finishes jobs, and
// reads balances, by calling the shards' leaders. It also gives this node's own replicas
// their view of the network and the catalog.
//
// It has no clock, goroutine or randomness but its Host's, so the simulation runs the same
// code as a real node.
package client

import (
	"context"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
)

// Host gives a Client its network, time and catalog. No method blocks, and any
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
	// Go runs work beside its caller. The work may wait for a Signal.
	Go(work func())
	NewSignal() Signal
}

// A Signal lets callers wait for something that happens once.
type Signal interface {
	// Raise is called at most once, and does not block.
	Raise()
	// Wait reports whether the signal was raised before limit passed, ctx ended or the
	// node stopped. A limit of zero is none.
	Wait(ctx context.Context, limit time.Duration) bool
}

// Client is safe for concurrent use if its Host is. Its errors are *apitypes.Error,
// catalog.ErrRevokedToken, or those of a context.
type Client struct {
	// Frozen, if it is set before any call, lists the shards that have lost most of their disks.
	Frozen func(context.Context) []int
	// Fenced, likewise, reports whether a shard is known to be silent because the vault has a later history.
	Fenced func(shard int) bool
	// IsLed, likewise, reports whether a shard is known to have a leader, and so a majority.
	IsLed func(shard int) bool
	// MemoryBytes, if it is set before any Machine is made, is the memory that the node may use.
	MemoryBytes int64

	Finisher *Finisher
	Intents  *Intents

	// behindMark, if set, reports whether the node has had a newer catalog than it has now.
	behindMark func() bool
	// isBarred, if set, reports whether a revocation of a user's tokens waits for the vault.
	isBarred func(user uint32) bool
	// expect, if set, is transport.Transport.Expect.
	expect func(transport.NodeID)

	self   transport.NodeID
	host   Host
	relays *relay.Node
	caller *caller
}

// New returns a Client, which uses no relays until it has learned a view.
func New(self transport.NodeID, host Host, thresholds relay.Thresholds) *Client {
	c := &Client{self: self, host: host}
	c.caller = newCaller(host, c.errSilent)
	c.Finisher = &Finisher{host: host, caller: c.caller, computations: map[nonce]*Computation{}}
	c.Intents = &Intents{client: c}
	c.relays = relay.NewNode(relay.Config{
		Self: self, Shards: c.Shards(), Network: host, Clock: host, Client: receiver{c}, Thresholds: thresholds,
	})
	c.caller.relays = c.relays
	return c
}

// Shards returns the number of shards.
func (c *Client) Shards() int { return len(c.caller.shards) }

func (c *Client) everyShard() []int {
	shards := make([]int, len(c.caller.shards))
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// ArrangeRelays chooses the relays from a view of the catalog, and a placement that has each shard's preferred leader first.
func (c *Client) ArrangeRelays(view *catalog.View, placement replica.Placement) {
	var nodes []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active) {
		nodes = append(nodes, node.ID)
	}
	c.relays.Arrange(nodes, func(shard int) []transport.NodeID { return placement[catalog.ShardGroup(shard)] })
}

// Receive takes what another node gave to its Host's SendNode.
func (c *Client) Receive(bundle []byte) { c.relays.Receive(bundle) }

// Home returns the shard that stores and decides a job that pays for days.
func (c *Client) Home(days day.Range) int { return c.caller.home(days) }

// receiver is a relay.Client.
type receiver struct{ *Client }

func (r receiver) Deliver(payload []byte) { r.deliver(payload) }

// Resend makes the next sweep resend a shard's calls, and this node's leaders' too.
func (r receiver) Resend(shard int) { r.caller.shards[shard].epoch.Add(1) }

// LeaderChanged says that a shard's leader has been found anew, so that what was sent before may be lost.
func (c *Client) LeaderChanged(shard int) {
	c.Finisher.reportToNewLeader(shard)
	receiver{c}.Resend(shard)
	c.relays.LeaderChanged(shard)
}

// NodeSilent says that a node has fallen silent, so that what it was relaying is lost.
func (c *Client) NodeSilent(node transport.NodeID) { c.relays.NodeSilent(node) }

// deliver takes a leader's message: its orders for this node, and its replies.
func (c *Client) deliver(payload []byte) {
	var message pb.Message
	if message.UnmarshalVTUnsafe(payload) != nil {
		return
	}
	shard := int(message.GetShard())
	c.caller.shards[shard].heardAt.Store(int64(c.host.Elapsed()))
	for _, request := range message.Requests {
		c.Finisher.check(shard, request)
	}
	for _, record := range message.Unfinished {
		c.Finisher.finishOverdue(pb.Decode[pb.Record](record))
	}
	if worker := c.Finisher.worker(); worker != nil && message.Awaited {
		worker.Hurry()
	}
	c.caller.endCalls(message.Replies)
}

// Spared reports whether a node should be given no work that another can do. It is silent or slow, or it has
// its hands full with a busy shard, as its leader, a relay or a follower. Spared is quick.
func (c *Client) Spared(node transport.NodeID) bool {
	return c.relays.Spared(node) || c.host.Slow(node) || !c.host.Up(node)
}

// Busy reports whether this node is one of those.
func (c *Client) Busy() bool { return c.Spared(c.self) }
