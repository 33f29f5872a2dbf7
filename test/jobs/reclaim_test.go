package jobs

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// startMisdating returns a load that must keep so many of two patients' rows, and the command that reclaims the quarter's first three days.
func startMisdating(t *testing.T, options clustertest.Options) (c *clinic, keeps func(want int, on ...day.Day), reclaim []string) {
	c = &clinic{clustertest.Start(t, options), t}
	c.Run("dataset", "create", c.file(`{name: clinic, cap: {rho: 100000}, unlock: immediate, day: {column: date},
		unit: {column: id, rows_per_day: 1, days_per_year: 24, burst: 3}, columns: {code: {type: category, values: [A]}}}`))
	first := quarter.First
	keeps = func(want int, on ...day.Day) {
		t.Helper()
		rows := "id,date,code\n"
		for _, of := range on {
			rows += fmt.Sprintf("1,%s,A\n2,%[1]s,A\n", of)
		}
		if said := c.Run(c.load(rows, day.Range{First: first, Last: first + 3}, "--allow-fewer")...); !strings.HasPrefix(said, fmt.Sprintf("Loaded %d rows", want)) {
			t.Fatalf("want %d rows: %s", want, said)
		}
	}
	return c, keeps, []string{"dataset", "reclaim", "clinic", "--from", first.String(), "--to", (first + 2).String(), "--retry-for", clustertest.Patience.String()}
}

func TestWithNoVaultAReclaimIsRefusedAndGivesBackNoDay(t *testing.T) {
	t.Parallel()
	c, keeps, reclaim := startMisdating(t, clustertest.Options{Nodes: 1})
	first := quarter.First
	keeps(6, first, first+1, first+2)
	keeps(0, first+3)
	c.fails(`attach one with "ration vault attach"`, reclaim...)
	keeps(0, first+3)
}

func TestMisdatedRowsGiveBackTheirDaysUnlessAJobHasReadThem(t *testing.T) {
	t.Parallel()
	c, keeps, reclaim := startMisdating(t, clustertest.Options{Nodes: 3, Vault: "file://" + t.TempDir()})
	first := quarter.First
	keeps(6, first, first+1, first+2)
	c.Run(reclaim...) // the rows are still there
	keeps(0, first+3)
	c.Run(reclaim...)
	keeps(6, first+1, first+2, first+3)

	job := c.expect("SELECT COUNT(*) FROM clinic", day.Range{First: first + 1, Last: first + 3}, "[[6]]")
	keeps(0, first)
	c.fails("may have read "+(first+1).String(), reclaim...)
	keeps(0, first)
	c.fails("outside the loaded days", "dataset", "reclaim", "clinic", "--from", "2020-01-01", "--to", first.String())
	c.passesAudit(job)
}
