package jobs

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func TestTheManualsCohortsAreAnsweredAndChargedOnce(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{Nodes: 3}), t.TempDir()
	cluster.Run("synth", "health", "--from", "2025-01-01", "--days", "730", "--patients", "500", "--out", folder)
	cluster.Run("dataset", "create", filepath.Join(folder, "health.yaml"))
	load := func(table string) {
		cluster.Run("load", "health", filepath.Join(folder, table+".parquet"), "--table", table, "--from", "2025-01-01", "--to", "2026-12-31", "--max-loss", "20")
	}
	manual, err := os.ReadFile("../../docs/cohorts.md")
	clustertest.Must(t, err)
	var requests []client.JobRequest
	for _, example := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(manual, -1) {
		requests = append(requests, client.JobRequest{SQL: string(example[1]), From: day.Date(2025, 1, 1), To: day.Date(2026, 12, 31), Rho: "0.0005", Daily: true})
	}

	quotes := func() (all []client.Quote) {
		for _, request := range requests {
			request.Daily = false
			quote, err := cluster.Admin.Quote(t.Context(), request)
			clustertest.Must(t, err)
			all = append(all, quote)
		}
		return all
	}
	beforeAnyLoad := quotes()
	load("visits")
	load("prescriptions")
	if _, err := cluster.Admin.Query(t.Context(), requests[0]); !apitypes.HasCode(err, "day_not_loaded") || !strings.Contains(err.Error(), "in labs") {
		t.Errorf("before labs is loaded, got %v", err)
	}
	load("labs")
	cluster.Run("load", "health", filepath.Join(folder, "enrolment.csv"), "--table", "enrolment", "--from", "2025-01-01", "--to", "2026-12-31")
	if _, err := cluster.Admin.Query(t.Context(), requests[10]); !apitypes.HasCode(err, "day_not_loaded") {
		t.Errorf("before patients is loaded, got %v", err)
	}
	cluster.Run("load", "health", filepath.Join(folder, "patients.csv"), "--table", "patients")
	for i, now := range quotes() { // only the price of time differs, with the engine
		if was := beforeAnyLoad[i]; was.RunsNow || was.From != now.From || math.Abs(float64(was.Cost)/float64(now.Cost)-1) > 0.03 {
			t.Errorf("analysis %d had the quote %+v before any load, and now has %+v", i+1, was, now)
		}
	}

	// A job that has waited for budget is planned again from what the ledger stored.
	large := requests[4]
	large.Rho, large.MaxGroups = "0.005", 1
	submit(t, cluster.Through(1), "waits", large, http.StatusAccepted)
	cluster.Run("dataset", "policy", "health", "--unlock", "immediate")
	if job, err := cluster.Through(3).Run(t.Context(), "waits", large, nil); err != nil || len(job.Rows) != 4 || !strings.Contains(fmt.Sprint(job.Notes), "max_groups = 1") {
		t.Errorf("after waiting, got %+v, %v", job, err)
	}

	newUse, stays := &requests[4], requests[3]
	newUse.From, newUse.To = client.FromWhere, client.FromWhere
	if quote, err := cluster.Admin.Quote(t.Context(), *newUse); err != nil || quote.From != day.Date(2025, 7, 5) || quote.Price.Slice == nil {
		t.Errorf("a look-back of 180 days got %+v, %v", quote, err)
	}
	for i, request := range requests {
		first, retry := submit(t, cluster.Through(1), fmt.Sprint(i), request, http.StatusOK), submit(t, cluster.Through(2), fmt.Sprint(i), request, http.StatusOK)
		var job client.Job
		if clustertest.Must(t, json.Unmarshal(first.Body, &job)); len(job.Rows) == 0 || job.Charged.String() != "0.0005" || string(first.Body) != string(retry.Body) {
			t.Errorf("analysis %d got %s, and then %s", i+1, first.Body, retry.Body)
		}
	}

	// Other limits make another request and another question.
	stays.MaxDays = 10
	submit(t, cluster.Admin, "3", stays, http.StatusConflict)
	if quote, err := cluster.Admin.Quote(t.Context(), stays); err != nil || quote.Reused || quote.Saving < 18 || quote.Saving > 19 { // a patient has up to 186 days
		t.Errorf("with a limit, got %+v, %v", quote, err)
	}
	limited := cluster.Run("query", "--json", "--from", "2025-01-01", "--to", "2026-12-31", "--rho", "0.0005", "--max-days", "10", stays.SQL)
	if !strings.Contains(limited, "own limits") {
		t.Errorf("the command got %s", limited)
	}
	export, answer := filepath.Join(folder, "export"), filepath.Join(folder, "answer")
	clustertest.Must(t, os.WriteFile(answer, []byte(limited), 0o600))
	cluster.Run("audit", "export", "health", "--out", export)
	cluster.Run("audit", "verify", export, "--answers", answer)
}

func TestARetryKeepsItsBytesWhenALaterDatasetHasItsTablesName(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{Nodes: 1}), t.TempDir()
	write := func(name, text string) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		return filepath.Join(folder, name)
	}
	create := func(name, dayColumn string) {
		cluster.Run("dataset", "create", write("schema.yaml", fmt.Sprintf("{name: %s, cap: {rho: 1}, unlock: immediate, unit: {column: patient_id, protect: day}, "+
			"tables: {stays: {day: {column: %s}, rows_per_day: 1, columns: {urgent: {type: boolean}}}}}", name, dayColumn)))
	}
	create("north", "admitted")
	cluster.Run("load", "north", write("stays.csv", "patient_id,admitted,urgent\n17,2026-01-01,true\n"), "--from", "2026-01-01", "--to", "2026-01-01")
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM stays WHERE admitted = '2026-01-01'", From: client.FromWhere, To: client.FromWhere, Rho: "0.1"}
	first, other := submit(t, cluster.Admin, "first", request, http.StatusOK), request
	other.Rho = "0.2"
	for _, name := range []string{"south", "stays"} { // one makes the name ambiguous, and the other takes it over
		create(name, "day")
		if retry := submit(t, cluster.Admin, "first", request, http.StatusOK); string(retry.Body) != string(first.Body) {
			t.Errorf("got %s, and beside %s, %s", first.Body, name, retry.Body)
		}
		submit(t, cluster.Admin, "first", other, http.StatusBadRequest)
		submit(t, cluster.Admin, "second", request, http.StatusBadRequest)
	}
}
