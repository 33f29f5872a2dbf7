package jobs

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func oneRegion(days day.Range) client.JobRequest {
	return client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE region = 'R02'", From: days.First, To: days.Last, Rho: "0.2"}
}

// awaitNoneWaiting reads only the list of a user's jobs, since to ask after a job would have it tried.
func awaitNoneWaiting(t *testing.T, cluster *clustertest.Cluster, token string) {
	t.Helper()
	clustertest.Await(t, func() error {
		jobs := cluster.Command("jobs")
		jobs.Env = append(jobs.Env, "RATION_TOKEN="+token)
		listed, err := jobs.Output()
		if err == nil && strings.Contains(string(listed), "waiting") {
			return errors.New(string(listed))
		}
		return err
	})
}

func TestAJobThatDoesNotFitBecomesFreeAfterItsColumnGainsAValue(t *testing.T) {
	t.Parallel()
	for source, isShared := range map[string]bool{"a whole answer": false, "a shared table": true} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			cluster, days := start(t, 1, 1, schema.Paced)
			grace, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
			clustertest.Must(t, err)
			other, row, whole := cluster.Admin.WithToken(grace.Token), oneRegion(days), oneRegion(days)
			if cluster.Run("dataset", "policy", "visits", "--weight", "admin=100", "--weight", "grace=0.1"); isShared {
				row.Rho = "0.05"
				cluster.Run("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", "1000")
			}
			submit(t, other, "row", row, http.StatusAccepted)
			if addRegion(t, cluster); isShared {
				cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by region", "--rho", "0.3")
			} else {
				whole.SQL = "SELECT region, COUNT(*) FROM visits GROUP BY region"
				submit(t, cluster.Admin, "whole", whole, http.StatusOK)
			}
			awaitNoneWaiting(t, cluster, grace.Token)
			if got, err := other.Run(t.Context(), "row", row, nil); err != nil || got.Charged != 0 {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}

func TestAJobWaitsForASharedTableThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	cluster, visits := clustertest.Start(t, clustertest.Options{Nodes: 1}), synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.One}, schema.Immediate
	days := cluster.LoadVisits(visits, synth.Spec{From: day.Date(2024, 1, 1), Days: 1, Rows: 100, Seed: 1})
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by region", "--rho", "0.3")
	awaitFree(t, cluster.Admin, oneRegion(days))
	cluster.Stop(1) // so that it forgets the cells
	cluster.Restart(1)
	cluster.AwaitHealthy()
	path := filepath.Join(cluster.Node(1).Dir, "answers", "0000000001.answers")
	sound, err := os.ReadFile(path)
	clustertest.Must(t, errors.Join(err, os.WriteFile(path, make([]byte, len(sound)), 0o600)))
	submit(t, cluster.Admin, "row", oneRegion(days), http.StatusAccepted)
	cluster.Stop(1) // the job's own node is not needed
	clustertest.Must(t, os.WriteFile(path, sound, 0o600))
	cluster.Restart(1)
	_, err = cluster.Admin.Run(t.Context(), "row", oneRegion(days), nil)
	clustertest.Must(t, err)
	wantSpent(t, cluster, days, "0.3")
}

func TestANearlyAccurateAnswerHidesNoExcerptFromAWaitingJob(t *testing.T) {
	t.Parallel()
	for name, isFirst := range map[string]bool{"it comes before the job": true, "it comes after": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, days := start(t, 1, 1, schema.Paced)
			grace, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
			clustertest.Must(t, err)
			cluster.Run("dataset", "policy", "visits", "--weight", "admin=100", "--weight", "grace=0.1")
			const counts = "COUNT(*), COUNT(*) FILTER (WHERE age > 17) FROM visits "
			other, row := cluster.Admin.WithToken(grace.Token), oneRegion(days)
			row.SQL, row.Rho = "SELECT "+counts+"WHERE region = 'R02'", "0.101"
			nearly, whole := row, row
			nearly.Rho, whole.SQL, whole.Rho = "0.1", "SELECT region, "+counts+"GROUP BY region", "0.15"
			if isFirst {
				submit(t, cluster.Admin, "nearly", nearly, http.StatusOK)
			}
			submit(t, other, "row", row, http.StatusAccepted)
			submit(t, cluster.Admin, "nearly", nearly, http.StatusOK)
			submit(t, cluster.Admin, "whole", whole, http.StatusOK)
			awaitNoneWaiting(t, cluster, grace.Token)
			if got, err := other.Run(t.Context(), "row", row, nil); err != nil || got.Charged != 0 {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}
