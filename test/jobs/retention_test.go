package jobs

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestADroppedAnswerIsFinalFreeAndNoLoss(t *testing.T) {
	cluster, days := start(t, 2, 40, schema.Immediate)
	request := client.JobRequest{SQL: "SELECT MEDIAN(age) FROM visits", From: days.First, To: days.Last, Rho: "0.125"}
	cluster.Run("dataset", "tables", "visits", "--declare", "count by sex", "--rho", "0.25")
	fromTables := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Error: "1000"}
	awaitFree(t, cluster.Admin, fromTables)
	paid := submit(t, cluster.Admin, "paid", request, http.StatusOK)
	reused := submit(t, cluster.Admin, "reused", request, http.StatusOK)

	if output, err := cluster.Command("retention", "--answers", "1s").CombinedOutput(); err == nil {
		t.Fatalf("without --yes: %s", output)
	}
	cluster.Run("retention", "--answers", "1s", "--yes")
	for node := 1; node <= 3; node++ {
		for id, charged := range map[string]string{"paid": "0.125", "reused": "0"} {
			clustertest.Await(t, func() error {
				job, err := cluster.Through(node).Submit(t.Context(), id, request, 0)
				if err == nil && (job.State != client.Dropped || job.Reason.Code != "answer_dropped" || job.Charged.String() != charged) {
					return fmt.Errorf("got %s", job.Raw)
				}
				return err
			})
		}
	}
	if _, err := cluster.Admin.Run(t.Context(), "paid", count(days, "0.5"), nil); !apitypes.HasCode(err, "id_reused") {
		t.Errorf("another request under its ID got %v", err)
	}
	wantSpent(t, cluster, days, "0.375")

	// No node has read a table yet, so this reads them from the store.
	if reply := submit(t, cluster.Admin, "tables", fromTables, http.StatusOK); !bytes.Contains(reply.Body, []byte(`"charged":0,`)) {
		t.Errorf("got %s", reply.Body)
	}
	quote, err := cluster.Admin.Quote(t.Context(), request)
	if err != nil || quote.Reused {
		t.Errorf("the quote is %+v, with %v", quote, err)
	}
	cluster.Run("retention", "--answers", "forever")
	submit(t, cluster.Admin, "again", request, http.StatusOK)
	wantSpent(t, cluster, days, "0.5")

	answers := fmt.Appendf(nil, "%s\n%s\n%s%s", paid.Body, reused.Body, cluster.Run("jobs", "export"), cluster.Run("audit", "receipts", "visits"))
	if failures := verifiers(t, cluster, "visits", nil, answers); strings.Join(failures, "") != "" {
		t.Error(failures)
	}
	cluster.AwaitHealthy()
}
