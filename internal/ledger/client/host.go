package client

import (
	"runtime"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/ledger/client/relay"
)

// Connect returns the client of a real node, whose replicas must not have started yet.
// Calling stop fails the calls that are under way.
func Connect(
	network *transport.Transport, cat *catalog.Catalog, replicas *replica.Host, placementOf func(*catalog.View) replica.Placement,
) (c *Client, stop func()) {
	h := &host{network: network, catalog: cat, replicas: replicas, Runtime: NewRuntime()}
	c = New(network.Self(), h, relay.ThresholdsFor(runtime.GOMAXPROCS(0)))
	c.behindMark, c.isBarred, c.expect = cat.BehindMark, cat.IsBarred, network.Expect
	cat.Watch(func(view *catalog.View) { c.ArrangeRelays(view, placementOf(view)) })
	network.Handle(transport.JobReply, func(_ transport.NodeID, bundle []byte) { c.Receive(bundle) })
	network.OnSilent(c.NodeSilent)
	replicas.OnLeader(func(group replica.GroupID) {
		if group != catalog.Group {
			c.LeaderChanged(catalog.ShardOf(group))
		}
	})
	return c, h.Stop
}

// host is the Host of a real node.
type host struct {
	network  *transport.Transport
	catalog  *catalog.Catalog
	replicas *replica.Host
	*Runtime
}

func (h *host) SendShard(shard int, bundle []byte) {
	h.replicas.Send(catalog.ShardGroup(shard), bundle)
}

func (h *host) SendNode(node transport.NodeID, bundle []byte) {
	h.network.Send(node, transport.JobReply, bundle)
}

func (h *host) KnowsLeader(shard int) bool { return h.replicas.Leader(catalog.ShardGroup(shard)) != 0 }

func (h *host) Up(node transport.NodeID) bool   { return !h.network.Silent(node) }
func (h *host) Slow(node transport.NodeID) bool { return h.network.Slow(node) }
func (h *host) Reachable(shard int) bool        { return h.replicas.Reachable(catalog.ShardGroup(shard)) }
func (h *host) View() *catalog.View             { return h.catalog.View() }
