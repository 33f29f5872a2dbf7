package jobs

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/slicing"
	"ration/internal/testing/clustertest"
)

func TestALoadFoldsOnlyItsOwnTable(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Shards: 1}), t}
	c.Run("dataset", "create", c.file(`name: clinic
cap: {rho: 100}
unlock: immediate
unit: {column: id, protect: day}
tables:
  visits: {rows_per_day: 1, day: {column: date}, columns: {code: {type: category, values: [A, B, C]}}}
  labs: {rows_per_day: 1, day: {column: date}, columns: {code: {type: category, values: [A, B, C]}}}
`))
	today, answers := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}, ""
	for _, step := range []struct {
		loaded, code string
		spent        float64
	}{{"visits", "A", 1}, {"labs", "B", 1}, {"visits", "C", 2}} {
		c.Run(c.load("id,date,code\nP01,2024-01-01,"+step.code+"\n", today, "--table", step.loaded)...)
		job, err := c.Admin.Query(t.Context(), c.request("SELECT COUNT(*) FROM visits WHERE code = '"+step.code+"'", today, "1"))
		clustertest.Must(t, err)
		answers += string(job.Raw) + "\n"
		budget, err := c.Admin.Budget(t.Context(), "clinic", today)
		clustertest.Must(t, err)
		if spent := budget.Blocks[0].Spent.Float64(); spent < step.spent || spent > step.spent+0.1 {
			t.Errorf("after %+v, the day has spent %v", step, spent)
		}
	}

	// A shared table counts the rows of the table that it names.
	c.Run("dataset", "shared-tables", "clinic", "--declare", "labs: count by code", "--rho", "50")
	request := c.request("SELECT code, COUNT(*) FROM labs GROUP BY code", today, "0.1")
	awaitFree(t, c.Through(1), request)
	job, err := c.Through(1).Query(t.Context(), request)
	if err != nil || fmt.Sprint(job.Rows) != "[[A 0] [B 1] [C 0]]" || quoteOf(t, c.Admin, c.request("SELECT COUNT(*) FROM visits", today, "0.1")).FromSharedTables {
		t.Fatalf("got %+v, %v", job, err)
	}
	for _, failure := range verifiers(t, c.Cluster, "clinic", nil, append([]byte(answers), job.Raw...)) {
		if failure != "" {
			t.Error(failure)
		}
	}
}

func TestBothVerifiersAcceptChargesThatLostTheirSlices(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 60, schema.Immediate)
	const jobs = 32
	var answers []byte
	for number := range jobs {
		var ranges []string
		for i := range slicing.MaxRanges {
			from := 780 * i
			ranges = append(ranges, fmt.Sprintf("cost BETWEEN %d AND %d", from, from+700))
		}
		request := count(days, "0.01")
		request.From, request.To = days.First+day.Day(number), days.Last-day.Day(number%2)
		request.SQL = "SELECT COUNT(*) FROM visits WHERE " + strings.Join(ranges, " OR ")
		answers = append(answers, submit(t, cluster.Admin, fmt.Sprint(number), request, http.StatusOK).Body...)
	}
	var export bytes.Buffer
	clustertest.Must(t, cluster.Admin.ExportAudit(t.Context(), "visits", &export))
	if onBase := bytes.Count(export.Bytes(), []byte(`"on_base":true`)); onBase == 0 || onBase == jobs {
		t.Fatalf("%d charges are on the base", onBase)
	}
	for _, failure := range verifiers(t, cluster, "visits", export.Bytes(), answers) {
		if failure != "" {
			t.Error(failure)
		}
	}
	for _, failure := range verifiers(t, cluster, "visits", bytes.Replace(export.Bytes(), []byte(`,"on_base":true`), nil, 1), answers) {
		if failure == "" {
			t.Error("a verifier accepts a charge that was moved from the base to its slice")
		}
	}
}
