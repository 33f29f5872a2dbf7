package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func (f *fixture) createProject(name, members string) {
	f.Run("project", "create", name, "--dataset", "visits", "--from", "2024-01-01", "--to", "2024-01-07", "--rho", "3000",
		"--members", members, "--approval", "IRB 8", "--ends", "1d")
}

func TestTheSearchPathChoosesAmongViews(t *testing.T) {
	t.Parallel()
	f := startWithNorth(t)
	c := f.connect(1, "SET ration.rho = 1")
	const create, read = "CREATE VIEW chosen AS SELECT patient_id" + week, "SELECT COUNT(*) FROM chosen"
	const visible = "SELECT COUNT(*) FROM pg_class WHERE relname = 'chosen' AND pg_table_is_visible(oid)"
	for _, step := range []struct{ path, sql, state string }{
		{"visits", create, ""},
		{"north", read, "42P01"},
		{"north", "DROP VIEW chosen", "42P01"},
		{"nowhere", "DROP VIEW IF EXISTS chosen", ""},
		{"north", "CREATE OR REPLACE VIEW chosen AS SELECT age FROM visits.visits", "0A000"},
		{"north", "DROP VIEW IF EXISTS chosen;" + create, ""},
		{"north, visits", read, "55000"}, // it has no days yet
		{"visits, north", read, ""},
		{"public, visits", read, ""},
	} {
		f.expect(c, "SET search_path = "+step.path, "")
		f.expect(c, step.sql, step.state)
	}
	if views := f.number(c, visible); views != 1 {
		t.Errorf("%d views of one name are on the path", views)
	}
	f.expect(c, "SET search_path = north, visits; DROP VIEW chosen;"+read, "")
	f.expectSpent("1")
}

func TestAViewIsReadInItsReadersZone(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	author, reader := f.connect(1, "SET timezone = 'Asia/Tokyo'"), f.connect(1, "SET ration.rho = 100")
	for i, condition := range []string{
		"visit_date >= TIMESTAMPTZ '2024-01-03 00:00:00+00'",
		"date_trunc('day', visit_date) < '2024-01-05 03:00+00'",
	} {
		rows := "SELECT age" + week + "AND " + condition
		f.expect(author, fmt.Sprintf("CREATE VIEW a%d AS %s; CREATE VIEW b%[1]d AS SELECT * FROM a%[1]d", i, rows), "")
		for _, zone := range []string{"UTC", "Europe/Paris", "America/New_York"} {
			f.expect(reader, "SET timezone = '"+zone+"'", "")
			viewed := f.number(reader, fmt.Sprint("SELECT COUNT(*) FROM b", i))
			if written := f.number(reader, "SELECT COUNT(*) FROM ("+rows+") t"); viewed != written {
				t.Errorf("in %s, %s has %d rows, and %d as a view", zone, condition, written, viewed)
			}
		}
	}

	// A view that is replaced between Bind and Execute is read in the zone too.
	f.expect(reader, "SET timezone = 'Europe/Paris'", "")
	want := f.number(reader, count+"AND visit_date >= '2024-01-06'")
	wire := f.take(reader)
	wire.bind("SELECT COUNT(*) FROM b0")
	f.expect(author, "CREATE OR REPLACE VIEW a0 AS SELECT age"+week+"AND visit_date >= TIMESTAMPTZ '2024-01-05 00:00Z'", "")
	if got := wire.execute(); got != fmt.Sprint(want) {
		t.Errorf("the replaced view has %s rows, and not %d", got, want)
	}
}

func TestEveryQueryHasTheSessionsDate(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	calendar := "d\n"
	for days := -3; days <= 3; days++ {
		calendar += time.Now().AddDate(0, 0, days).Format(time.DateOnly) + "\n"
	}
	clinic, err := schema.ParseWith([]byte(`{"name": "clinic", "cap": {"rho": 1}, "unit": {"column": "id", "days_per_year": 2},
		"tables": {"calls": {"day": {"column": "day"}, "rows_per_day": 1, "columns": {"sex": {"type": "category", "values": ["F"]}}}},
		"lookups": {"calendar": {"file": "calendar.csv", "columns": {"d": "date"}}}}`), func(string) ([]byte, error) { return []byte(calendar), nil })
	clustertest.Must(t, err)
	_, err = f.Admin.CreateDataset(t.Context(), clinic)
	clustertest.Must(t, err)
	c := f.connect(1, "BEGIN") // so the clock stands still
	for offset, zone := range map[string]string{"-12": "Etc/GMT+12", "14": "Etc/GMT-14", "'-14:00'": "Etc/GMT-14"} {
		f.expect(c, "SET TIME ZONE '"+zone+"'", "")
		today, looked := f.texts(c, "SELECT CURRENT_DATE::text"), f.texts(c, "SELECT d::text FROM calendar WHERE d = CURRENT_DATE")
		f.expect(c, "SET TIME ZONE "+offset, "")
		if atOffset := f.texts(c, "SELECT CURRENT_DATE::text"); looked != today || atOffset != today {
			t.Errorf("in %s it is %s, in a lookup %s, and at %s it is %s", zone, today, looked, offset, atOffset)
		}
	}
	f.expect(c, "SET TIME ZONE 'Nowhere/Known'; SELECT CURRENT_DATE", "22023")
}

