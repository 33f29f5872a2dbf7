package node

import (
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func TestAnyOtherRunningNodeOfAnOlderReleaseKeepsTheVaultsKeyInUse(t *testing.T) {
	nodes := []catalog.Node{{ID: 1, State: catalog.Draining}, {ID: 2, State: catalog.Draining}}
	reports := slices.Repeat([]report{{Node: apitypes.NodeStatus{Up: true, Release: uint32(catalog.Release040)}}}, 2)
	for count, isRefused := range map[int]bool{1: false, 2: true} {
		if err := checkKeyCanBeReplaced(&catalog.View{Vault: new(catalog.Vault), Nodes: nodes[:count]}, reports, 1); (err != nil) != isRefused {
			t.Errorf("with %d such nodes, a removal gets %v", count, err)
		}
	}
}
