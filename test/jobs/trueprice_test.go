package jobs

import (
	"encoding/json"
	"fmt"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestASliceNeverKeepsAJobFromRunning(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file("name: clinic\ncap: {rho: 24}\nunlock: immediate\nunit: {column: id, days_per_year: 24}\ntables:\n"+
		"  visits: {day: {column: date}, rows_per_day: 4, columns: {code: {type: integer, min: 0, max: 999}}}\n"))
	days := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}
	c.Run(c.load("id,date,code\nP01,2024-01-01,7\n", days)...)
	within := func(patients json.Number) client.JobRequest {
		return client.JobRequest{SQL: "SELECT COUNT(DISTINCT id) FROM visits WHERE code = 7", From: days.First, To: days.Last, Error: patients, Reuse: new(false)}
	}
	want := func(when string, request client.JobRequest, isSliced bool) client.Quote {
		t.Helper()
		quote := quoteOf(t, c.Admin, request)
		if !quote.RunsNow || (quote.Price.Slice != nil) != isSliced {
			t.Fatalf("%s: got %+v", when, quote)
		}
		return quote
	}
	change := func(change client.PolicyChange) {
		_, err := c.Admin.ChangePolicy(t.Context(), "clinic", change)
		clustertest.Must(t, err)
	}

	sliced := want("with room", within("10"), true)
	want("if the slice would pass the cap", within("2"), false)
	change(client.PolicyChange{DefaultLimit: new(sliced.Cost / 2)})
	unsliced := want("if the slice would pass the analyst's limit", within("10"), false)
	job, err := c.Admin.Query(t.Context(), within("10"))
	if err != nil || job.Charged != unsliced.Cost {
		t.Fatalf("got %+v, %v", job, err)
	}
	change(client.PolicyChange{DefaultLimit: new(2 * sliced.Cost)})
	want("with room again", within("10"), true)
	quoted := within("10")
	quoted.MaxCost = unsliced.Cost
	if job, err := c.Admin.Query(t.Context(), quoted); err != nil || job.Charged != unsliced.Cost {
		t.Fatalf("if the slice would pass max_cost: got %+v, %v", job, err)
	}
	change(client.PolicyChange{RemoveDefaultLimit: true, Reuse: new("off")})
	if quote := want("if the ledger keeps no counters", within("10"), false); quote.Cost != unsliced.Cost {
		t.Errorf("it costs %v, and not %v", quote.Cost, unsliced.Cost)
	}
}

func TestASliceNeverMakesAJobWaitLonger(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file("name: clinic\ncap: {rho: 24}\nunit: {column: id, days_per_year: 24}\ntables:\n"+
		"  visits: {day: {column: date}, rows_per_day: 4, columns: {code: {type: integer, min: 0, max: 999}}}\n"))
	c.Run("dataset", "policy", "clinic", "--policy", "dpf-t", "--parameter", "1000")
	days := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}
	c.Run(c.load("id,date,code\nP01,2024-01-01,7\n", days)...)
	request := client.JobRequest{SQL: "SELECT COUNT(DISTINCT id) FROM visits WHERE code = 7", From: days.First, To: days.Last, Error: "10"}
	locked := quoteOf(t, c.Admin, request)
	if locked.RunsNow || locked.Price.Slice != nil {
		t.Errorf("while the day is locked: got %+v", locked)
	}
	c.Run("dataset", "policy", "clinic", "--unlock", "immediate")
	clustertest.Await(t, func() error {
		if open := quoteOf(t, c.Admin, request); !open.RunsNow || open.Price.Slice == nil {
			return fmt.Errorf("once it is open: got %+v", open)
		}
		return nil
	})
}

func TestAPriceAndTheBudgetShowOneShare(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 1, schema.Immediate)
	request := count(days, "0.01")
	whole := quoteOf(t, cluster.Admin, request).Price.Share
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "0.5")
	var share client.Rho
	clustertest.Await(t, func() error {
		budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
		if share = budget.EqualShare; err == nil && budget.Blocks[0].Shared == 0 {
			return fmt.Errorf("nothing is bought: %+v", budget)
		}
		return err
	})
	cluster.Run("dataset", "shared-tables", "visits", "--drop", "count by sex") // so that only the ledger knows of its cost
	job, err := cluster.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	price, err := cluster.Admin.Price(t.Context(), job.ID)
	clustertest.Must(t, err)
	if quoted := quoteOf(t, cluster.Admin, request).Price; share >= whole || quoted.Share != share || price.Share != share {
		t.Errorf("of %v the budget shows %v, a quote %v and a job %v", whole, share, quoted.Share, price.Share)
	}
}
