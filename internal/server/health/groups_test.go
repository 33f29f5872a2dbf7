package health

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// The shard was on nodes 4 to 6. They are lost, so it is wanted on nodes that never had it.
func TestAShardIsNotFrozenWhileSilentNodesMayHaveItsMajority(t *testing.T) {
	view := &catalog.View{Version: 9, Members: catalog.Members{Shards: 1, Replicas: 3, Placement: replica.Placement{1: {1, 2, 3}}}}
	for id := range transport.NodeID(6) {
		view.Nodes = append(view.Nodes, catalog.Node{ID: id + 1})
	}
	for silent, want := range []bool{true, true, false, false} {
		reports := make([]Report, 6)
		for i := range 6 - silent {
			reports[i].Node = apitypes.NodeStatus{Up: true}
		}
		if got := Frozen(view, 1, reports); got != want {
			t.Errorf("with %d nodes silent, frozen is %v", silent, got)
		}
	}
}

func TestAShardThatNoNodeReportsMayBeOnAnyNode(t *testing.T) {
	view := &catalog.View{Version: 9, Members: catalog.Members{Shards: 1, Replicas: 3, Placement: replica.Placement{0: {1}, 1: {1, 2, 3}}}}
	reports := make([]Report, 6)
	for id := range transport.NodeID(6) {
		view.Nodes = append(view.Nodes, catalog.Node{ID: id + 1})
		reports[id].Node.Up = true
	}
	reports[0].Replicas = []replica.Status{{Leading: true, Leader: 1, Applied: 9, Members: []replica.Member{{Node: 1}}}}
	_, found := Summarize(view, nil, reports)
	if atStake, err := found.CheckRemoval(4, Nothing); atStake != Replicas || err == nil {
		t.Errorf("%q are at stake, among %q", atStake, found.Texts())
	}
}
