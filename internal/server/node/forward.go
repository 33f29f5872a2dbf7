package node

import (
	"context"
	"math/rand/v2"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// forwarder is the node's httpapi.Forwarder.
type forwarder struct{ *node }

func (f forwarder) Busy() bool { return f.ledger.Busy() }

// Forward tries one node, at random. Up to a quarter of the nodes may be passing jobs on, and
// any fixed choice of deputies gives a few of the rest twice their share.
func (f forwarder) Forward(ctx context.Context, request []byte) ([]byte, error) {
	nodes, self := f.catalog.View().Nodes, f.transport.Self()
	for range len(nodes) {
		other := nodes[rand.N(len(nodes))]
		if other.ID != self && other.State == catalog.Active && !f.ledger.Spared(other.ID) {
			return f.transport.Call(ctx, other.ID, transport.Job, request)
		}
	}
	return nil, transport.ErrUnreachable
}
