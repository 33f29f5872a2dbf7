package layout

import (
	"maps"
	"math/rand/v2"
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// triesPerShard is the length of the search for even leaders, which takes some milliseconds for 40 shards.
const triesPerShard = 2000

// SpreadLeaders returns a placement with the same members, in which the shards' preferred leaders are even over
// the stripes as well as over nodes and zones. A job waits for every stripe, and leading takes a fifth of a small node.
// The result follows from its inputs alone, so all nodes agree on it.
func (l *Layout) SpreadLeaders(placement replica.Placement) replica.Placement {
	stripeOf := map[transport.NodeID]int{}
	for stripe, ranking := range l.Rankings {
		for _, node := range ranking[:l.Holders] {
			stripeOf[node] = stripe + 1
		}
	}
	if 2*len(l.Rankings)*l.Holders > 3*len(stripeOf) { // most nodes hold several stripes, which so share their leaders
		return placement
	}
	spread := maps.Clone(placement)
	shards := slices.DeleteFunc(slices.Sorted(maps.Keys(placement)), func(group replica.GroupID) bool { return group == catalog.Group })
	byNode, byStripe, byZone := map[transport.NodeID]int{}, map[int]int{}, map[string]int{}
	// add returns the leaders that then share the node, its stripe or its zone.
	add := func(node transport.NodeID, leaders int) int {
		stripe, zone := stripeOf[node], l.nodes[node-1].Zone
		byNode[node] += leaders
		byStripe[stripe] += leaders
		byZone[zone] += leaders
		return byNode[node] + byStripe[stripe] + byZone[zone]
	}
	for _, shard := range shards {
		spread[shard] = slices.Clone(placement[shard])
		add(spread[shard][0], 1)
	}
	// No move raises the sum of the counts' squares. One that keeps it is made too, since it may open one that lowers it.
	random := rand.NewPCG(1, 1)
	for range triesPerShard * len(shards) {
		members := spread[shards[random.Uint64()%uint64(len(shards))]]
		next := random.Uint64() % uint64(len(members))
		if others := add(members[0], -1); others > 0 && others >= add(members[next], 0) {
			members[0], members[next] = members[next], members[0]
		}
		add(members[0], 1)
	}
	return spread
}
