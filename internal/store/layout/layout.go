// Package layout says which nodes hold each stripe of a store's data. That is a
// function of the catalog's nodes alone, so nodes agree on it without talking.
package layout

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// Shape is what a store asks of its layout.
type Shape struct {
	Stripes int // at most 256
	// Holders is the number of nodes for a stripe, if that is more than View.Replicas.
	Holders int
	// Quota is how many stripes a node is given before its load counts against
	// it. A higher one is less even, and moves fewer copies when the nodes change.
	Quota int
}

// Layout never changes, and is safe for concurrent use.
type Layout struct {
	Arranged uint64 // the View.Arranged that it was made for
	// Each ranking lists every node that could have some of a stripe, in the order
	// in which writers and readers try them. The first Holders nodes should hold
	// the stripe, and the first Durable of those are its keepers: they are spread
	// over zones, and writes go to them.
	Rankings [][]transport.NodeID
	Holders  int
	Durable  int
	// Draining lists the nodes that a write goes to once it has run out of active ones.
	// Until their replacements run, they may be all that there is.
	Draining []transport.NodeID
	// A write needs copies on this many nodes, in this many zones, to survive any
	// loss that leaves a ledger shard its majority.
	Quorum, QuorumZones int

	nodes []catalog.Node
}

// New gives each stripe a holder in turn: the node with the fewest stripes, with
// ties broken by a hash of the pair. That is rendezvous hashing with even loads,
// so a node that comes or goes moves few other copies.
func New(view *catalog.View, shape Shape) *Layout {
	active := view.NodesIn(catalog.Active)
	l := &Layout{Arranged: view.Arranged, nodes: view.Nodes, Quorum: view.Replicas/2 + 1, QuorumZones: 1}
	l.Durable = min(view.Replicas, len(active))
	l.Holders = max(l.Durable, shape.Holders)
	if view.SpreadsOverZones() {
		l.QuorumZones = 2
	}

	candidates := make([][]catalog.Node, shape.Stripes)
	for stripe := range candidates {
		candidates[stripe] = slices.SortedFunc(slices.Values(active), func(a, b catalog.Node) int {
			return cmp.Compare(affinity(stripe, a.ID), affinity(stripe, b.ID))
		})
	}
	load := make([]int, len(view.Nodes)+1)
	excess := func(node catalog.Node) int { return max(0, load[node.ID]-shape.Quota) }
	for round := range l.Holders {
		for _, nodes := range candidates {
			sharing := map[string]int{}
			if round < l.Durable {
				for _, holder := range nodes[:round] {
					sharing[holder.Zone]++
				}
			}
			best := slices.MinFunc(nodes[round:], func(a, b catalog.Node) int {
				return cmp.Or(sharing[a.Zone]-sharing[b.Zone], excess(a)-excess(b))
			})
			load[best.ID]++
			copy(nodes[round+1:], nodes[round:slices.Index(nodes, best)])
			nodes[round] = best
		}
	}
	draining, lost := view.NodesIn(catalog.Draining), view.NodesIn(catalog.Lost)
	for _, node := range draining {
		l.Draining = append(l.Draining, node.ID)
	}
	l.Rankings = make([][]transport.NodeID, shape.Stripes)
	for stripe, nodes := range candidates {
		for _, node := range slices.Concat(nodes[:l.Holders], draining, nodes[l.Holders:], lost) {
			l.Rankings[stripe] = append(l.Rankings[stripe], node.ID)
		}
	}
	return l
}

func affinity(stripe int, node transport.NodeID) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint32([]byte{byte(stripe)}, uint32(node)))
}

// Keepers returns the nodes that must have a stripe before another drops its copy.
func (l *Layout) Keepers(stripe int) []transport.NodeID { return l.Rankings[stripe][:l.Durable] }

// IsActive reports whether a node should hold copies.
func (l *Layout) IsActive(node transport.NodeID) bool { return l.isIn(node, catalog.Active) }

// MayHandOver reports whether a node may drop the copies that their keepers have.
// One that finds itself counted as lost is about to be active again.
func (l *Layout) MayHandOver(node transport.NodeID) bool {
	return (l.IsActive(node) || l.isIn(node, catalog.Draining)) && l.Durable >= l.Quorum
}

func (l *Layout) isIn(node transport.NodeID, state catalog.NodeState) bool {
	return int(node) <= len(l.nodes) && l.nodes[node-1].State == state
}

// Survives reports whether copies on these distinct nodes are enough to confirm a write.
func (l *Layout) Survives(nodes []transport.NodeID) bool {
	otherZone := func(node transport.NodeID) bool { return l.nodes[node-1].Zone != l.nodes[nodes[0]-1].Zone }
	return len(nodes) >= l.Quorum && (l.QuorumZones == 1 || slices.ContainsFunc(nodes, otherZone))
}
