package answerstore

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func viewOf(nodes, zones, replicas int) *catalog.View {
	view := &catalog.View{Members: catalog.Members{Replicas: replicas}}
	for i := range nodes {
		view.Nodes = append(view.Nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % zones)})
	}
	return view
}

func TestLayoutIsEvenAndANewNodeMovesLittleElse(t *testing.T) {
	for _, size := range []struct{ nodes, zones, replicas int }{{3, 1, 3}, {9, 3, 3}, {40, 5, 5}, {200, 5, 5}} {
		before := Layout(viewOf(size.nodes, size.zones, size.replicas))
		after := Layout(viewOf(size.nodes+1, size.zones, size.replicas))
		load, moved := make([]int, size.nodes), 0
		for stripe := range stripes {
			zones := map[int]bool{}
			for _, node := range before.Keepers(stripe) {
				load[node-1]++
				zones[int(node-1)%size.zones] = true
				if !slices.Contains(after.Keepers(stripe), node) {
					moved++
				}
			}
			if len(zones) != min(size.zones, size.replicas) {
				t.Errorf("%+v: %v lies in %d zones", size, before.Keepers(stripe), len(zones))
			}
		}
		share := stripes * size.replicas / size.nodes
		t.Logf("%+v: nodes keep %d to %d stripes, and %d move", size, slices.Min(load), slices.Max(load), moved)
		if slices.Min(load) == 0 || slices.Max(load) > share+2 || moved > 4*share {
			t.Fail()
		}
	}
}
