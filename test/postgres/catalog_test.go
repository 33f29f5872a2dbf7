package postgres

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/postgrestest"
)

const jdbcDriver = "/usr/share/java/postgresql.jar"

const clinicSchema = `name: clinic
cap: {epsilon: 10, delta: 1.0e-7}
unit: {column: patient_id, days_per_year: 24}
tables:
  visits:
    day: {column: visit_date}
    rows_per_day: 1
    columns: {sex: {type: category, values: [F, M]}, age: {type: integer, min: 0, max: 110}, cost: {type: decimal, min: 0, max: 999, places: 2}}
  patients:
    one_row_per: patient
    columns: {born: {type: date, min: 1920-01-01, max: 2029-12-31}, insured: {type: boolean}}
  claims:
    day: {column: day}
    rows_per_day: 2
    key: claim_id
    columns: {paid: {type: boolean}, claim_id: {type: id}}
lookups:
  codes: {file: codes.csv, columns: {code: text, weight: integer}}
`

const adults = "CREATE VIEW adults AS SELECT patient_id, age + 1 AS next FROM visits WHERE age >= 18;"

const clinicTables = `CREATE USER ada; CREATE DATABASE ration;
\c ration
CREATE TABLE visits (patient_id text NOT NULL, visit_date date NOT NULL, sex text, age int, cost numeric);
CREATE TABLE patients (patient_id text PRIMARY KEY, born date, insured boolean);
CREATE TABLE claims (patient_id text, day date NOT NULL, paid boolean, claim_id text, PRIMARY KEY (patient_id, claim_id));
CREATE TABLE codes (code text, weight int);
GRANT ration TO ada;` + adults + "ALTER VIEW adults OWNER TO ada"

func startClinic(t *testing.T) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, notices: make(chan string, 100)}
	dir := t.TempDir()
	clustertest.Must(t, os.WriteFile(filepath.Join(dir, "codes.csv"), []byte("code,weight\nE11,2\n"), 0o600))
	clustertest.Must(t, os.WriteFile(filepath.Join(dir, "clinic.yaml"), []byte(clinicSchema), 0o600))
	f.Run("dataset", "create", filepath.Join(dir, "clinic.yaml"))
	f.token = f.addUser("ada", "analyst")
	f.connect(1, adults)
	return f
}

// runClient runs a program as ada, and returns what it prints.
func (f *fixture) runClient(t *testing.T, address string, args ...string) (output []byte) {
	host, port, _ := net.SplitHostPort(address)
	var err error
	clustertest.Await(t, func() error {
		command := exec.Command(args[0], args[1:]...)
		command.Env = append(os.Environ(), "PGHOST="+host, "PGPORT="+port, "PGDATABASE=ration", "PGUSER=ada", "PGPASSWORD="+f.token, "LC_ALL=C.UTF-8")
		if output, err = command.CombinedOutput(); bytes.Contains(output, []byte("Send the same query at the same cost again")) {
			return os.ErrDeadlineExceeded // the machine has stalled
		}
		return nil
	})
	if err != nil {
		t.Fatalf("%v at %s\n%s", err, address, output)
	}
	return output
}

func TestToolsSeeWhatTheyWouldInPostgreSQL(t *testing.T) {
	t.Parallel()
	port := clustertest.FreePort(t, 1)
	postgrestest.Start(t, port).Run(clinicTables)
	f := startClinic(t)
	for name, tool := range map[string]struct {
		probe, run []string
		want       string
	}{
		"psql":       {[]string{"psql", "--version"}, []string{"psql", "-XA", "-f", "testdata/browse.sql"}, "public|adults|view|ada"},
		"JDBC":       {[]string{"javap", "-cp", jdbcDriver, "org.postgresql.Driver"}, []string{"java", "-cp", jdbcDriver, "testdata/Browse.java"}, "claims claim_id 2 claims_pkey"},
		"SQLAlchemy": {[]string{"python3", "-c", "import sqlalchemy, psycopg2"}, []string{"python3", "testdata/reflect.py"}, "['patient_id', 'claim_id']"},
	} {
		t.Run(name, func(t *testing.T) {
			if err := exec.Command(tool.probe[0], tool.probe[1:]...).Run(); err != nil {
				t.Skipf("%v: %v", tool.probe, err)
			}
			got, want := string(f.runClient(t, f.address(1), tool.run...)), string(f.runClient(t, "127.0.0.1:"+strconv.Itoa(port), tool.run...))
			if got == want && strings.Contains(got, tool.want) && !strings.Contains(got, "ERROR") {
				return
			}
			only := func(a, b string) string {
				return strings.Join(slices.DeleteFunc(strings.Split(a, "\n"), func(line string) bool {
					return !strings.Contains(line, "ERROR") && strings.Count(a, "\n"+line+"\n") == strings.Count(b, "\n"+line+"\n")
				}), "\n")
			}
			t.Errorf("both must print %q, and the same in the same order. Only Ration prints:\n%s\nOnly PostgreSQL prints:\n%s", tool.want, only(got, want), only(want, got))
		})
	}
	// These show what differs by design, such as sizes, roles and the text of a view.
	output := f.runClient(t, f.address(1), "psql", "-XA", "-v", "ON_ERROR_STOP=1", "-c", `\d+`, "-c", `\d+ claims`, "-c", `\d+ adults`, "-c", `\sv adults`,
		"-c", `\l+`, "-c", `\dn+`, "-c", `\du+`, "-c", `\drg`, "-c", `\dx`, "-c", `\db`, "-c", `\dconfig`, "-c", "SHOW ALL", "-c", "SELECT now() - INTERVAL '1 day'")
	if !bytes.Contains(output, []byte("from visits where age >= 18")) {
		t.Errorf("the view's definition is not in %s", output)
	}
	if jobs, err := f.Through(1).WithToken(f.token).Jobs(t.Context(), "", 10); err != nil || len(jobs.Jobs) > 0 {
		t.Errorf("browsing left the jobs %v: %v", jobs, err)
	}
}

