package restore

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

// One answer is stored before the vault is attached, and one after. Neither has a seed.
func TestLargeFreeAnswersOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{Shards: 2})
	submit := func(name string) []byte {
		request := client.JobRequest{
			SQL: fmt.Sprintf("SELECT facility, age, sex, COUNT(*) AS %s FROM visits GROUP BY 1, 2, 3", name), From: loaded.First, To: loaded.Last, Rho: "0.000001",
		}
		got, err := cluster.Admin.Run(t.Context(), name, request, nil)
		if must(t, err); (got.Charged == 0) == (name == "whole") {
			t.Fatalf("the job %s paid %s", name, got.Charged)
		}
		reply, err := cluster.Admin.SubmitRaw(t.Context(), name, request, 0)
		if must(t, err); reply.Status != http.StatusOK {
			t.Fatalf("the job %s got %d %s", name, reply.Status, reply.Body)
		}
		return reply.Body
	}
	bodies := map[string][]byte{"whole": submit("whole"), "early": submit("early")}
	cluster.Run("vault", "attach", "file://"+t.TempDir(), "--dir", cluster.Dir, "--allowance", "none")
	cluster.AwaitHealthy()
	bodies["late"] = submit("late")
	if said := cluster.Run("vault", "drill", "--config", cluster.ConfigDir(1)); !strings.Contains(said, " 3 answers") {
		t.Errorf("the drill said:\n%s", said)
	}

	each(nodes, cluster.Kill)
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	cluster.AwaitHealthy()
	for name, body := range bodies {
		if !bytes.Equal(submit(name), body) {
			t.Errorf("a retry of %s has other bytes", name)
		}
	}
}
