package catalog

import (
	"cmp"
	"slices"

	"ration/internal/cluster/transport"
)

// place returns each group's members, the preferred leader first. In order of
// priority it uses only active nodes, spreads each group over the zones, evens
// out replicas and then leaders, over nodes and zones, and leaves the rest of current as it is.
func place(nodes []Node, current [][]transport.NodeID, replicas int) ([][]transport.NodeID, error) {
	p := placer{zones: map[transport.NodeID]string{}, replicas: map[transport.NodeID]int{}}
	for _, node := range nodes {
		if node.State == Active {
			p.active = append(p.active, node.ID)
			p.zones[node.ID] = node.Zone
		}
	}
	if len(p.active) < replicas {
		return nil, refuse(CodeTooFewNodes, "that would leave %d active nodes for %d replicas: add a node first, or lower the replicas", len(p.active), replicas)
	}
	for _, members := range current {
		kept := slices.DeleteFunc(slices.Clone(members), func(id transport.NodeID) bool { return !slices.Contains(p.active, id) })
		p.groups = append(p.groups, kept)
		for _, id := range kept {
			p.replicas[id]++
		}
	}
	for group := range p.groups {
		for len(p.groups[group]) > replicas {
			i := p.worst(p.groups[group])
			p.replicas[p.groups[group][i]]--
			p.groups[group] = slices.Delete(p.groups[group], i, i+1)
		}
		for len(p.groups[group]) < replicas {
			id := p.best(p.groups[group])
			p.groups[group] = append(p.groups[group], id)
			p.replicas[id]++
		}
	}
	for p.moveReplica() {
	}
	for p.moveLeader() || p.moveLeaderToZone() {
	}
	return p.groups, nil
}

type placer struct {
	active   []transport.NodeID
	zones    map[transport.NodeID]string
	replicas map[transport.NodeID]int // how many each node holds
	groups   [][]transport.NodeID
}

// sharing counts the members that are in the node's zone.
func (p *placer) sharing(members []transport.NodeID, id transport.NodeID) (count int) {
	for _, member := range members {
		if p.zones[member] == p.zones[id] {
			count++
		}
	}
	return count
}

// best returns the node that should join these members next.
func (p *placer) best(members []transport.NodeID) transport.NodeID {
	outside := slices.DeleteFunc(slices.Clone(p.active), func(id transport.NodeID) bool { return slices.Contains(members, id) })
	return slices.MinFunc(outside, func(a, b transport.NodeID) int {
		return cmp.Or(p.sharing(members, a)-p.sharing(members, b), p.replicas[a]-p.replicas[b])
	})
}

// worst returns the place of the member that should leave first. On a tie, that is a follower.
func (p *placer) worst(members []transport.NodeID) (worst int) {
	for i, id := range members {
		if other := members[worst]; cmp.Or(p.sharing(members, id)-p.sharing(members, other), p.replicas[id]-p.replicas[other]) >= 0 {
			worst = i
		}
	}
	return worst
}

// moveReplica makes the move that gains most, if any gains. Each one lowers the
// sum of squares of members per zone, or keeps that and lowers the sum of
// squares of replicas per node, so moves run out.
func (p *placer) moveReplica() bool {
	var best struct {
		slot           *transport.NodeID
		to             transport.NodeID
		zoneGain, gain int
	}
	for _, members := range p.groups {
		for i, from := range slices.Backward(members) { // on a tie, a follower moves
			others := slices.Delete(slices.Clone(members), i, i+1)
			to := p.best(others)
			zoneGain, gain := p.sharing(others, from)-p.sharing(others, to), p.replicas[from]-1-p.replicas[to]
			if cmp.Or(zoneGain-best.zoneGain, gain-best.gain) > 0 {
				best.slot, best.to, best.zoneGain, best.gain = &members[i], to, zoneGain, gain
			}
		}
	}
	if best.slot == nil {
		return false
	}
	p.replicas[*best.slot]--
	p.replicas[best.to]++
	*best.slot = best.to
	return true
}

// moveLeader passes one leadership from a node to one that has at least two
// fewer, along the shortest chain of groups in which each leader hands over to
// the next one's. When no such chain is left, leaders are as even as they can be.
func (p *placer) moveLeader() bool {
	led := map[transport.NodeID][]int{}
	for group, members := range p.groups {
		led[members[0]] = append(led[members[0]], group)
	}
	for _, start := range p.active {
		through := map[transport.NodeID]int{start: -1} // the group by which a node was reached
		for queue := []transport.NodeID{start}; len(queue) > 0; queue = queue[1:] {
			if id := queue[0]; len(led[id])+2 <= len(led[start]) {
				for id != start {
					members := p.groups[through[id]]
					i := slices.Index(members, id)
					members[0], members[i], id = id, members[0], members[0]
				}
				return true
			}
			for _, group := range led[queue[0]] {
				for _, member := range p.groups[group] {
					if _, seen := through[member]; !seen {
						through[member] = group
						queue = append(queue, member)
					}
				}
			}
		}
	}
	return false
}

// moveLeaderToZone passes one leadership to a zone that has at least two fewer, if the nodes stay as even.
// Otherwise a large cluster's first zone would lead every group.
func (p *placer) moveLeaderToZone() bool {
	byNode, byZone := map[transport.NodeID]int{}, map[string]int{}
	for _, members := range p.groups {
		byNode[members[0]]++
		byZone[p.zones[members[0]]]++
	}
	for _, members := range p.groups {
		for i, id := range members {
			if byNode[id] < byNode[members[0]] && byZone[p.zones[id]]+2 <= byZone[p.zones[members[0]]] {
				members[0], members[i] = id, members[0]
				return true
			}
		}
	}
	return false
}
