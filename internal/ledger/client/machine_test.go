package client

import (
	"slices"
	"testing"

	"ration/internal/catalog"
)

func TestDrainingNodesAreGivenJobsOnlyIfNoOtherIsUp(t *testing.T) {
	view := &catalog.View{Nodes: []catalog.Node{{ID: 1, State: catalog.Draining}, {ID: 2, State: catalog.Active}}}
	if got := workers(view, func(uint32) bool { return true }); !slices.Equal(got, []uint32{2}) {
		t.Errorf("with both up, jobs go to %v", got)
	}
	if got := workers(view, func(node uint32) bool { return node == 1 }); !slices.Equal(got, []uint32{1}) {
		t.Errorf("with the active node down, jobs go to %v", got)
	}
}
