package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// Each load of the last day has one more patient than the one before, so an answer says which load it pinned.
func TestCohortsInLanesStayExactWhileNodesDieAndLoseTheirSegments(t *testing.T) {
	t.Parallel()
	const (
		everybody, firstCount = 1500, 600
		schema                = "name: ward\ncap: {rho: 1000000}\nunlock: immediate\nunit: {column: p, rows_per_day: 1, days_per_year: 8, burst: 4}\nday: {column: t}\ncolumns: {x: {type: boolean}}\n"
		returns               = "SELECT COUNT(DISTINCT a.p) FROM ward a WHERE EXISTS (SELECT 1 FROM ward b WHERE b.p = a.p AND b.t > a.t)"
	)
	c, first := clustertest.Start(t, clustertest.Options{Nodes: 3}), day.Date(2024, 1, 1)
	c.AuditAtEnd()
	file := func(text []byte) string {
		path := filepath.Join(t.TempDir(), "file")
		clustertest.Must(t, os.WriteFile(path, text, 0o600))
		return path
	}
	put := func(of day.Day, patients int) {
		rows := []byte("p,t,x\n")
		for patient := range patients {
			rows = fmt.Appendf(rows, "%d,%s,true\n", patient, of)
		}
		clustertest.Await(t, func() error {
			_, err := load.File(t.Context(), c.Admin, "ward", file(rows), load.Options{From: of, To: of, AllowFewer: true})
			return err
		})
	}
	c.Run("dataset", "create", file([]byte(schema)))
	put(first, everybody)
	put(first+1, firstCount)
	put(first+2, firstCount)
	if described, err := c.Admin.Dataset(t.Context(), "ward"); err != nil || described.Engine != apitypes.EngineLanes {
		t.Fatalf("the engine is %q: %v", described.Engine, err)
	}

	var confirmed, begun, answers atomic.Int64
	ask := func(last day.Day, least int64, most func() int64) {
		job, err := c.Admin.Query(t.Context(), client.JobRequest{SQL: returns, From: first, To: last, Rho: "200", Reuse: new(false)})
		if err != nil {
			t.Errorf("a job on the days up to %s failed: %v", last, err)
			return
		}
		var count int64
		if answers.Add(1); json.Unmarshal(fmt.Append(nil, job.Rows[0][0]), &count) != nil || count < least || count > most() {
			t.Errorf("the days up to %s give %v, and not %d to %d", last, job.Rows, least, most())
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var analysts sync.WaitGroup
	defer analysts.Wait()
	defer stop()
	next := make(chan struct{}, 8)
	for range cap(next) / 2 {
		analysts.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-next:
				}
				ask(first+1, firstCount, func() int64 { return firstCount })
				ask(first+2, firstCount+confirmed.Load(), func() int64 { return firstCount + begun.Load() })
			}
		})
	}
	askSome := func() {
		for range cap(next) {
			next <- struct{}{}
		}
	}
	for round := range 6 {
		id := 1 + round%3
		askSome()
		c.Kill(id)
		put(first+2, firstCount+int(begun.Add(1)))
		confirmed.Store(begun.Load())
		askSome()
		if round >= 3 {
			for _, path := range c.RowFiles(id, "*.segment") {
				clustertest.Must(t, os.Remove(path))
			}
		}
		c.Restart(id)
		askSome()
		c.AwaitHealthy()
	}
	if answers.Load() < 100 {
		t.Errorf("only %d jobs were answered", answers.Load())
	}
}
