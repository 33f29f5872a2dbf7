package operations

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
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

func TestALostLoadIsRegainedThoughTheOlderFilesAreWhole(t *testing.T) {
	regainBesideWholeFiles(t, func(cluster *clustertest.Cluster, holder int, days day.Range) (last day.Day) {
		for seed, of := range []day.Day{days.Last + 1, days.First, days.Last + 2} { // the last may be left unmerged
			cluster.AwaitMerged(holder)
			cluster.LoadMore("visits", synth.Spec{From: of, Days: 1, Rows: 5000, Seed: uint64(seed) + 2})
		}
		return days.Last + 2
	})
}

func TestALostLoadIsRegainedThoughItsBucketsWereCut(t *testing.T) {
	regainBesideWholeFiles(t, func(cluster *clustertest.Cluster, holder int, days day.Range) (last day.Day) {
		cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 5000, Seed: 2})
		cluster.AwaitMerged(holder)
		larger := synth.Schema()
		larger.Cap, larger.Unlock = privacy.Cap{Rho: privacy.MaxRho}, schema.Immediate
		stated := schema.Of(larger)
		stated.Size = schema.Size{Patients: 16_000_000, Rows: 16_000_000}
		_, err := cluster.Admin.UpdateDataset(t.Context(), stated)
		must(t, err)
		clustertest.Await(t, func() error {
			if now := len(cluster.AwaitMerged(holder)); now < 2*catalog.FirstBuckets {
				return fmt.Errorf("there are %d manifests", now)
			}
			return nil
		})
		return days.Last + 1
	})
}

// regainBesideWholeFiles loses some loads, whose files only one node keeps, and wants their rows without that node.
func regainBesideWholeFiles(t *testing.T, load func(cluster *clustertest.Cluster, holder int, days day.Range) (last day.Day)) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	for id := 1; id <= 3; id++ {
		cluster.AwaitMerged(id)
	}
	holder := int(cluster.AwaitHealthy().Shards[0].Wanted[2]) // which forkCatalog only stops
	var want float64
	forkCatalog(t, cluster, func() {
		days.Last = load(cluster, holder, days)
		var err error
		want, err = count(t.Context(), cluster.Admin, days)
		must(t, err)
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	clustertest.Await(t, func() error {
		if dataset, err := cluster.Admin.Dataset(t.Context(), "visits"); err != nil || dataset.Loaded[0].To != days.Last {
			return fmt.Errorf("the loaded days are %v, %w", dataset.Loaded, err)
		}
		return nil
	})
	cluster.Kill(holder)
	if got, err := count(t.Context(), cluster.Admin, days); err != nil || math.Abs(got-want) > 100 {
		t.Fatalf("the count is %v, want %v: %v", got, want, err)
	}
	cluster.Restart(holder)
	acknowledgeUntilHealthy(t, cluster)
}
