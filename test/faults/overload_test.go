package faults

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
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
		schema                              = "name: ward\ncap: {rho: 1000000}\nunlock: immediate\nsize: {patients: 1500, rows: 200000000}\n" +
			"unit: {column: p, rows_per_day: 1, days_per_year: 3, burst: 2}\nday: {column: t}\ncolumns: {x: {type: boolean}}\n"
		returns = "SELECT COUNT(DISTINCT a.p) FROM ward a WHERE EXISTS (SELECT 1 FROM ward b WHERE b.p = a.p AND b.t > a.t)"
	)
	c, first := clustertest.Start(t, clustertest.Options{Nodes: nodes, Replicas: 3}), day.Date(2024, 1, 1)
	c.AuditAtEnd()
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

	// floodBeside has each client send two jobs, and does something once a few of them are answered.
	floodBeside := func(fault func()) {
		var analysts sync.WaitGroup
		defer analysts.Wait()
		ended := make(chan struct{}, 2*clients)
		for range clients {
			analysts.Go(func() {
				for range 2 {
					job, err := c.Admin.Query(t.Context(), client.JobRequest{SQL: returns, From: first, To: first + 1, Rho: "200", Reuse: new(false)})
					if ended <- struct{}{}; err != nil || fmt.Sprint(job.Rows[0][0]) != fmt.Sprint(returning) {
						t.Errorf("a job gives %+v, with %v", job, err)
					}
				}
			})
		}
		for range clients / 10 {
			<-ended
		}
		fault()
	}
	floodBeside(func() { c.Kill(nodes) })
	floodBeside(func() { c.Restart(nodes) })
	c.AwaitHealthy()
	floodBeside(func() { c.Signal(nodes, syscall.SIGSTOP) })
	floodBeside(func() { c.Signal(nodes, syscall.SIGCONT) })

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
