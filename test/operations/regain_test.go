package operations

import (
	"math"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// With so many nodes, the two that are left after the rollback don't hold every bucket.
const regainingNodes = 9

func awaitAllMerged(cluster *clustertest.Cluster) {
	for id := 1; id <= regainingNodes; id++ {
		cluster.AwaitMerged(id)
	}
}

func TestARollbackOfTheCatalogLosesNoEarlierRow(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: regainingNodes, Replicas: 3})
	days := loadVisits(t, cluster)
	awaitAllMerged(cluster)
	before, err := count(t.Context(), cluster.Admin, days)
	must(t, err)
	problems := forkCatalog(t, cluster, func() {
		for seed := range uint64(2) {
			cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 300, Seed: seed + 2})
			days.Last++
			awaitAllMerged(cluster)
		}
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	if !strings.Contains(problems, "load visits") {
		t.Fatalf("no load was rolled back: %s", problems)
	}
	wantAbout := func(want float64) {
		t.Helper()
		if got, err := count(t.Context(), cluster.Admin, days); err != nil || math.Abs(got-want) > 50 {
			t.Fatalf("the count is %v, want %v: %v", got, want, err)
		}
	}
	wantAbout(before + 600)
	days.Last++
	cluster.LoadMore("visits", synth.Spec{From: days.Last, Days: 1, Rows: 300, Seed: 4})
	wantAbout(before + 900)
}
