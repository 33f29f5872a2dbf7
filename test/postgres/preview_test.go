package postgres

import (
	"context"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestLearningAQuerysColumnsIsFree(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c, grouped := f.connect(1, "SET ration.rho = 1"), "(SELECT sex, COUNT(*) AS n"+week+"GROUP BY sex)"
	for _, sql := range []string{
		"SELECT * FROM " + grouped + ` AS "q01" WHERE (0 = 1)`, "WITH q AS " + grouped + " SELECT sex, n FROM q WHERE n > 1 AND FALSE", grouped + " FETCH FIRST 0 ROWS ONLY",
		"SELECT * FROM (" + count + "LIMIT 0) q", "SELECT * FROM (SELECT * FROM " + grouped + " a WHERE 0 = 1) b", "SELECT * FROM " + grouped + " q WHERE NULL", count + "HAVING 0 = 1",
	} {
		results, err := c.PgConn().Exec(t.Context(), sql).ReadAll()
		if err != nil || len(results[0].Rows) != 0 {
			t.Errorf("%s: got %v, %v", sql, results, err)
		}
	}
	if f.Command("query", "SELECT * FROM "+grouped+" q WHERE 0 = 1 ORDER BY n", "--rho", "1").Run() == nil {
		t.Error("over HTTP, it was not refused")
	}
	f.expectSpent("0")
	if got := f.number(c, "SELECT DISTINCT ON (SUM(n)) 1 FROM ("+count+"LIMIT 0) q(n)"); got != 1 {
		t.Errorf("an aggregate of no rows has a row, but got %d", got)
	}
	if got := f.number(c, "SELECT n FROM "+grouped+" q WHERE 1 = 1 ORDER BY sex"); got < 100 {
		t.Errorf("got %d women", got)
	}
}

func TestEveryLimitOfAPaidAnswerIsFree(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c := f.connect(1, "SET ration.error = 100")
	for _, keys := range []string{"payer", "ROLLUP (payer)"} {
		sorted := "SELECT payer, COUNT(*) AS n" + week + "GROUP BY " + keys + " ORDER BY n DESC"
		f.expect(c, sorted+" LIMIT 3", "")
		paid := f.spent().String()
		f.expect(c, sorted+" LIMIT 21;"+sorted, "")
		f.expectSpent(paid)
	}
}

func TestAQueryThatFitsDoesNotWaitForItsDearerPreview(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	table := synth.Schema()
	table.Name, table.Cap = "paced", privacy.Cap{Rho: privacy.One / 10}
	f.LoadVisits(table, visits)
	const sorted = "SELECT age, COUNT(*) AS n FROM paced WHERE visit_date = '2024-01-01' GROUP BY age ORDER BY n DESC"
	preview, ended := f.connect(1, "SET ration.error = 10"), make(chan error)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { _, err := preview.Exec(ctx, sorted+" LIMIT 21"); ended <- err }()
	f.awaitNotice("waits")
	f.connect(1, "SET ration.error = 10; SET statement_timeout = '10s';"+sorted)
	giveUp()
	if <-ended == nil {
		t.Error("the preview did not have to wait")
	}
}

func TestEachSpellingOfALimitIsTheSameJob(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c := f.connect(1, "SET ration.rho = 1")
	for end, rows := range map[string]int64{"LIMIT 2": 2, "FETCH FIRST 3 ROWS ONLY": 3, "FETCH NEXT ROW ONLY": 1, "LIMIT ALL": 7} {
		if tag, err := f.exec(c, "SELECT visit_date, COUNT(*)"+week+"GROUP BY 1 ORDER BY 1 "+end); err != nil || tag.RowsAffected() != rows {
			t.Errorf("%s: got %v, %v", end, tag, err)
		}
	}
	f.expectSpent("1")
}
