package node

import (
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

func TestOnlyTheRemovedEndOfACallStops(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	_, err := cluster.Catalog(1).Arrange(t.Context(), "admin", func(nodes []catalog.Node) ([]catalog.Node, error) {
		nodes[1].State = catalog.Removed
		return nodes, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	cluster.Transport(1).Exclude([]transport.NodeID{2})
	for from, want := range map[transport.NodeID]error{1: nil, 2: ErrRemoved} {
		var stopped error
		watch := removalWatch{cluster.Transport(from), &node{catalog: cluster.Catalog(from)}, func(cause error) { stopped = cause }}
		if _, err := watch.Call(t.Context(), 3-from, transport.Catalog, nil); err != transport.ErrExcluded || stopped != want {
			t.Errorf("node %d's call failed with %v, and it stopped with %v", from, err, stopped)
		}
	}
}
