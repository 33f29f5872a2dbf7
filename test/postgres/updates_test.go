package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// Each edition of the lookup names itself, and moves the query's last day to the other shard. So an answer shows which it read.
const (
	editedSchema = `name: edited
cap: {rho: 1000000}
unit: {column: patient_id, protect: day}
lookups: {seasons: {file: seasons.csv, columns: {edition: integer, first_day: date, last_day: date}}}
tables:
  stays: {day: {column: day}, rows_per_day: 1, columns: {code: {type: category, values: [A]}}}
`
	byEdition = "SELECT edition, COUNT(*) FROM stays JOIN seasons ON day BETWEEN first_day AND last_day GROUP BY edition"
	editions  = 8
)

var seasonStart = day.Date(2025, 12, 17)

// editedJob is what a client has sent under one ID, and the first answer that it got.
type editedJob struct {
	request client.JobRequest
	// The edition that was confirmed before its first try.
	least  int64
	answer []byte
}

type editedRun struct {
	*fixture
	confirmed, overPostgres atomic.Int64
}

// checkRow takes the row of a query that was first sent once some edition was confirmed. At rho 100 a count is wrong by a chance below 1e-40.
func (r *editedRun) checkRow(name string, least, edition, count int64) {
	if edition < least || count != 1+edition%2 {
		r.t.Errorf("%s was sent after edition %d, and counts %d under edition %d", name, least, count, edition)
	}
}

// try sends a job once, and reports whether it has its answer.
func (r *editedRun) try(ctx context.Context, through *client.Client, id string, job *editedJob) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	reply, err := through.SubmitRaw(ctx, id, job.request, 0)
	switch {
	case err != nil || apitypes.Retryable(reply.Status) || reply.Status == http.StatusAccepted && job.answer == nil:
	case reply.Status == http.StatusConflict && job.answer == nil: // a lost try may have claimed the ID at another home
		return true
	case reply.Status != http.StatusOK || job.answer != nil && !bytes.Equal(reply.Body, job.answer):
		r.t.Errorf("%s got %s after %s", id, reply.Body, job.answer)
	default:
		var answer struct{ Rows [][2]int64 }
		if err := json.Unmarshal(reply.Body, &answer); err != nil || len(answer.Rows) != 1 {
			r.t.Errorf("%s got %s", id, reply.Body)
			return true
		}
		job.answer = reply.Body
		r.checkRow(id, job.least, answer.Rows[0][0], answer.Rows[0][1])
		return true
	}
	return false
}

