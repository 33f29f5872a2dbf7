package node

import (
	"context"
	"errors"
	"maps"
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// followArrangement passes changes of nodes, placement and epochs on to the transport
// and the replicas.
func (n *node) followArrangement(stop context.CancelCauseFunc) {
	var arranged uint64
	var placed replica.Placement
	n.catalog.Watch(func(view *catalog.View) {
		placement := n.leaders.Placement(view)
		if max(view.Arranged, view.Restored) == arranged && maps.EqualFunc(placement, placed, slices.Equal) {
			return
		}
		arranged, placed = max(view.Arranged, view.Restored), placement
		n.transport.SetPeers(n.peers(view))
		n.host.SetPlacement(placement)
		if isRemoved(view, n.transport.Self()) {
			stop(ErrRemoved)
		}
	})
}

// removalWatch stops the node when a peer refuses it the catalog. That is how a
// removed node hears of its removal, since it is sent nothing more.
type removalWatch struct {
	*transport.Transport
	node *node
	stop context.CancelCauseFunc
}

func (w removalWatch) Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error) {
	reply, err := w.Transport.Call(ctx, to, kind, payload)
	// The error is the same when it is the peer that was removed. Then this
	// node's View says so, since the transport hears of removals from it.
	if errors.Is(err, transport.ErrExcluded) && !isRemoved(w.node.catalog.View(), to) {
		w.stop(ErrRemoved)
	}
	return reply, err
}

// peers returns the addresses to dial.
func (n *node) peers(view *catalog.View) map[transport.NodeID]string {
	peers := view.Peers()
	for id, address := range n.config.Peers {
		if !isRemoved(view, id) {
			peers[id] = address
		}
	}
	return peers
}

func isRemoved(view *catalog.View, id transport.NodeID) bool {
	node := view.Node(id)
	return node != nil && node.State == catalog.Removed
}
