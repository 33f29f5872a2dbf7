// Package quick uses each main feature once, on clusters of real processes with a vault and the cap (10, 1e-7).
// It is the core of the README's test command, so it must need only Go, pass on any date and stay short.
// Edge cases and faults under load belong in the packages beside it.
package quick

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var must = clustertest.Must

const schemaFile = `name: visits
cap: {epsilon: 10, delta: 1.0e-7}
unlock: %s
unit: {column: patient_id, rows_per_day: 1, protect: day}
day: {column: visit_date, zone: UTC}
columns:
  ward: {type: category, values: [east, west]}
`

// Each patient has one visit in these days. With two shards, both have some of them.
var days = client.Range{First: client.Date(2024, 1, 15), Last: client.Date(2024, 1, 20)}

const (
	patients  = 1200
	countAll  = "SELECT COUNT(*) FROM visits"
	countEast = countAll + " WHERE ward = 'east'" // a third of them
)

type cluster struct {
	*clustertest.Cluster
	t *testing.T
}

// start returns three nodes with no dataset.
func start(t *testing.T) *cluster {
	t.Parallel()
	return &cluster{clustertest.Start(t, clustertest.Options{Shards: 2, Vault: "file://" + t.TempDir()}), t}
}

func (c *cluster) write(name, text string) (path string) {
	path = filepath.Join(c.t.TempDir(), name)
	must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// lines returns a CSV file with a line for each number from first up to end.
func (c *cluster) lines(header string, first, end int, line func(int) string) (path string) {
	all := []string{header}
	for i := first; i < end; i++ {
		all = append(all, line(i))
	}
	return c.write("rows.csv", strings.Join(all, "\n")+"\n")
}

func (c *cluster) createVisits(unlock string) {
	c.Run("dataset", "create", c.write("schema.yaml", fmt.Sprintf(schemaFile, unlock)))
	c.load(0, patients)
}

// load loads the visits of the patients from first up to end.
func (c *cluster) load(first, end int, flags ...string) {
	file := c.lines("patient_id,visit_date,ward", first, end, func(i int) string {
		return fmt.Sprintf("p%d,%s,%s", i, days.First+client.Day(i/3%days.Len()), []string{"east", "west", "west"}[i%3])
	})
	c.Run(append([]string{"load", "visits", file, "--from", days.First.String(), "--to", days.Last.String()}, flags...)...)
	c.AwaitHealthy()
}

func (c *cluster) addAnalyst(name string) (_ *client.Client, token string) {
	credential, err := c.Admin.AddUser(c.t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
	must(c.t, err)
	return c.Admin.WithToken(credential.Token), credential.Token
}

func request(sql string, rho json.Number) client.JobRequest {
	return client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: rho}
}

func (c *cluster) answer(by *client.Client, id string, request client.JobRequest) *client.Job {
	c.t.Helper()
	job, err := by.Run(c.t.Context(), id, request, nil)
	must(c.t, err)
	return job
}

func (c *cluster) wantNear(job *client.Job, truth float64) {
	c.t.Helper()
	c.wantCellNear(job, 0, 0, truth)
}

// wantCellNear allows three times the 95% margin. That is 5.9 standard deviations, which noise passes once in 200 million times.
func (c *cluster) wantCellNear(job *client.Job, row, column int, truth float64) {
	c.t.Helper()
	interval := job.Intervals[row][column]
	noisy, low, high := c.number(job.Rows[row][column]), c.number(interval[0]), c.number(interval[1])
	if slack := 1.5 * (high - low); math.Abs(noisy-truth) > slack || slack > truth/4 {
		c.t.Fatalf("want about %v, got %v in %v", truth, noisy, *interval)
	}
}

func (c *cluster) number(cell any) float64 {
	number, err := cell.(json.Number).Float64()
	must(c.t, err)
	return number
}

func (c *cluster) wantSpent(rho string) {
	c.t.Helper()
	budget, err := c.Admin.Budget(c.t.Context(), "visits", days)
	if must(c.t, err); len(budget.Blocks) != days.Len() {
		c.t.Fatalf("the days are %+v", budget.Blocks)
	}
	for _, block := range budget.Blocks {
		if block.Spent.String() != rho {
			c.t.Fatalf("want %s spent, got %+v", rho, block)
		}
	}
}

func (c *cluster) wantRefusal(by *client.Client, request client.JobRequest, status int) {
	c.t.Helper()
	reply, err := by.SubmitRaw(c.t.Context(), client.NewID(), request, clustertest.Patience)
	if must(c.t, err); reply.Status != status {
		c.t.Fatalf("want %s, got %d: %s", http.StatusText(status), reply.Status, reply.Body)
	}
}

// wantAudited requires the exported ledger to verify, and to have a charge for each of some answers.
func (c *cluster) wantAudited(dataset string, jobs ...*client.Job) {
	c.t.Helper()
	var answers []string
	for _, job := range jobs {
		answers = append(answers, strings.TrimSpace(string(job.Raw)))
	}
	export := filepath.Join(c.t.TempDir(), "export")
	c.Run("audit", "export", dataset, "--out", export)
	c.Run("audit", "verify", export, "--answers", c.write("answers", strings.Join(answers, "\n")+"\n"))
}
