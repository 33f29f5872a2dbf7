package jobs

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestJobsRunAgainIfTheNodeThatWasDeletingTheirDatasetDies(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	watcher, err := client.New(client.Config{URLs: []string{c.Node(2).URL}, Token: c.AdminToken, RootCAs: c.Roots(), RetryFor: -1})
	clustertest.Must(t, err)
	defer watcher.Close()
	days := c.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2026, 1, 1), Days: 2, Rows: 100, Seed: 1})
	job := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: days.First, To: days.Last, Rho: "0.0001"}

	ctx, stop := context.WithCancel(t.Context())
	var deletion sync.WaitGroup
	defer deletion.Wait()
	deletion.Go(func() {
		defer stop()
		_ = c.Through(1).DeleteDataset(ctx, "visits")
	})
	for ctx.Err() == nil { // until the dataset is closed
		if _, err := watcher.Quote(ctx, job); strings.Contains(fmt.Sprint(err), "is being deleted") {
			break
		}
	}
	c.Kill(1)
	stop()
	clustertest.Await(t, func() error {
		if _, err = watcher.Query(t.Context(), job); apitypes.HasCode(err, "unknown_dataset") { // the deletion won the race
			return nil
		}
		return err
	})
	t.Logf("the deletion was cut off: %v", err == nil)
}
