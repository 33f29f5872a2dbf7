package repair

import (
	"cmp"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// A verdict sets the states that follow from how long nodes have been silent. journal/healing.md says why a wrong one loses nothing.
type verdict struct {
	nodes    []catalog.Node
	silence  map[transport.NodeID]time.Duration // those not in it have just answered
	replicas int
}

func judgeSilence(nodes []catalog.Node, silence map[transport.NodeID]time.Duration, limit time.Duration, replicas int) []catalog.Node {
	v := verdict{nodes, silence, replicas}
	for i, node := range nodes {
		if node.State == catalog.Lost && v.answers(node) {
			nodes[i].State = catalog.Active
		}
	}
	// When half the cluster is silent, the network is the likelier fault, and packing everything onto the rest could fill their disks.
	if v.count(v.isServing)+v.count(v.isAvailable) <= v.count(v.isMissed) {
		return nodes
	}
	for i, node := range nodes {
		// With no more nodes than replicas, there is nowhere to move to.
		if node.State == catalog.Active && !v.answers(node) && silence[node.ID] >= limit && v.count(isActive)+v.count(v.isAvailable) > replicas {
			nodes[i] = node.OutOfService()
			v.callSpare()
		}
	}
	for catalog.Unreplaced(nodes) > 0 && v.count(v.isAvailable) > 0 {
		v.callSpare()
	}
	for catalog.Unreplaced(nodes) < 0 && v.count(v.isMissed) == 0 && v.count(isActive) > replicas {
		v.standDown()
	}
	return nodes
}

func isActive(n catalog.Node) bool { return n.State == catalog.Active }

func (v verdict) answers(n catalog.Node) bool {
	_, isSilent := v.silence[n.ID]
	return !isSilent
}

func (v verdict) isServing(n catalog.Node) bool   { return isActive(n) && v.answers(n) }
func (v verdict) isMissed(n catalog.Node) bool    { return isActive(n) && !v.answers(n) }
func (v verdict) isAvailable(n catalog.Node) bool { return n.IsIdleSpare() && v.answers(n) }

func (v verdict) count(matches func(catalog.Node) bool) int { return len(v.those(matches)) }

func (v verdict) those(matches func(catalog.Node) bool) []catalog.Node {
	return slices.DeleteFunc(slices.Clone(v.nodes), func(n catalog.Node) bool { return !matches(n) })
}

// byZone orders nodes by how many serve in their zones.
func (v verdict) byZone(a, b catalog.Node) int {
	size := func(zone string) int {
		return v.count(func(n catalog.Node) bool { return v.isServing(n) && n.Zone == zone })
	}
	return cmp.Compare(size(a.Zone), size(b.Zone))
}

// callSpare makes the spare of the smallest zone active, if any answers.
func (v verdict) callSpare() {
	if spares := v.those(v.isAvailable); len(spares) > 0 {
		v.nodes[slices.MinFunc(spares, v.byZone).ID-1].State = catalog.Active
	}
}

// standDown drains the spare that stands in for the largest zone.
func (v verdict) standDown() {
	v.nodes[slices.MaxFunc(v.those(catalog.Node.StandsIn), v.byZone).ID-1].State = catalog.Draining
}
