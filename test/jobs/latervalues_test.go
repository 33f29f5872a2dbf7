package jobs

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAnErasureCancelsNoJobThatWaitedWhileAValueWasAdded(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 7, schema.Paced)
	request := client.JobRequest{SQL: "SELECT region, COUNT(*) FROM visits GROUP BY region", From: days.First, To: days.Last, Rho: "0.9"}
	submit(t, cluster.Admin, "waits", request, http.StatusAccepted)
	addRegion(t, cluster)
	list := filepath.Join(t.TempDir(), "erase.csv")
	clustertest.Must(t, os.WriteFile(list, []byte("patient_id\nP17\n"), 0o600))
	cluster.Run("erase", "visits", "--patients", list)
	cluster.Run("dataset", "unlock", "visits", "--from", days.First.String(), "--to", days.Last.String(), "--fraction", "1")
	_, err := cluster.Admin.Run(t.Context(), "waits", request, nil)
	clustertest.Must(t, err)
}
