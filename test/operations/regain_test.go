package operations

import (
	"bytes"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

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
	var request client.JobRequest
	var first client.Reply
	problems := forkCatalog(t, cluster, func() {
		for seed := range uint64(2) {
			cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 300, Seed: seed + 2})
			days.Last++
			awaitAllMerged(cluster)
		}
		request = client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.01"}
		first, err = cluster.Admin.SubmitRaw(t.Context(), "job", request, time.Minute)
		must(t, err)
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
	if again, err := cluster.Admin.SubmitRaw(t.Context(), "job", request, time.Minute); again.Status != http.StatusOK || !bytes.Equal(again.Body, first.Body) {
		t.Errorf("the job on the lost loads gave %s, and now gives %s, %v", first.Body, again.Body, err)
	}
	days.Last++
	cluster.LoadMore("visits", synth.Spec{From: days.Last, Days: 1, Rows: 300, Seed: 4})
	wantAbout(before + 900)
}

func TestKnownALostLoadIsNotRegainedWhileTheOlderFilesAreWhole(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	for id := 1; id <= 3; id++ {
		cluster.AwaitMerged(id)
	}
	problems := forkCatalog(t, cluster, func() {
		cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 300})
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	dataset, err := cluster.Admin.Dataset(t.Context(), "visits")
	if must(t, err); dataset.Loaded[0].To != days.Last {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	if !strings.Contains(problems, "load visits") {
		t.Fatalf("the loss was not reported: %s", problems)
	}
	t.Skip("KNOWN BUG: a confirmed load is undone, though a node still has its files")
}