func (f *fixture) texts(c *pgx.Conn, sql string, args ...any) string {
	f.t.Helper()
	all, err := insist(func() ([]string, error) {
		rows, _ := c.Query(f.t.Context(), sql, args...)
		return pgx.CollectRows(rows, pgx.RowTo[string])
	})
	if err != nil {
		f.t.Errorf("%s: %v", sql, err)
	}
	return strings.Join(all, " ")
}

func TestTheCatalogShowsOnlyWhatItsUserMaySee(t *testing.T) {
	t.Parallel()
	f := startClinic(t)
	bob, err := f.dial(f.Node(1).Postgres, "bob", f.addUser("bob", "analyst"))
	clustertest.Must(t, err)
	ada := f.connect(1, "")
	f.Run("dataset", "access", "clinic", "--table", "patients", "--user", "bob")
	f.Run("dataset", "access", "clinic", "--table", "claims", "--column", "claim_id", "--user", "bob")
	f.Run("dataset", "access", "clinic", "--table", "visits", "--column", "age", "--user", "bob")
	for _, test := range []struct{ sql, ada, bob string }{
		{"SELECT relname FROM pg_class ORDER BY 1", "adults claims codes visits", "claims claims_pkey codes patients patients_pkey visits"},
		{"SELECT attname || attnum FROM pg_attribute WHERE attrelid IN ('visits'::regclass, to_regclass('adults')) AND attnum > 2", "sex3 cost4", "sex3 age4 cost5"},
		{"SELECT column_name FROM information_schema.key_column_usage ORDER BY 1", "", "claim_id patient_id patient_id"},
		{"SELECT coalesce(to_regclass('clinic.patients')::text, 'none')", "none", "patients"},
		{"SELECT rolname FROM pg_roles ORDER BY 1", "ada ration", "bob ration"},
	} {
		if a, b := f.texts(ada, test.sql), f.texts(bob, test.sql); a != test.ada || b != test.bob {
			t.Errorf("%s: ada sees %q, and bob %q", test.sql, a, b)
		}
	}
	f.expect(ada, `SELECT TRUE AS "_" FROM "public"."visits" WHERE 1 <> 1 LIMIT 0`, "")
	f.expect(ada, "SELECT age FROM visits LIMIT 0", "42501")
	f.expect(ada, "SELECT * FROM patients WHERE 0 = 1", "42501")
	f.expect(ada, "SELECT relname FROM pg_class, visits", "42P01")
}

func TestTheCatalogTakesParametersAndHasLimits(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "")
	var oid uint32
	var numbers []int16
	clustertest.Must(t, c.QueryRow(t.Context(), "SELECT c.oid, ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid LIMIT $2) FROM pg_catalog.pg_class c "+
		"WHERE relname = ANY($1)", []string{"visits"}, 2).Scan(&oid, &numbers))
	if got := f.texts(c, "SELECT attname FROM pg_attribute WHERE attrelid = $1 AND attnum = ANY($2)", oid, numbers); got != "patient_id visit_date" {
		t.Errorf("the columns %v of table %d are %q", numbers, oid, got)
	}
	doubled := "WITH t0 AS (SELECT 'xx' AS s)"
	for i := range 30 {
		doubled += ", t" + strconv.Itoa(i+1) + " AS (SELECT s || s AS s FROM t" + strconv.Itoa(i) + ")"
	}
	for _, sql := range []string{
		doubled + " SELECT s FROM t30",
		strings.ReplaceAll(doubled, "s || s AS s FROM t", "t.s FROM t0 t, t0, t") + " SELECT 1 FROM t30 a, t30 b, generate_series(1, 1e18::bigint)",
		"SELECT a.typname FROM pg_type a, pg_type b, pg_type c, pg_type d, pg_type e",
	} {
		if _, err := f.exec(c, sql); stateOf(err) != "42000" && stateOf(err) != "53000" {
			t.Errorf("%.80s: got %v", sql, err)
		}
	}
}
