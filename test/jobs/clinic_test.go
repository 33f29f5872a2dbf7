package jobs

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// A clinic is a dataset of 90 days, on more nodes than hold each block, that a steward changes by commands.
type clinic struct {
	*clustertest.Cluster
	t *testing.T
}

func schemaOf(unlock, columns string) string {
	return fmt.Sprintf(`name: clinic
cap: {rho: 1000000}
unlock: %s
unit: {column: id, rows_per_day: 2, protect: day}
day: {column: date}
columns:
  %s
`, unlock, columns)
}

const firstColumns = "code: {type: category, values: [A, B], nullable: true}"

func (c *clinic) file(text string) string {
	path := filepath.Join(c.t.TempDir(), "file")
	clustertest.Must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *clinic) load(rows string, days day.Range, flags ...string) []string {
	return append([]string{"load", "clinic", c.file(rows), "--from", days.First.String(), "--to", days.Last.String()}, flags...)
}

func (c *clinic) request(sql string, days day.Range, rho json.Number) client.JobRequest {
	return client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: rho}
}

// expect buys so little noise that counts are exact.
func (c *clinic) expect(sql string, days day.Range, want string) *client.Job {
	c.t.Helper()
	job, err := c.Admin.Query(c.t.Context(), c.request(sql, days, "1000"))
	if err != nil || fmt.Sprint(job.Rows) != want {
		c.t.Fatalf("%s: got %v, %v; want %s", sql, job.Rows, err, want)
	}
	clustertest.MustBeExact(c.t, job.Raw)
	return job
}