func TestAParameterOfTheConnectionOverridesItsOptions(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	for range 40 {
		c, err := f.dial(f.Node(1).Postgres+"?TimeZone=Europe/Paris&options=-c%20timezone%3DAsia/Tokyo", "ada", f.token)
		clustertest.Must(t, err)
		if zone := c.PgConn().ParameterStatus("TimeZone"); zone != "Europe/Paris" {
			t.Fatal(zone)
		}
		clustertest.Must(t, c.Close(t.Context()))
	}
}

func TestSetConfigWithNullResets(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.project = flu; SELECT set_config('ration.rho', '1', NULL)")
	_, err := c.Exec(t.Context(), "SELECT set_config('ration.project', $1, false)", nil)
	clustertest.Must(t, err)
	if project, rho := f.texts(c, "SHOW ration.project"), f.texts(c, "SHOW ration.rho"); project != "" || rho != "1" {
		t.Errorf("the project is %q, and the cost %q", project, rho)
	}
}

func (f *fixture) connectNew(name, sql string) *pgx.Conn {
	c, err := f.dial(f.Node(1).Postgres, name, f.addUser(name, "analyst"))
	clustertest.Must(f.t, err)
	f.expect(c, sql, "")
	return c
}

func TestAProjectsViewReadsNoMembersOwn(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	ada, bob := f.connect(1, "SET ration.rho = 100"), f.connectNew("bob", "SET ration.rho = 100")
	f.createProject("flu", "ada,bob")
	f.expect(bob, "CREATE VIEW base AS SELECT age"+week+"AND sex = 'M'; SET ration.project = flu", "")
	f.expect(ada, "SET ration.project = flu; CREATE VIEW base AS SELECT age"+week+"; CREATE VIEW cohort AS SELECT * FROM base", "")
	const read = "SELECT COUNT(*) FROM cohort"
	if hers, his := f.number(ada, read), f.number(bob, read); hers != his {
		t.Errorf("the project's view has %d rows for one member, and %d for another", hers, his)
	}
	f.expect(bob, "SELECT COUNT(*) FROM base", "42702")
}

func TestABatchBeforeSyncIsOneTransaction(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "CREATE VIEW a AS SELECT age"+week)
	for _, step := range [][2]string{{"absent", "a"}, {"age", "b"}} {
		var batch pgconn.Batch
		batch.ExecParams("DROP VIEW a", nil, nil, nil, nil)
		batch.ExecParams("CREATE VIEW b AS SELECT "+step[0]+week, nil, nil, nil, nil)
		_, err := c.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		if views := f.texts(f.connect(1, ""), "SELECT viewname FROM pg_views"); views != step[1] {
			t.Errorf("after a batch that gave %v, the views are %q", err, views)
		}
	}
}

func TestATransactionSeesOthersChangesAndCommitsWhole(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	own := f.connect(1, "SET ration.rho = 100; CREATE VIEW cohort AS SELECT age"+week+"; CREATE VIEW old AS SELECT age"+week)
	f.expect(own, "BEGIN; DROP VIEW old; CREATE VIEW taken AS SELECT age"+week, "")
	other := f.connect(1, "CREATE OR REPLACE VIEW cohort AS SELECT age"+week+"AND sex = 'F'; CREATE VIEW taken AS SELECT sex"+week)
	if got, want := f.number(own, "SELECT COUNT(*) FROM cohort"), f.number(own, count+"AND sex = 'F'"); got != want {
		t.Errorf("the replaced view has %d rows, and not %d", got, want)
	}
	const listed = "SELECT viewname FROM pg_views ORDER BY 1"
	inside := f.texts(own, listed)
	f.expect(own, "COMMIT", "42P07")
	if after := f.texts(other, listed); inside != "cohort taken" || after != "cohort old taken" {
		t.Errorf("the views were %q in the transaction, and are %q after it failed", inside, after)
	}
}

func TestANodeThatIsCutOffDeniesNoName(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 1")
	states := map[string]string{"SELECT COUNT(*) FROM visits JOIN absent USING (patient_id)": "42P01", count + "AND absent > 1": "42703"}
	for sql, state := range states {
		f.expect(c, sql, state)
	}
	f.Kill(2)
	f.Kill(3)
	for sql := range states {
		if _, err := c.Exec(t.Context(), sql); stateOf(err) != "58000" {
			t.Errorf("%s got %v", sql, err)
		}
	}
}
