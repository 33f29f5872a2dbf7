package postgres

import (
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAViewThatIsReplacedMakesAnotherJob(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{}, schema.Immediate)
	first, second := f.connect(1, "SET ration.rho = 100"), f.connect(2, "SET ration.rho = 100; SET search_path = visits")
	const prepared = "SELECT COUNT(*) FROM chosen WHERE age >= $1 AND visit_date >= $2"
	f.expect(first, "CREATE VIEW chosen AS SELECT patient_id, age, visit_date"+week+"AND sex = 'F'", "")
	women, men := f.number(first, count+"AND sex = 'F' AND age >= 65"), f.number(first, count+"AND sex = 'M' AND age >= 65")
	if got := f.number(second, prepared, 65, "2024-01-01"); got != women || women == men {
		t.Fatalf("the view has %d rows, and there are %d women and %d men", got, women, men)
	}
	spent := f.spent()
	if f.number(second, prepared, 65, "2024-01-01"); f.spent() != spent {
		t.Error("the same query paid again")
	}

	f.expect(first, "CREATE VIEW chosen AS SELECT age"+week, "42P07")
	f.expect(first, "CREATE OR REPLACE VIEW chosen AS SELECT patient_id, age, visit_date"+week+"AND sex = 'M'", "")
	if got := f.number(second, prepared, 65, "2024-01-01"); got != men {
		t.Errorf("the replaced view has %d rows, and not %d", got, men)
	}
	rows, err := second.Query(t.Context(), "SELECT * FROM chosen WHERE 0 = 1")
	clustertest.Must(t, err)
	if columns := rows.FieldDescriptions(); len(columns) != 3 || columns[1].Name != "age" {
		t.Errorf("the view's columns are %v", columns)
	}
	rows.Close()

	f.expect(first, "SELECT * FROM chosen", "42501")
	f.expect(first, "DROP VIEW IF EXISTS chosen, absent", "")
	f.expect(first, "DROP VIEW chosen", "42P01")
	f.expect(first, "CREATE TABLE kept AS SELECT age"+week, "0A000")
}

func TestAChangeOfViewsIsPartOfItsTransaction(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	own, other := f.connect(1, "SET ration.rho = 100"), f.connect(1, "")
	create := func(name, sex string) string {
		return "CREATE OR REPLACE VIEW " + name + " AS SELECT age" + week + "AND sex = '" + sex + "';"
	}
	const listed = "SELECT viewname FROM pg_views ORDER BY 1"
	for _, step := range []struct{ sql, state, own, other string }{
		{"BEGIN;" + create("a", "F"), "", "a", ""},
		{"ROLLBACK", "", "", ""},
		{"BEGIN;" + create("a", "F") + "SAVEPOINT s; CREATE VIEW b AS SELECT * FROM a", "", "a b", ""},
		{"ROLLBACK TO s; COMMIT", "", "a", "a"},
		{"BEGIN; DROP VIEW a", "", "", "a"},
		{"ROLLBACK", "", "a", "a"},
		{create("c", "M") + "SELECT * FROM absent", "42P01", "a", "a"},
		{"BEGIN;" + create("c", "M") + "SELECT * FROM absent", "42P01", "-", "a"},
		{"COMMIT", "", "a", "a"},
		{create("c", "M") + "DROP VIEW a", "", "c", "c"},
	} {
		if f.expect(own, step.sql, step.state); step.own != "-" && f.texts(own, listed) != step.own || f.texts(other, listed) != step.other {
			t.Errorf("after %s, want the views %q, and elsewhere %q", step.sql, step.own, step.other)
		}
	}
	men, women := f.number(own, "SELECT COUNT(*) FROM c"), f.number(own, count+"AND sex = 'F'")
	f.expect(own, "BEGIN;"+create("c", "F"), "")
	inside := f.number(own, "SELECT COUNT(*) FROM c")
	if f.expect(own, "ROLLBACK", ""); inside != women || f.number(own, "SELECT COUNT(*) FROM c") != men || men == women {
		t.Errorf("in its transaction, a view of %d women has %d rows", women, inside)
	}
}

func TestASessionsProjectPaysAndLendsItsViews(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("project", "create", "flu", "--dataset", "visits", "--from", "2024-01-01", "--to", "2024-01-07", "--rho", "150", "--members", "ada", "--approval", "IRB 8", "--ends", "1d")
	c := f.connect(1, "SET ration.rho = 100")
	const listed = "SELECT viewname FROM pg_views ORDER BY 1"
	f.expect(c, "BEGIN; CREATE VIEW own AS SELECT age"+week+"; SET ration.project = flu; CREATE VIEW women AS SELECT age"+week+"AND sex = 'F'; RESET ration.project; COMMIT", "")
	f.expect(c, "SELECT COUNT(*) FROM women", "42P01")
	alone := f.texts(c, listed)
	f.expect(c, "SET ration.project = flu", "")
	if both := f.texts(c, listed); alone != "own" || both != "own women" {
		t.Errorf("the views are %q, and in the project %q", alone, both)
	}
	f.number(c, "SELECT COUNT(*) FROM women WHERE age >= $1", 65)
	project, err := f.Admin.Project(t.Context(), "flu")
	if clustertest.Must(t, err); project.Left[0].Rho.String() != "50" {
		t.Errorf("the project has %+v left", project.Left)
	}
	if _, err := f.exec(c, "SELECT COUNT(*) FROM own"); err == nil || !strings.Contains(err.Error(), "has 50 left") {
		t.Errorf("a job that passes the reserve gets %v", err)
	}
	f.Run("project", "members", "flu", "--remove", "ada")
	for _, sql := range []string{count, "SELECT COUNT(*) FROM women", "DROP VIEW women"} {
		f.expect(c, sql, "42501") // which leaves the connection open
	}
	f.expect(c, "SET ration.project = ''", "")
	f.number(c, "SELECT COUNT(*) FROM own")
	f.expectSpent("200")
}

func TestATransactionSavesNoViewAfterAnError(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "")
	const wrong, right = "CREATE VIEW cases AS SELECT nothing FROM visits", "CREATE VIEW controls AS SELECT sex FROM visits"
	for _, step := range [][2]string{
		{"BEGIN"}, {wrong, "42703"}, {right, "25P02"}, {"COMMIT"}, {"DROP VIEW controls", "42P01"},
		{"BEGIN"}, {wrong, "42703"}, {"SAVEPOINT late; ROLLBACK TO late"}, {right, "25P02"}, {"ROLLBACK"},
		{"BEGIN; SAVEPOINT early"}, {wrong, "42703"}, {"ROLLBACK TO early"}, {right}, {"COMMIT"}, {"DROP VIEW controls"},
	} {
		f.expect(c, step[0], step[1])
	}
}
