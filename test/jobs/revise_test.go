package jobs

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dchest/siphash"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// A clinic is a dataset of 90 days, on more nodes than hold each block, that a steward changes by commands.
type clinic struct {
	*clustertest.Cluster
	t    *testing.T
	days day.Range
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

func startClinic(t *testing.T, unlock string) *clinic {
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 4, Replicas: 3}), t: t}
	c.days = day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 3, 30)}
	c.Run("dataset", "create", c.file(schemaOf(unlock, firstColumns)))
	rows := "id,date,code\n"
	for of := c.days.First; of <= c.days.Last; of++ {
		rows += fmt.Sprintf("P01,%s,A\nP02,%[1]s,B\nP03,%[1]s,\n", of)
	}
	c.Run(c.load(rows, c.days)...)
	return c
}

func (c *clinic) file(text string) string {
	path := filepath.Join(c.t.TempDir(), "file")
	clustertest.Must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *clinic) load(rows string, days day.Range, flags ...string) []string {
	return append([]string{"load", "clinic", c.file(rows), "--from", days.First.String(), "--to", days.Last.String()}, flags...)
}

func (c *clinic) refuses(want string, args ...string) {
	c.t.Helper()
	if output, err := c.Command(args...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte(want)) {
		c.t.Errorf("%s: got %v: %s; want %q", args, err, output, want)
	}
}

func (c *clinic) request(sql string, days day.Range, rho json.Number) client.JobRequest {
	return client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: rho}
}

// lockedRho is more than a paced day has unlocked at first.
const lockedRho = "700000"

const byCode = "SELECT code, COUNT(*) FROM clinic GROUP BY code"

// expect buys so little noise that counts are exact.
func (c *clinic) expect(sql string, days day.Range, want string) *client.Job {
	c.t.Helper()
	job, err := c.Admin.Query(c.t.Context(), c.request(sql, days, "1000"))
	if err != nil || fmt.Sprint(job.Rows) != want {
		c.t.Fatalf("%s: got %v, %v; want %s", sql, job.Rows, err, want)
	}
	return job
}

func (c *clinic) verify() {
	export := filepath.Join(c.t.TempDir(), "export")
	c.Run("audit", "export", "clinic", "--out", export)
	c.Run("audit", "verify", export)
}

func (c *clinic) awaitBlockFiles(check func(file []byte) bool) {
	clustertest.Await(c.t, func() error {
		for id := 1; id <= 4; id++ {
			paths, _ := filepath.Glob(filepath.Join(c.Node(id).Dir, "blocks", "*.block"))
			if len(paths) == 0 {
				c.t.Fatalf("node %d has no blocks", id)
			}
			for _, path := range paths {
				if file, err := os.ReadFile(path); err == nil && !check(file) {
					return fmt.Errorf("%s is still there", path)
				}
			}
		}
		return nil
	})
}

func TestAnUpdateKeepsSpendAndLetsAQuerySpanIt(t *testing.T) {
	c := startClinic(t, "paced")
	submit(t, c.Admin, "waits", c.request(byCode, c.days, lockedRho), http.StatusAccepted)

	late := "id,date,code,cost\nP01,2024-03-30,A,5\nP04,2024-03-30,U,7\n"
	c.refuses("ration dataset update", c.load(late, last(1, c.days), "--append")...)
	update := func(columns string) []string {
		return []string{"dataset", "update", c.file(schemaOf("paced", columns))}
	}
	c.refuses("a value can't be removed", update("code: {type: category, values: [A, U]}")...)
	c.refuses("the unit and its limits can't be changed", "dataset", "update",
		c.file(strings.Replace(schemaOf("paced", firstColumns), "protect: day", "days_per_year: 24", 1)))
	c.Run(update("cost: {type: integer, min: 0, max: 9}\n  code: {type: category, values: [U, A, B], nullable: true}")...)
	c.Run(c.load(late, last(1, c.days), "--append", "--repeats", "skip")...)

	clustertest.Must(t, c.Admin.UnlockEarly(t.Context(), "clinic", c.days, 1))
	waited, err := c.Admin.Run(t.Context(), "waits", c.request(byCode, c.days, lockedRho), nil)
	if got := fmt.Sprint(waited.Rows); err != nil || got != "[[A 90] [B 90] [<nil> 91]]" {
		t.Errorf("the job from before the update got %s, %v", got, err)
	}
	job := c.expect(byCode, c.days, "[[U 1] [A 90] [B 90] [<nil> 90]]")
	if !strings.Contains(fmt.Sprint(job.Notes), "In code, U did not exist when the days up to 2024-03-30") {
		t.Errorf("the notes are %q", job.Notes)
	}
	c.expect("SELECT COUNT(cost) FROM clinic", c.days, "[[1]]")
	budget, err := c.Admin.Budget(t.Context(), "clinic", last(1, c.days))
	if err != nil || budget.Blocks[0].Spent.String() != "702000" {
		t.Errorf("got %+v, %v", budget, err)
	}
	c.verify()
}

