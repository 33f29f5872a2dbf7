package jobs

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestJobsThatTheirAnalystsMayNoLongerSendAreNoDemand(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 7, schema.Immediate)
	began := time.Now()
	for i := range 8 {
		analyst, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: fmt.Sprint("analyst", i), Roles: []string{"analyst"}})
		clustertest.Must(t, err)
		// Each asks about another value, since repeats of one question justify no purchase.
		for id, where := range map[string]string{"hidden": "facility = 'F%03d'", "open": "region = 'R%02d'"} {
			request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE " + fmt.Sprintf(where, i+1), From: days.First, To: days.Last, Rho: "0.001"}
			_, err := cluster.Admin.WithToken(analyst.Token).Run(t.Context(), id, request, nil)
			clustertest.Must(t, err)
		}
	}
	cluster.Run("dataset", "access", "visits", "--table", "visits", "--column", "facility", "--nobody")
	// The first day is then over, and the jobs are well within a week.
	cluster.Run("dataset", "policy", "visits", "--day-seconds", fmt.Sprint(5+int(time.Since(began).Seconds())))
	var tables client.SharedTables
	clustertest.Await(t, func() (err error) {
		if tables, err = cluster.Admin.SharedTables(t.Context(), "visits"); err == nil && len(tables.SharedTables) == 0 {
			return errors.New("none is chosen")
		}
		return err
	})
	if len(tables.SharedTables) != 1 || tables.SharedTables[0].Name != "count by region" {
		t.Errorf("got %+v", tables)
	}
}

func TestAWaitingJobIsAnsweredByASharedTableThatWasDropped(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 1, schema.Paced)
	grace, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	row := oneRegion(days)
	row.Rho = "0.05"
	cluster.Run("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", "1000")
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by region", "--rho", "0.3")
	awaitFree(t, cluster.Admin, row)
	cluster.Run("dataset", "shared-tables", "visits", "--drop", "count by region")
	cluster.Run("dataset", "policy", "visits", "--reuse", "own")
	submit(t, cluster.Admin.WithToken(grace.Token), "row", row, http.StatusAccepted)
	cluster.Run("dataset", "policy", "visits", "--reuse", "anyone")
	awaitNoneWaiting(t, cluster, grace.Token)
	if got, err := cluster.Admin.WithToken(grace.Token).Run(t.Context(), "row", row, nil); err != nil || got.Charged != 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A schema is tablesHead, and then tableLine for each table's name and columns.
const (
	tablesHead = "name: clinic\ncap: {rho: 1000000}\nunlock: immediate\nunit: {column: id, days_per_year: 24}\ntables:\n"
	tableLine  = "  %s: {day: {column: date}, rows_per_day: 2, columns: {%s}}\n"
)

func TestAnUpdateOfAColumnThatIsNamedLikeAnAliasLeavesAQuestionFree(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(tablesHead+fmt.Sprintf(tableLine, "visits", firstColumns)))
	days := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}
	c.Run(c.load("id,date,code\nP01,2024-01-01,A\n", days)...)
	request := c.request("SELECT COUNT(*) FROM (SELECT id FROM visits GROUP BY 1 HAVING COUNT(*) > 1) frequent", days, "1")
	_, err := c.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	c.Run("dataset", "update", c.file(tablesHead+fmt.Sprintf(tableLine, "visits", firstColumns+", frequent: {type: boolean, nullable: true}")))
	if job, err := c.Admin.Query(t.Context(), request); err != nil || !job.Reused {
		t.Errorf("got %+v, %v", job, err)
	}
}

func TestAnUpdateOfNamesakesLeavesAQuestionFree(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(tablesHead+fmt.Sprintf(tableLine, "visits", firstColumns)))
	days := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}
	c.Run(c.load("id,date,code\nP01,2024-01-01,A\n", days)...)
	request := c.request("SELECT COUNT(*) FROM (SELECT id FROM visits WHERE code <> 'B' GROUP BY 1 HAVING COUNT(*) > 1) repeaters", days, "1")
	for i, step := range []struct {
		columns string
		isFree  bool
	}{
		{firstColumns, false},
		{firstColumns + ", eat: {type: boolean, nullable: true}", true},
		{"code: {type: category, values: [A, B, C], nullable: true}, eat: {type: boolean, nullable: true}", false},
	} {
		if i > 0 {
			c.Run("dataset", "update", c.file(tablesHead+fmt.Sprintf(tableLine+tableLine, "visits", step.columns, "labs", firstColumns)))
		}
		if job, err := c.Admin.Query(t.Context(), request); err != nil || job.Reused != step.isFree {
			t.Errorf("step %d: got %+v, %v", i, job, err)
		}
	}
}

func TestAJobThatOneNodeQuotesFreeIsFreeOnEvery(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 1, schema.Immediate)
	hasStalled := false // a node does without a list that takes a second
	for i, column := range []string{"sex", "region", "facility", "age"} {
		request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits GROUP BY " + column, From: days.First, To: days.Last, Rho: "0.001"}
		cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by "+column, "--rho", "0.1")
		for node := 1; node <= 3; node++ {
			clustertest.Await(t, func() error {
				tables, err := cluster.Through(node).SharedTables(t.Context(), "visits")
				if err == nil && len(tables.SharedTables) <= i {
					return errors.New("the node lacks the order")
				}
				return err
			})
		}
		clustertest.Await(t, func() error {
			isFree := false
			for try := range 60 { // with no pause, so that each node has only just listed the purchases
				sent := time.Now()
				quote := quoteOf(t, cluster.Through(1+try%3), request)
				if hasStalled = hasStalled || time.Since(sent) >= time.Second; isFree && !quote.FromSharedTables && !hasStalled {
					t.Fatalf("after a free quote, got %+v", quote)
				}
				isFree = quote.FromSharedTables
			}
			if !isFree {
				return errors.New("it is not bought")
			}
			return nil
		})
	}
}
