package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAQueryPaysOnceForEachVersionOfItsDays(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Shards: 2}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	first, second := f.connect(1, "SET ration.rho = 0.001"), f.connect(2, "SET ration.error = 5; SET ration.rho TO '1e-3'")
	_, err := first.Prepare(t.Context(), "described", count)
	clustertest.Must(t, err)
	f.expectSpent("0")
	answer := f.number(first, count)
	f.awaitNotice("Charged rho 0.001 on each day from 2024-01-01 to 2024-01-07: job pg-")
	if again := f.number(second, "/* printed */ select count(*)\n"+week+";"); again != answer {
		t.Errorf("got %d and then %d", answer, again)
	}
	f.awaitNotice("Charged rho 0: job pg-")
	f.expectSpent("0.001")

	for load := 2; load <= 6; load++ {
		more := visits
		more.Rows *= load
		f.LoadMore("visits", more)
		newer := f.number(second, count)
		if newer < answer+3000 || f.number(first, count) != newer {
			t.Errorf("after load %d the count went from %d to %d", load, answer, newer)
		}
		answer = newer
		f.expectSpent(fmt.Sprint("0.00", load))
	}
}

func TestPrintingAndThenCollectingPaysOnce(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c, sorted := f.connect(1, "SET ration.rho = 1;"+count+"LIMIT 0"), count+"GROUP BY age ORDER BY 1 DESC"
	for _, sql := range []string{count + "GROUP BY age", sorted} {
		if tag, err := f.exec(c, sql+" LIMIT 21"); tag.RowsAffected() != 21 {
			t.Error(tag, err)
		}
		f.expect(c, sql, "")
	}
	f.expectSpent("2")
	f.expect(c, "SET ration.intervals = on;"+sorted+" LIMIT 21", "")
	f.awaitNotice("which makes a job of its own")
	f.expectSpent("2")

	// The top rows need less noise for the same error, whichever comes first.
	const top = "SELECT age, COUNT(*) " + week + " GROUP BY age ORDER BY 2 DESC"
	f.expect(c, "SET ration.error = 5;"+top+" LIMIT 21", "")
	f.awaitNotice("the intervals are widened")
	spent := f.spent().String()
	f.expect(c, top+";"+top+" LIMIT 6", "")
	f.expectSpent(spent)
	f.expect(c, "SET ration.error = 50;"+top, "")
	paid := f.spent()
	f.expect(c, top+" LIMIT 6; SET ration.rho = 1", "")
	f.awaitNotice("their error is above")
	f.expectSpent(paid.String())

	f.Run("dataset", "policy", "visits", "--reuse", "anyone")
	f.Run("query", count+"GROUP BY sex LIMIT 2", "--rho", "1")
	f.expect(c, count+"GROUP BY sex LIMIT 2", "")
	f.expectSpent((paid + privacy.One).String())
}

func manyCounts(queries int) (script string) {
	for i := range queries {
		script += fmt.Sprintf("SELECT COUNT(*) AS n%d %s;", i, week)
	}
	return script
}

func TestACancelStopsTheRestOfAScriptAndNothingLater(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c, ended := f.connect(1, "SET ration.rho = 0.001"), make(chan error)
	const queries, each = 650, privacy.One / 1000
	round := 0
	clustertest.Await(t, func() error {
		round++
		script, whole := strings.ReplaceAll(manyCounts(queries), " AS n", fmt.Sprintf(" AS round%d_", round)), f.spent()+queries*each
		f.forgetNotices()
		go func() { _, err := c.Exec(t.Context(), script); ended <- err }()
		f.awaitNotice("Charged")
		clustertest.Must(t, c.PgConn().CancelRequest(t.Context()))
		tooLate := f.spent() > whole-3*each // two more queries may have begun
		if err := <-ended; tooLate || stateOf(err) == "58000" {
			return fmt.Errorf("the machine stalled, so the script ended by itself: %w", err)
		} else if stateOf(err) != "57014" || f.spent() >= whole {
			t.Fatalf("spent %v, and got %v", f.spent(), err)
		}
		return nil
	})
	clustertest.Must(t, c.PgConn().CancelRequest(t.Context()))
	f.expect(c, count, "")
}