func TestAnErasedPatientLeavesEveryCopyAndStaysOut(t *testing.T) {
	c := startClinic(t, "immediate")
	c.expect(byCode, c.days, "[[A 90] [B 90] [<nil> 90]]")
	ticket, err := c.Admin.BeginLoad(t.Context(), "clinic", client.LoadRequest{From: &c.days.Last, To: &c.days.Last, IDRules: schema.OneFormIDRules})
	clustertest.Must(t, err)
	key := ticket.HashKey
	hash := binary.LittleEndian.AppendUint64(nil, siphash.Hash(binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:]), []byte("p2")))
	c.awaitBlockFiles(func(file []byte) bool { return bytes.Contains(file, hash) })

	c.refuses("another form", "erase", "clinic", "--patients", c.file("id\nPatient/P02\n"))
	if output := c.Run("erase", "clinic", "--patients", c.file("id\np2\n")); !strings.Contains(output, "removed 90 rows") {
		t.Errorf("got %s", output)
	}
	c.expect(byCode, c.days, "[[A 90] [B 0] [<nil> 90]]")
	c.awaitBlockFiles(func(file []byte) bool { return !bytes.Contains(file, hash) })
	if _, err := c.Admin.UploadDays(t.Context(), "clinic", ticket.ID, c.days.Last, []byte{0}); !apitypes.HasCode(err, apitypes.CodeLoadConflict) {
		t.Errorf("a load that began before the erasure got %v", err)
	}
	c.Run(c.load("id,date,code\nP02,2024-03-30,B\nP05,2024-03-30,A\n", last(1, c.days), "--append")...)
	c.expect(byCode, c.days, "[[A 91] [B 0] [<nil> 90]]")
	c.verify()
}

func TestARetiredDayIsNotADayWithoutVisits(t *testing.T) {
	c := startClinic(t, "paced")
	answered := submit(t, c.Admin, "answered", c.request(byCode, c.days, "1"), http.StatusOK)
	submit(t, c.Admin, "waits", c.request(byCode, c.days, lockedRho), http.StatusAccepted)
	c.refuses("give --yes", "dataset", "retire", "clinic", "--through", "2024-01-31")
	c.Run("dataset", "retire", "clinic", "--through", "2024-01-31", "--yes")
	clustertest.Must(t, c.Admin.UnlockEarly(t.Context(), "clinic", c.days, 1))

	submit(t, c.Admin, "new", c.request(byCode, c.days, "2"), http.StatusUnprocessableEntity)
	if again := submit(t, c.Admin, "answered", c.request(byCode, c.days, "1"), http.StatusOK); !bytes.Equal(again.Body, answered.Body) {
		t.Errorf("the answer was %s\nand is now %s", answered.Body, again.Body)
	}
	clustertest.Await(t, func() error {
		if reply := submit(t, c.Admin, "waits", c.request(byCode, c.days, lockedRho), http.StatusAccepted); !bytes.Contains(reply.Body, []byte("data_unavailable")) {
			return fmt.Errorf("got %s", reply.Body)
		}
		return nil
	})
	if balances, err := c.Admin.Budget(t.Context(), "clinic", c.days); err != nil || balances.Blocks[0].Available != 0 {
		t.Errorf("a retired day is shown as open, or %v", err)
	}
	c.refuses("is retired", c.load("id,date,code\n", c.days)...)
	c.expect(byCode, last(59, c.days), "[[A 59] [B 59] [<nil> 59]]")

	c.refuses("close it instead", "dataset", "delete", "clinic", "--yes")
	c.Run("dataset", "close", "clinic", "--yes")
	submit(t, c.Admin, "newer", c.request(byCode, last(1, c.days), "1"), http.StatusUnprocessableEntity)
	if err := c.Admin.DeleteDataset(t.Context(), "clinic"); !apitypes.HasCode(err, "dataset_charged") {
		t.Errorf("deleting a dataset with spend gave %v", err)
	}
	const emptyBlockFileBytes = 36
	c.awaitBlockFiles(func(file []byte) bool { return len(file) == emptyBlockFileBytes })
	c.verify()
}

func TestADatasetWithoutChargesCanBeDeletedAndMadeAgain(t *testing.T) {
	c := startClinic(t, "immediate")
	c.Run("dataset", "delete", "clinic", "--yes")
	if datasets, err := c.Admin.Datasets(t.Context()); err != nil || len(datasets) > 0 {
		t.Errorf("got %v, %v", datasets, err)
	}
	c.Run("dataset", "create", c.file(schemaOf("immediate", "code: {type: category, values: [C]}")))
	c.Run(c.load("id,date,code\n1,2024-03-30,C\n", last(1, c.days))...)
	c.expect(byCode, last(1, c.days), "[[C 1]]")
	c.verify()
}
