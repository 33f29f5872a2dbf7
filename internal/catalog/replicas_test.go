package catalog_test

import (
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

func TestReplicasRiseAndEveryGroupGetsThem(t *testing.T) {
	c := catalogtest.New(t, 5, 2, 3).Catalog(1)
	raise := func(replicas, ready int) error {
		return c.SetReplicas(t.Context(), "admin", apitypes.Replicas{Replicas: replicas}, readyNodes([]transport.NodeID{1, 2, 3, 4, 5}[:ready]...))
	}
	must(t, c.RaiseRelease(t.Context(), catalog.ClusterActor, c.View(), catalog.Release040))
	before := c.View()
	wantCode(t, raise(2, 5), catalog.CodeInvalid)
	wantCode(t, raise(catalog.MaxReplicas+1, 5), catalog.CodeInvalid)
	wantCode(t, raise(5, 4), catalog.CodeTooFewNodes)
	for _, replicas := range []int{4, 5, 5} {
		must(t, raise(replicas, 5))
	}
	view := c.View()
	for group := range before.Placement {
		if members := slices.Compact(slices.Sorted(slices.Values(view.Placement[group]))); len(members) != 5 {
			t.Errorf("group %d is placed on %v", group, members)
		}
	}
	if view.Replicas != 5 || view.Arranged != before.Version+2 {
		t.Errorf("the cluster has %d replicas since version %d, and had 3 at version %d", view.Replicas, view.Arranged, before.Version)
	}
}

func readyNodes(ids ...transport.NodeID) func(*catalog.View) []transport.NodeID {
	return func(*catalog.View) []transport.NodeID { return ids }
}

func TestFewerReplicasAreOnlyOnReadyNodes(t *testing.T) {
	c := catalogtest.New(t, 5, 4, 5).Catalog(1)
	set := func(replicas int, mayLower bool, ready ...transport.NodeID) error {
		return c.SetReplicas(t.Context(), "admin", apitypes.Replicas{Replicas: replicas, MayLower: mayLower}, readyNodes(ready...))
	}
	wantCode(t, set(3, false, 1, 3, 5), catalog.CodeInvalid)
	wantCode(t, set(2, true, 1, 3, 5), catalog.CodeInvalid)
	wantCode(t, set(4, true, 1, 3, 5), catalog.CodeTooFewNodes)
	must(t, set(3, true, 1, 3, 5))
	view := c.View()
	for group, members := range view.Placement {
		if !slices.Equal(slices.Sorted(slices.Values(members)), []transport.NodeID{1, 3, 5}) {
			t.Errorf("group %d is placed on %v", group, members)
		}
	}
	if view.Replicas != 3 || len(view.NodesIn(catalog.Lost)) != 2 {
		t.Errorf("there are %d replicas on %+v", view.Replicas, view.Nodes)
	}
}

func TestNoEntryLowersTheReplicasBelowThree(t *testing.T) {
	for founded, want := range map[int]int{5: 3, 3: 3, 2: 2} {
		view := catalogtest.New(t, 5, 1, founded).Catalog(1).View()
		lowered, err := view.Apply(&catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: &catalogpb.Arrange{
			BaseVersion: view.Arranged, Nodes: []*catalogpb.Node{{Id: 6, State: uint32(catalog.Active)}}, Replicas: 1,
		}}})
		if must(t, err); lowered.Replicas != want {
			t.Errorf("%d replicas fell to %d", founded, lowered.Replicas)
		}
	}
}
