// Package shardrpc connects a real node to the ledger. It gives shardcore its
// network, clock and catalog, and lets goroutines wait for its calls.
package shardrpc

import (
	"runtime"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/relay"
	"ration/internal/server/shardrpc/shardcore"
)

// Client calls the leaders of the ledger's shards.
type Client struct {
	core *shardcore.Node
	host *host
}

// New returns a client for replicas that have not started yet, since it builds their machines.
func New(network *transport.Transport, cat *catalog.Catalog, replicas *replica.Host) *Client {
	h := &host{network: network, catalog: cat, replicas: replicas, started: time.Now(), closed: make(chan struct{})}
	core := shardcore.NewNode(network.Self(), h, relay.ThresholdsFor(runtime.GOMAXPROCS(0)))
	cat.Watch(core.ArrangeRelays)
	network.Handle(transport.JobReply, func(_ transport.NodeID, bundle []byte) { core.Receive(bundle) })
	replicas.OnLeader(func(group replica.GroupID) {
		if group != catalog.Group {
			core.Resend(ShardOf(group))
		}
	})
	return &Client{core, h}
}

// Close fails the calls that are under way.
func (c *Client) Close() { close(c.host.closed) }

// Count returns the number of shards.
func (c *Client) Count() int { return c.core.Count() }

// All lists every shard.
func (c *Client) All() []int { return c.core.All() }

// Machine returns the state machine of one of this node's ledger replicas.
func (c *Client) Machine(group replica.GroupID, store kv.Store) replica.Machine {
	return c.core.Machine(group, store)
}

// Notify sends a request that needs no reply, soon and once. It may be lost.
func (c *Client) Notify(shard int, request *pb.Request) { c.core.Notify(shard, request) }

// OnUnfinished names the function that is given the encoded record of each job
// that a home wants this node to finish. It must not block.
func (c *Client) OnUnfinished(finish func(record []byte)) { c.host.finish.Store(&finish) }

// ShardOf returns the ledger shard that a Raft group keeps.
func ShardOf(group replica.GroupID) int { return shardcore.ShardOf(group) }

// BearerOf names a user, as their token was accepted, in a request made for them.
// A shard that knows of a later revocation fails the call with catalog.ErrRevokedToken.
func BearerOf(user *catalog.User) *pb.Bearer {
	return &pb.Bearer{User: user.ID, RevokedAt: user.RevokedAt}
}
