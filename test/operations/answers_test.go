package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAnswersOutlastEveryDiskAndNodeThatFirstHadThem(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100}
	days := cluster.LoadVisits(synth.Schema(), spec)
	submit := func(through, job int) []byte {
		sql := fmt.Sprintf("%s WHERE age > %d", countSQL, job)
		request := client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: "0.0001"}
		reply, err := cluster.Through(through).SubmitRaw(t.Context(), fmt.Sprint("job", job), request, 0)
		if err != nil || reply.Status != http.StatusOK {
			t.Fatalf("job %d: %d %s: %v", job, reply.Status, reply.Body, err)
		}
		return reply.Body
	}
	var answers [][]byte
	for job := range 30 {
		answers = append(answers, submit(1, job))
	}
	// The rows go once no charge pins them, and then no answer can be computed again.
	old := cluster.AwaitMerged(1)
	cluster.LoadMore("visits", spec)
	awaitDeletion(t, old)

	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
		must(t, os.RemoveAll(cluster.Node(id).Dir))
		cluster.Restart(id)
		cluster.AwaitHealthy()
	}
	for id := 1; id <= 2; id++ {
		cluster.Run("cluster", "add", "--dir", cluster.Dir, "--replace", fmt.Sprint(id))
		cluster.Restart(3 + id)
		cluster.Run("cluster", "remove", fmt.Sprint(id))
	}
	cluster.Kill(3)
	for job, want := range answers {
		if got := submit(4, job); !bytes.Equal(got, want) {
			t.Errorf("job %d had %s, and now has %s", job, want, got)
		}
	}
}
