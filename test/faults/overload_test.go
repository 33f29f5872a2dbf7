package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// Each group of the dataset is on half of the nodes, so its cohort jobs need places from the last node.
func TestAFloodOfCohortJobsIsHeldBackAndAnsweredWhileUshersFail(t *testing.T) {
	t.Parallel()
	const (
		nodes, clients, patients, returning = 6, 150, 1500, 600
		schema                              = "name: ward\ncap: {rho: 100000000}\nunlock: immediate\nsize: {patients: 1500, rows: 200000000}\n" +
			"unit: {column: p, rows_per_day: 1, days_per_year: 8, burst: 4}\nday: {column: t}\ncolumns: {x: {type: boolean}}\n"
		returns = "SELECT COUNT(DISTINCT a.p) FROM ward a WHERE EXISTS (SELECT 1 FROM ward b WHERE b.p = a.p AND b.t > a.t)"
	)
	c, first := clustertest.Start(t, clustertest.Options{Nodes: nodes, Replicas: 3}), day.Date(2024, 1, 1)
	rows := []byte("p,t,x\n")
	for i := range patients + returning {
		rows = fmt.Appendf(rows, "%d,%s,true\n", i%patients, first+day.Day(i/patients))
	}
	schemaPath, rowsPath := filepath.Join(t.TempDir(), "schema"), filepath.Join(t.TempDir(), "rows")
	clustertest.Must(t, os.WriteFile(schemaPath, []byte(schema), 0o600))
	clustertest.Must(t, os.WriteFile(rowsPath, rows, 0o600))
	c.Run("dataset", "create", schemaPath)
	_, err := load.File(t.Context(), c.Admin, "ward", rowsPath, load.Options{From: first, To: first + 1, AllowFewer: true})
	clustertest.Must(t, err)
	c.AwaitHealthy()

	ctx, stop := context.WithCancel(t.Context())
	var analysts sync.WaitGroup
	defer analysts.Wait()
	defer stop()
	var answers atomic.Int64
	for range clients {
		analysts.Go(func() {
			for ; ctx.Err() == nil; answers.Add(1) {
				job, err := c.Admin.Query(t.Context(), client.JobRequest{SQL: returns, From: first, To: first + 1, Rho: "200", Reuse: new(false)})
				if err != nil || fmt.Sprint(job.Rows[0][0]) != fmt.Sprint(returning) {
					t.Errorf("a job gives %+v, with %v", job, err)
					return
				}
			}
		})
	}
	awaitMore := func() {
		wanted := answers.Load() + 2*clients
		clustertest.Await(t, func() error {
			if got := answers.Load(); got < wanted {
				return fmt.Errorf("%d jobs were answered, of %d", got, wanted)
			}
			return nil
		})
	}
	awaitMore()
	c.Kill(nodes)
	awaitMore()
	c.Restart(nodes)
	c.AwaitServing(nodes)
	awaitMore()
	c.Signal(nodes, syscall.SIGSTOP)
	awaitMore()
	c.Signal(nodes, syscall.SIGCONT)
	awaitMore()

	var metrics []byte
	for id := 1; id < nodes; id++ {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Node(id).URL+"/metrics", nil)
		clustertest.Must(t, err)
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response, err := http.DefaultClient.Do(request)
		clustertest.Must(t, err)
		body, err := io.ReadAll(response.Body)
		clustertest.Must(t, cmp.Or(err, response.Body.Close()))
		metrics = append(metrics, body...)
	}
	if !regexp.MustCompile(`(?m)^ration_jobs_held_back_total [1-9]`).Match(metrics) {
		t.Error("no job was held back")
	}
}
