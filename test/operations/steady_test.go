package operations

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// Each load is large, and ends before the last is merged, so no moment has every row in its place.
func TestARemovalAndAWaitForHealthEndUnderSteadyLoads(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 2, Replicas: 1})
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 70, Rows: 200}
	days := cluster.LoadVisits(synth.Schema(), spec)
	cluster.AwaitHealthy()
	cluster.Run("cluster", "drain", "2")
	began, version := time.Now(), cluster.AwaitHealthy().Nodes[0].CatalogVersion

	generator, err := synth.New(spec)
	must(t, err)
	path := filepath.Join(t.TempDir(), "visits.csv")
	must(t, generator.WriteFile(path, nil))
	cluster.LoadMore("visits", spec)
	ctx, stop := context.WithCancel(t.Context())
	var loads sync.WaitGroup
	defer loads.Wait()
	defer stop()
	loads.Go(func() {
		for ctx.Err() == nil { // a load may fail at the removal
			_, _ = load.File(ctx, cluster.Admin, "visits", path, load.Options{From: days.First, To: days.Last, AllowFewer: true})
		}
	})

	clustertest.Await(t, func() error {
		if status, err := cluster.Admin.StatusSince(t.Context(), began, version); !clustertest.IsSound(status) {
			return fmt.Errorf("the problems are %q, %w", status.Problems, err)
		}
		return nil
	})
	cluster.Run("cluster", "remove", "2", "--wait", clustertest.Patience.String())
	cluster.Wait(2)
	stop()
	cluster.AwaitHealthy()
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.01"}
	if reply, err := cluster.Admin.SubmitRaw(t.Context(), "job", request, time.Minute); reply.Status != http.StatusOK {
		t.Errorf("a job got %d %s, %v", reply.Status, reply.Body, err)
	}
}
