package catalog_test

import (
	"slices"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func TestReplicasOnlyRiseAndEveryGroupGetsThem(t *testing.T) {
	c := catalogtest.New(t, 5, 2, 3).Catalog(1)
	raise := func(replicas, ready int) error {
		return c.RaiseReplicas(t.Context(), "admin", replicas, func(*catalog.View) int { return ready })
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
