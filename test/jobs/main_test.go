// Package jobs tests the main job on clusters of real processes.
package jobs

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const countSQL = "SELECT sex, COUNT(*) FROM visits GROUP BY sex"

// start returns a cluster whose visits have a cap of rho 1, and their days.
func start(t *testing.T, shards, days int, unlock schema.Unlock) (*clustertest.Cluster, day.Range) {
	cluster := clustertest.Start(t, clustertest.Options{Shards: shards})
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.One}, unlock
	return cluster, cluster.LoadVisits(visits, synth.Spec{From: day.Date(2024, 1, 1), Days: days, Rows: 100 * days, Seed: 1})
}

func count(days day.Range, rho json.Number) client.JobRequest {
	return client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: rho, Reuse: new(false)}
}

func last(n int, days day.Range) day.Range {
	return day.Range{First: days.Last - day.Day(n-1), Last: days.Last}
}

// wantSpent requires each loaded day to have spent this much and to hold nothing.
func wantSpent(t *testing.T, cluster *clustertest.Cluster, days day.Range, spent string) {
	t.Helper()
	budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
	clustertest.Must(t, err)
	if len(budget.Blocks) != days.Len() {
		t.Fatalf("%s has %d blocks", days, len(budget.Blocks))
	}
	for _, block := range budget.Blocks {
		if block.Spent.String() != spent || block.Held != 0 || block.Spent > block.Unlocked || block.Unlocked > block.Cap {
			t.Fatalf("want %s spent, got %+v", spent, block)
		}
	}
}

func submit(t *testing.T, through *client.Client, id string, request client.JobRequest, status int) client.Reply {
	t.Helper()
	reply, err := through.SubmitRaw(t.Context(), id, request, 0)
	clustertest.Must(t, err)
	if reply.Status != status {
		t.Fatalf("job %s got %d, not %d: %s", id, reply.Status, status, reply.Body)
	}
	return reply
}

// refusalWithOffer submits a request under new IDs until its refusal has an offer, which a busy node may not make in time.
func refusalWithOffer(t *testing.T, through *client.Client, request client.JobRequest) (id string, refusal *client.Error) {
	t.Helper()
	clustertest.Await(t, func() error {
		id = client.NewID()
		refusal, _ = errors.AsType[*client.Error](submit(t, through, id, request, http.StatusUnprocessableEntity).Err())
		if refusal.Offer == nil {
			return fmt.Errorf("%s gets no offer: %w", request.SQL, refusal)
		}
		return nil
	})
	return id, refusal
}
