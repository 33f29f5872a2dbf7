package blockstore

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

const (
	// Runs of days are dealt in turn to this many stripes, and all of a stripe
	// lives on the same nodes. So no job, however wide, needs more calls.
	stripes = 10
	// Every node holds this many of a dataset's newest days, which most jobs
	// read and nothing else. Such jobs need no call at all.
	everywhereDays = 35
)

// placement says which nodes should hold which blocks. It is a function of the
// catalog's nodes alone, so nodes agree on it without talking.
type placement struct {
	arranged uint64 // the View.Arranged that it was made for
	nodes    []catalog.Node
	// Each ranking lists every node that could have one of the stripe's blocks,
	// in the order in which writers and readers try them. The first holders
	// nodes should hold the stripe, and of those the first durable are written
	// by a load and spread over zones. The rest only add capacity for scans.
	rankings [stripes][]transport.NodeID
	holders  int
	durable  int
	// A load needs copies on this many nodes, in this many zones, to survive any
	// loss that leaves a ledger shard its majority.
	quorum, quorumZones int
}

// newPlacement gives each stripe a holder in turn: the node with the fewest
// stripes, with ties broken by a hash of the pair. That is rendezvous hashing
// with even loads, so a node that comes or goes moves few other copies.
func newPlacement(view *catalog.View) *placement {
	active := view.NodesIn(catalog.Active)
	p := &placement{arranged: view.Arranged, nodes: view.Nodes}
	p.durable = min(view.Replicas, len(active))
	p.holders = max(p.durable, len(active)/stripes)
	p.quorum, p.quorumZones = view.Replicas/2+1, 1
	zones := map[string]bool{}
	for _, node := range active {
		zones[node.Zone] = true
	}
	// With two zones, one holds a ledger majority, and loads must go on without the other.
	if len(zones) > 2 && p.quorum > 1 {
		p.quorumZones = 2
	}

	var candidates [stripes][]catalog.Node
	for stripe := range candidates {
		candidates[stripe] = slices.Clone(active)
		slices.SortFunc(candidates[stripe], func(a, b catalog.Node) int { return cmp.Compare(affinity(stripe, a.ID), affinity(stripe, b.ID)) })
	}
	load := make([]int, len(view.Nodes)+1)
	for round := range p.holders {
		for _, nodes := range candidates {
			sharing := map[string]int{}
			if round < p.durable {
				for _, holder := range nodes[:round] {
					sharing[holder.Zone]++
				}
			}
			best := slices.MinFunc(nodes[round:], func(a, b catalog.Node) int {
				return cmp.Or(sharing[a.Zone]-sharing[b.Zone], load[a.ID]-load[b.ID])
			})
			load[best.ID]++
			copy(nodes[round+1:], nodes[round:slices.Index(nodes, best)])
			nodes[round] = best
		}
	}
	draining, lost := view.NodesIn(catalog.Draining), view.NodesIn(catalog.Lost)
	for stripe, nodes := range candidates {
		for _, node := range slices.Concat(nodes[:p.holders], draining, nodes[p.holders:], lost) {
			p.rankings[stripe] = append(p.rankings[stripe], node.ID)
		}
	}
	return p
}

func affinity(stripe int, node transport.NodeID) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint32([]byte{byte(stripe)}, uint32(node)))
}

// stripe starts each dataset's turn elsewhere, so that short ones spread too.
func (k key) stripe() int { return (k.day.Run() + day.Run(k.dataset)).Shard(stripes) }

// byStripe splits keys into a group for each stripe that has any, keeping their order.
func byStripe(keys []key) [][]key {
	groups := make([][]key, stripes)
	for _, k := range keys {
		groups[k.stripe()] = append(groups[k.stripe()], k)
	}
	return slices.DeleteFunc(groups, func(group []key) bool { return len(group) == 0 })
}

// ranking returns the ranking for a group of keys of one stripe.
func (p *placement) ranking(group []key) []transport.NodeID { return p.rankings[group[0].stripe()] }

func (p *placement) isActive(node transport.NodeID) bool {
	return int(node) <= len(p.nodes) && p.nodes[node-1].State == catalog.Active
}

// wants reports whether a node should hold one of a dataset's current blocks.
func (p *placement) wants(node transport.NodeID, dataset *catalog.Dataset, k key) bool {
	if k.day > dataset.Newest-everywhereDays {
		return p.isActive(node)
	}
	return slices.Contains(p.rankings[k.stripe()][:p.holders], node)
}

// survives reports whether copies on these nodes are enough to confirm a load.
func (p *placement) survives(nodes []transport.NodeID) bool {
	otherZone := func(node transport.NodeID) bool { return p.nodes[node-1].Zone != p.nodes[nodes[0]-1].Zone }
	return len(nodes) >= p.quorum && (p.quorumZones == 1 || slices.ContainsFunc(nodes, otherZone))
}