// sendJobs alternates new jobs of each kind with retries, until ctx ends.
func (r *editedRun) sendJobs(ctx context.Context, through *client.Client, prefix string, jobs map[string]*editedJob) {
	for n := 0; ctx.Err() == nil && n < 200; n++ {
		job := &editedJob{request: client.JobRequest{SQL: byEdition, From: seasonStart, To: seasonStart + 1, Rho: "100", Reuse: new(n%4 > 1)}, least: r.confirmed.Load()}
		if n%2 == 0 {
			job.request.From, job.request.To = apitypes.FromWhere, apitypes.FromWhere
		}
		id := fmt.Sprint(prefix, n)
		jobs[id] = job
		r.try(ctx, through, id, job)
		for id, job := range jobs { // a random one
			r.try(ctx, through, id, job)
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (r *editedRun) sendQueries(ctx context.Context, config *pgx.ConnConfig) {
	ask := func() {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		connection, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return
		}
		defer connection.Close(ctx)
		if _, err := connection.Exec(ctx, "SET ration.rho = 100"); err != nil {
			return
		}
		var edition, count int64
		if least := r.confirmed.Load(); connection.QueryRow(ctx, byEdition).Scan(&edition, &count) == nil {
			r.checkRow("a query", least, edition, count)
			r.overPostgres.Add(1)
		}
		if least := r.confirmed.Load(); connection.QueryRow(ctx, "SELECT edition FROM seasons").Scan(&edition) == nil && edition < least {
			r.t.Errorf("after edition %d, the lookup itself shows %d", least, edition)
		}
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		ask()
	}
}

func TestJobsKeepOneMeaningUnderUpdatesAndFaults(t *testing.T) {
	t.Parallel()
	r, folder := &editedRun{fixture: start(t, clustertest.Options{Shards: 2}, schema.Immediate)}, t.TempDir()
	write := func(name, text string) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		return filepath.Join(folder, name)
	}
	declare := func(verb string, edition int64, node int) {
		write("seasons.csv", fmt.Sprintf("edition,first_day,last_day\n%d,%s,%s\n", edition, seasonStart, seasonStart+day.Day(edition%2)))
		file := write("schema.yaml", strings.Replace(editedSchema, "[A]", fmt.Sprintf("[A, B%d]", edition), 1))
		clustertest.Await(t, func() error { return r.Command("dataset", verb, file, "--url", r.Node(node).URL).Run() })
		r.confirmed.Store(edition)
	}
	declare("create", 0, 1)
	days := day.Range{First: seasonStart, Last: seasonStart + 1}
	r.Run("load", "edited", write("rows.csv", "patient_id,day,code\n1,2025-12-17,A\n2,2025-12-18,A\n"), "--from", days.First.String(), "--to", days.Last.String())
	clustertest.Must(t, r.Admin.UnlockEarly(t.Context(), "edited", days, 0.3))
	waiting := &editedJob{request: client.JobRequest{SQL: byEdition, From: days.First, To: days.Last, Rho: "600000", Reuse: new(false)}}
	clustertest.Await(t, func() error { _, err := r.Admin.Submit(t.Context(), "waiting", waiting.request, 0); return err })

	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	sent := []map[string]*editedJob{{"waiting": waiting}, {}, {}}
	for i, jobs := range sent {
		through := r.Through(i + 1)
		config, err := pgx.ParseConfig(r.Node(i + 1).Postgres)
		clustertest.Must(t, err)
		config.User, config.Password = "ada", r.token
		clients.Go(func() { r.sendJobs(ctx, through, fmt.Sprint("node", i+1, "-"), jobs) })
		clients.Go(func() { r.sendQueries(ctx, config) })
	}
	for edition := range int64(editions) {
		victim, healthy := 1+int(edition)%3, 1+int(edition+1)%3
		if edition%4 == 3 {
			r.Kill(victim)
			declare("update", edition+1, healthy)
			r.Restart(victim)
		} else {
			r.Signal(victim, syscall.SIGSTOP)
			declare("update", edition+1, healthy)
			time.Sleep(300 * time.Millisecond) // so that new requests wait in its sockets
			r.Signal(victim, syscall.SIGCONT)
		}
		before := r.overPostgres.Load()
		clustertest.Await(t, func() error {
			if answered := r.overPostgres.Load() - before; answered < 6 {
				return fmt.Errorf("only %d queries were answered after edition %d", answered, edition+1)
			}
			return nil
		})
	}
	stop()
	clients.Wait()

	clustertest.Must(t, r.Admin.UnlockEarly(t.Context(), "edited", days, 1))
	for _, jobs := range sent {
		for id, job := range jobs {
			clustertest.Await(t, func() error {
				if !r.try(t.Context(), r.Admin, id, job) && !t.Failed() {
					return fmt.Errorf("%s has no answer", id)
				}
				return nil
			})
		}
	}
	if !bytes.Contains(waiting.answer, []byte(`"rows":[[0,1]]`)) {
		t.Errorf("the job that waited through every update got %s", waiting.answer)
	}
	page, err := r.Admin.Jobs(t.Context(), "", 1000) // which is more than were sent
	clustertest.Must(t, err)
	listed := map[string]bool{}
	for _, job := range page.Jobs {
		if job.Charged > 0 && listed[job.ID] {
			t.Errorf("%s has paid twice", job.ID)
		}
		listed[job.ID] = listed[job.ID] || job.Charged > 0
	}
}