func TestANodeThatDiesInMidQueryCausesNoSecondCharge(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	script := manyCounts(200)
	doomed, ended := f.connect(1, "SET ration.rho = 0.001"), make(chan error)
	go func() { _, err := doomed.Exec(t.Context(), script); ended <- err }()
	f.awaitNotice("Charged")
	f.Kill(1)
	t.Log("the script ended with:", <-ended)
	survivor := f.connect(2, "SET ration.rho = 0.001")
	clustertest.Await(t, func() error { _, err := survivor.Exec(t.Context(), script); return err })
	f.expectSpent("0.2")
}

func TestWithNoCostSharedTablesAnswer(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "100")
	c := f.connect(1, "")
	clustertest.Await(t, func() error { _, err := c.Exec(t.Context(), count); return err })
	f.expectSpent("100")
	if free, exact := f.number(c, count), f.number(f.connect(1, "SET ration.rho = 1000"), count); free != exact {
		t.Errorf("the free count is %d, and not %d", free, exact)
	}
}

func TestWithNoCostOnlyFreeAnswersAreGiven(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "")
	f.expect(c, count, "55000")
	f.expect(c, "SET ration.rho = 1; RESET ration.rho;"+count, "55000")
	f.expect(c, "BEGIN; SET LOCAL ration.rho = 1; SAVEPOINT a; ROLLBACK TO a; COMMIT;"+count, "55000")
	f.expect(c, "SET ration.roh = 1", "42704")
	f.expect(c, "SET ration.rho = 'NaN'", "22023")
	f.expect(c, "SELECT * FROM visits LIMIT 10", "42501")
	f.expect(c, "SELECT * FROM pg_catalog.pg_proc", "")
	f.expect(c, `SELECT * FROM "visits" AS "q01" WHERE (0 = 1)`, "")
	f.expectSpent("0")
	if paid := f.number(f.connect(1, "SET ration.rho = 0.001"), count); f.number(c, count) != paid {
		t.Error("the free answer is not the one that was paid for")
	}
	f.expectSpent("0.001")
}

func TestACancelledQueryPaysNothingAndCanBeSentAgain(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Paced)
	c, ended := f.connect(1, "SET ration.rho = 8000"), make(chan error)
	sendAndSeeItWait := func() {
		f.forgetNotices()
		go func() { _, err := f.exec(c, count); ended <- err }()
		select {
		case err := <-ended:
			t.Fatal("the query did not wait:", err)
		case notice := <-f.notices:
			if !strings.Contains(notice, "waits") {
				t.Fatal("the query did not wait:", notice)
			}
			t.Log(notice)
		}
	}
	sendAndSeeItWait()
	clustertest.Must(t, c.PgConn().CancelRequest(t.Context()))
	if err := <-ended; stateOf(err) != "57014" {
		t.Fatal("the query was not cancelled:", err)
	}
	f.expect(c, "SET LOCAL statement_timeout = '50ms';"+count, "57014")
	f.expect(c, "SET LOCAL ration.patience = 0;"+count, "53400")
	f.expectSpent("0")
	sendAndSeeItWait()
	clustertest.Must(t, f.Admin.UnlockEarly(t.Context(), "visits", f.days, 1))
	clustertest.Must(t, <-ended)
	f.expectSpent("8000")
}

func TestAPriceCanBeRead(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Paced)
	c, oneFacility := f.connect(1, "SET ration.rho = 1"), count+"AND facility = 'F001'"
	shown := func(sql string) string {
		t.Helper()
		results, err := insist(func() ([]*pgconn.Result, error) { return c.PgConn().Exec(t.Context(), sql).ReadAll() })
		clustertest.Must(t, err)
		return fmt.Sprintf("%s", results[len(results)-1].Rows)
	}
	f.expect(c, oneFacility, "")
	f.awaitNotice("of a day's cap, charged on facility F001.")
	clustertest.Await(t, func() error { // a busy node may make no offer in time
		quote := shown("SET ration.rho = 8000; EXPLAIN " + oneFacility)
		for _, want := range []string{"of your share", "would not run now", "All 200 values of facility", "can pay up to (SET ration.rho", "It is free with (SET ration.rho = '1')"} {
			if !strings.Contains(quote, want) {
				return fmt.Errorf("the quote lacks %q: %s", want, quote)
			}
		}
		return nil
	})
	f.expect(c, "SET ration.patience = 0;"+oneFacility, "53400")
	f.awaitNotice("It is free with")
	f.expectSpent("1")

	f.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "100")
	if tables := shown("SHOW SHARED TABLES IN visits"); !strings.Contains(tables, "count by sex declared 100") {
		t.Errorf("the shared tables are %s", tables)
	}
}
