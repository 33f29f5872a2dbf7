package jobs

import (
	"fmt"
	"testing"

	"ration/internal/day"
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
