package health

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func TestALostNodeThatHoldsUpAnUpgradeIsAProblem(t *testing.T) {
	upgraded := Report{Node: apitypes.NodeStatus{Up: true, Release: uint32(catalog.ThisRelease)}}
	for release, want := range map[catalog.Release]int{catalog.Release030: 1, catalog.Release040: 1, catalog.ThisRelease: 0} {
		view := &catalog.View{Release: release, Members: catalog.Members{Nodes: []catalog.Node{{ID: 1, State: catalog.Active}, {ID: 2, State: catalog.Lost}}}}
		if got := checkMigrations(view, []Report{upgraded, {}}).Texts(); len(got) != want {
			t.Errorf("under release %d, got %q", release, got)
		}
	}
}
