package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

const growingSchema = `name: health
cap: {rho: 1000000}
unit: {column: patient_id, days_per_year: 24}
unlock: immediate
lookups: {chronic: {file: chronic.csv, columns: {listed: text}}}
tables:
  visits: {day: {column: day}, rows_per_day: 1, columns: {code: {type: category, values: [B, D]}}}
`

func TestADatasetGrowsUnderOneBudget(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	write := func(name, text string) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		return filepath.Join(folder, name)
	}
	first, cost := day.Date(2026, 3, 1), json.Number("1000")
	load := func(table, text string, flags ...string) {
		cluster.Run(append([]string{"load", "health", write("rows.csv", text), "--table", table, "--from", first.String(), "--to", first.String()}, flags...)...)
	}
	type answer struct {
		Rows    json.RawMessage
		Charged float64
		Notes   []string
		body    []byte
	}
	ask := func(id, sql string) (got answer) {
		t.Helper()
		clustertest.Await(t, func() error {
			reply, err := cluster.Admin.SubmitRaw(t.Context(), id, client.JobRequest{SQL: sql, From: first, To: first, Rho: cost}, 0)
			if got.body = reply.Body; err == nil && reply.Status != http.StatusOK {
				err = fmt.Errorf("%s", reply.Body)
			}
			return err
		})
		clustertest.Must(t, json.Unmarshal(got.body, &got))
		return got
	}
	want := func(id, sql, rows string, isPaid bool) answer {
		t.Helper()
		got := ask(id, sql)
		clustertest.MustBeExact(t, got.body)
		if string(got.Rows) != rows || got.Charged > 0 != isPaid {
			t.Errorf("%s got %s, want %s and paid: %v", id, got.body, rows, isPaid)
		}
		return got
	}
	const (
		byCode    = "SELECT code, COUNT(*) FROM visits GROUP BY 1 ORDER BY 1"
		total     = "SELECT COUNT(*) FROM visits"
		ofChronic = "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE code IN (SELECT listed FROM chronic)"
		notB      = "SELECT COUNT(*) FROM visits WHERE code <> 'B'"
	)

	write("chronic.csv", "listed\nB\n")
	cluster.Run("dataset", "create", write("health.yaml", growingSchema))
	load("visits", "patient_id,day,code\n1,2026-03-01,B\n2,2026-03-01,D\n3,2026-03-01,D\n4,2026-03-01,\n")
	before := want("by-code", byCode, `[["B",1],["D",2],[null,1]]`, true)
	want("total", total, "[[4]]", true)
	want("chronic", ofChronic, "[[1]]", true)

	write("chronic.csv", "listed\nD\n")
	cluster.Run("dataset", "update", filepath.Join(folder, "health.yaml"))
	want("other-lookup", ofChronic, "[[2]]", true)
	want("same-codes", byCode, `[["B",1],["D",2],[null,1]]`, false)

	grown := strings.Replace(growingSchema, "[B, D]}", "[A, B, C, D]}, urgent: {type: boolean, nullable: true}", 1) + "  labs: {day: {column: day}, rows_per_day: 2}\n"
	if said := cluster.Run("dataset", "update", write("health.yaml", grown)); !strings.Contains(said, "Added the table labs") {
		t.Error(said)
	}
	want("new-codes", byCode, `[["A",0],["B",1],["C",0],["D",2],[null,1]]`, true)
	want("same-total", total, "[[4]]", false)
	submit(t, cluster.Admin, "no-labs", client.JobRequest{SQL: "SELECT COUNT(*) FROM labs", From: first, To: first, Rho: "1000"}, http.StatusUnprocessableEntity)

	load("visits", "patient_id,day,code,urgent\n5,2026-03-01,A,true\n", "--append")
	load("visits", "patient_id,day,code\n6,2026-03-01,C\n", "--append")
	load("labs", "patient_id,day\n1,2026-03-01\n7,2026-03-01\n")
	want("new-rows", byCode, `[["A",1],["B",1],["C",1],["D",2],[null,1]]`, true)
	want("not-b", notB, "[[4]]", true)
	want("new-column", "SELECT urgent, COUNT(*) FROM visits GROUP BY 1", `[[false,0],[true,1],[null,5]]`, true)
	want("new-table", "SELECT COUNT(*) FROM health.labs", "[[2]]", true)
	if retried := ask("by-code", byCode); !bytes.Equal(retried.body, before.body) {
		t.Errorf("a retry got %s, and not %s", retried.body, before.body)
	}

	// Jobs wait for a locked day, which gains a code and a row meanwhile.
	cluster.Run("dataset", "policy", "health", "--unlock", "paced")
	first, cost = first+1, "20000"
	load("visits", "patient_id,day,code\n1,2026-03-02,D\n")
	const onlyD = "SELECT COUNT(*) FROM visits WHERE code = 'D'"
	for id, sql := range map[string]string{"waiting": notB, "waiting-for-d": onlyD, "waiting-for-all": total} {
		submit(t, cluster.Admin, id, client.JobRequest{SQL: sql, From: first, To: first, Rho: cost}, http.StatusAccepted)
	}
	cluster.Run("dataset", "update", write("health.yaml", strings.Replace(grown, "C, D]", "C, D, E]", 1)))
	load("visits", "patient_id,day,code\n2,2026-03-02,E\n", "--append")
	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "health", day.Range{First: first, Last: first}, 1))
	want("waiting-for-d", onlyD, "[[1]]", true)
	want("waiting-for-all", total, "[[2]]", true)
	clustertest.Await(t, func() error {
		reply, err := cluster.Admin.SubmitRaw(t.Context(), "waiting", client.JobRequest{SQL: notB, From: first, To: first, Rho: cost}, 0)
		if reply.Status == http.StatusOK {
			t.Fatalf("a job that cannot count the new code got %s", reply.Body)
		} else if err == nil && (reply.Status != http.StatusGone || !bytes.Contains(reply.Body, []byte("gained values"))) {
			err = fmt.Errorf("%s", reply.Body)
		}
		return err
	})
	cost = "1000"
	want("after-waiting", notB, "[[2]]", true)

	cluster.Run("audit", "export", "health", "--out", filepath.Join(folder, "export"))
	cluster.VerifyAlone(filepath.Join(folder, "export"))
}
