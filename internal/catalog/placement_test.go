package catalog

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/cluster/transport"
)

func activeNodes(count, zones int) (nodes []Node) {
	for i := range count {
		nodes = append(nodes, Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % zones)})
	}
	return nodes
}

// placeEvenly places the groups, checks the result, and counts the replicas that moved.
func placeEvenly(t *testing.T, nodes []Node, current [][]transport.NodeID, replicas, zones int) (placed [][]transport.NodeID, moves int) {
	t.Helper()
	placed, err := place(nodes, current, replicas)
	if err != nil {
		t.Fatal(err)
	}
	held, led := map[transport.NodeID]int{}, map[transport.NodeID]int{}
	for _, node := range nodes {
		if node.State == Active {
			held[node.ID], led[node.ID] = 0, 0
		}
	}
	for group, members := range placed {
		if len(slices.Compact(slices.Sorted(slices.Values(members)))) != replicas {
			t.Fatalf("group %d is on %v", group, members)
		}
		led[members[0]]++
		inZone := map[string]int{}
		for _, id := range members {
			held[id]++
			if inZone[nodes[id-1].Zone]++; nodes[id-1].State != Active || inZone[nodes[id-1].Zone] > (replicas+zones-1)/zones {
				t.Fatalf("group %d is on %v: a node is out of service, or a zone crowded", group, members)
			}
			if !slices.Contains(current[group], id) {
				moves++
			}
		}
	}
	// Zones of unequal size get equal numbers of a group's replicas, so their
	// nodes' shares must differ.
	for a := range held {
		for b := range held {
			allowed := 2
			if nodes[a-1].Zone == nodes[b-1].Zone {
				allowed = 1
			}
			if held[a]-held[b] > allowed || led[a]-led[b] > 1 {
				t.Fatalf("nodes %d and %d hold %d and %d replicas, and lead %d and %d", a, b, held[a], held[b], led[a], led[b])
			}
		}
	}
	return placed, moves
}

func TestPlacementIsEvenAndMovesLittle(t *testing.T) {
	for _, c := range []struct{ nodes, groups, replicas, zones int }{
		{3, 2, 3, 1}, {3, 41, 3, 1}, {5, 41, 3, 1}, {12, 9, 3, 3}, {40, 41, 5, 4}, {200, 41, 5, 1}, {200, 41, 5, 5},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			nodes := activeNodes(c.nodes+1, c.zones)
			placed, _ := placeEvenly(t, nodes[:c.nodes], make([][]transport.NodeID, c.groups), c.replicas, c.zones)
			if again, _ := placeEvenly(t, nodes[:c.nodes], placed, c.replicas, c.zones); !slices.EqualFunc(placed, again, slices.Equal) {
				t.Errorf("placing again changed %v to %v", placed, again)
			}
			share := (c.groups*c.replicas + c.nodes - 1) / c.nodes
			placed, added := placeEvenly(t, nodes, placed, c.replicas, c.zones)
			nodes[0].State = Draining
			_, drained := placeEvenly(t, nodes, placed, c.replicas, c.zones)
			t.Logf("a node's share is %d; adding one moved %d, and draining one %d", share, added, drained)
			if max(added, drained) > share+1 {
				t.Error("too many moves")
			}
		})
	}
}

func TestPlacementNeedsANodeForEachReplica(t *testing.T) {
	nodes := activeNodes(3, 1)
	nodes[1].State = Lost
	if _, err := place(nodes, make([][]transport.NodeID, 2), 3); err == nil {
		t.Error("3 replicas were placed on 2 nodes")
	}
}

func TestReplacingADeadZoneSpreadsEveryGroupAgain(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, dead := range []NodeState{Active, Lost} { // the cluster may have given the zone up by then
			var nodes []Node
			for i := range 12 {
				nodes = append(nodes, Node{ID: transport.NodeID(i + 1), Zone: string("abc"[i%3])})
			}
			groups := make([][]transport.NodeID, 41)
			arrange := func() {
				var err error
				if groups, err = place(nodes, groups, replicas); err != nil {
					t.Fatal(err)
				}
			}
			arrange()
			for i := 2; i < 12; i += 3 {
				nodes[i].State = dead
			}
			arrange()
			for i := 2; i < 12; i += 3 {
				nodes[i].State = Draining
				nodes = append(nodes, Node{ID: transport.NodeID(len(nodes) + 1), Zone: "d"})
				arrange()
			}
			for _, members := range groups {
				inZone := map[string]int{}
				for _, id := range members {
					if inZone[nodes[id-1].Zone]++; 2*inZone[nodes[id-1].Zone] > replicas {
						t.Fatalf("one zone has most of %v", members)
					}
				}
			}
		}
	}
}

func TestEachZoneOfALargeClusterLeadsItsShare(t *testing.T) {
	placed, _ := placeEvenly(t, activeNodes(200, 5), make([][]transport.NodeID, 41), 5, 5)
	led := map[transport.NodeID]int{}
	for _, members := range placed {
		led[(members[0]-1)%5]++
	}
	for zone, groups := range led {
		if groups > 9 {
			t.Errorf("zone %d leads %d of 41 groups", zone, groups)
		}
	}
}
