package postgres

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestClients(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	run := func(t *testing.T, probe *exec.Cmd, args ...string) string {
		if err := probe.Run(); err != nil {
			t.Skipf("%v: %v", probe, err)
		}
		return strings.Join(strings.Fields(string(f.runClient(t, f.address(1), append([]string{probe.Path}, args...)...))), " ")
	}
	t.Run("psql", func(t *testing.T) {
		output := run(t, exec.Command("psql", "--version"), "-X", "-v", "ON_ERROR_STOP=1", "-c", `\d`, "-c", `\dt public.v*`, "-c", `\d visits`,
			"-c", `\d+`, "-c", `\d+ visits`, "-c", `\dv`,
			"-c", "SET ration.error = 10; SET ration.intervals = on", "-c", count)
		for _, want := range []string{"public | visits | table", "age | integer", "NOTICE: Charged rho", "count | count_low | count_high"} {
			if !strings.Contains(output, want) {
				t.Errorf("no %q in %s", want, output)
			}
		}
	})
	t.Run("dbplyr", func(t *testing.T) {
		run(t, exec.Command("Rscript", "-e", `library(dbplyr); library(odbc); Sys.glob("/usr/lib/*/odbc/psqlodbcw.so")[[1]]`), "testdata/pipelines.R")
	})
	t.Run("pandas", func(t *testing.T) {
		run(t, exec.Command("python3", "-c", "import pandas, sqlalchemy, psycopg2"), "testdata/frames.py")
	})
	// This comes last, since the others expect one table.
	t.Run("psql with several tables", func(t *testing.T) {
		_, err := f.Admin.CreateDataset(t.Context(), synth.WholeHealthSchema())
		clustertest.Must(t, err)
		output := run(t, exec.Command("psql", "--version"), "-X", "-v", "ON_ERROR_STOP=1", "-c", `\dt`, "-c", `\dn`, "-c", `\d health.visits`, "-c", `\d codes`,
			"-c", `SELECT * FROM "health"."visits" WHERE 0 = 1`, "-c", `\d enrolment`, "-c", `SELECT * FROM patients WHERE 0 = 1`)
		for _, want := range []string{"public | labs | table", "(6 rows)", "patient_id | sex | birth_date", "health | ration", `Table "health.visits"`, "is_chronic | boolean", "visit_date | facility"} {
			if !strings.Contains(output, want) {
				t.Errorf("no %q in %s", want, output)
			}
		}
	})
}

func TestParametersMeanWhatLiteralsDo(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 5") // a count is then off by 3 less often than once in 10^19
	day := time.Date(2024, 1, 3, 0, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		with  string
		value any
		plain string
	}{
		{"age > $1", 40, "age > 40"},
		{"age -$1 > 50", -10, "age > 40"},
		{"cost < $1", 999.5, "cost < 999.5"},
		{"readmitted = $1", true, "readmitted"},
		{"visit_date <= $1", day, "visit_date <= '2024-01-03'"},
		{"sex IN ('M', $1)", `F') OR TRUE OR sex IN ('\`, "sex = 'M'"},
		{"sex = ANY($1)", []string{"M", `X","F`, "NULL"}, "sex = 'M'"},
		{"age <> ALL($1)", []int{30, 31}, "age NOT IN (30, 31)"},
		{"age = ANY($1::int4[]::int[])", []int{30, 31}, "age = ANY(ARRAY[mod(70, 40), 30.6]::int[])"},
		{"(age = ANY($1) OR sex = 'M')", []int{}, "sex = 'M'"},
		{"age <> ALL($1)AND sex = 'M'", []int{}, "sex = 'M'"},
		{"sex = 'M' LIMIT $1", 1, "sex = 'M'"},
	} {
		want := f.number(c, count+"AND "+test.plain)
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
			if got := f.number(c, count+"AND "+test.with, mode, test.value); max(got-want, want-got) > 4 {
				t.Errorf("%s with %v, as %v: got %d, want %d", test.with, test.value, mode, got, want)
			}
		}
	}

	var date time.Time
	var sex string
	var readmitted bool
	var band, rows int
	var mean float64
	sql := "SELECT visit_date, sex, readmitted, age / 200, COUNT(*), AVG(age)" + week + "GROUP BY 1, 2, 3, 4 ORDER BY visit_date = '2024-01-03' DESC, 2, 3, 4"
	clustertest.Must(t, c.QueryRow(t.Context(), sql).Scan(&date, &sex, &readmitted, &band, &rows, &mean))
	if !date.Equal(day) || sex != "F" || readmitted || band != 0 || rows < 100 || mean < 20 || mean > 80 {
		t.Error("in the binary format:", date, sex, readmitted, band, rows, mean)
	}
}

func TestAPortalIsReadInPartsAndAnErrorSkipsToSync(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	wire := f.connect(1, "SET ration.rho = 1").PgConn().Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: count + "GROUP BY sex"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2},
		&pgproto3.Execute{Portal: "missing"}, &pgproto3.Parse{Query: count}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		wire.Send(message)
	}
	clustertest.Must(t, wire.Flush())
	for want := range strings.FieldsSeq("ParseComplete BindComplete DataRow DataRow PortalSuspended DataRow CommandComplete ErrorResponse ReadyForQuery") {
		got := "NoticeResponse"
		for got == "NoticeResponse" {
			message, err := wire.Receive()
			clustertest.Must(t, err)
			got = strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
		}
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	f.expectSpent("1")
}

// BenchmarkDoors sends new paid jobs through each door in turn.
func BenchmarkDoors(b *testing.B) {
	f := start(b, clustertest.Options{}, schema.Immediate)
	connection, web := f.connect(1, "SET ration.rho = 0.001"), f.Through(1).WithToken(f.token)
	for _, keys := range []string{"sex", "age"} {
		b.Run(keys, func(b *testing.B) {
			took := map[string]time.Duration{}
			measure := func(door string, send func(sql string) error) {
				began := time.Now()
				clustertest.Must(b, send(fmt.Sprintf("SELECT %s, COUNT(*) AS n%d %s GROUP BY 1", keys, began.UnixNano(), week)))
				took[door] += time.Since(began)
			}
			for b.Loop() {
				measure("http", func(sql string) error {
					_, err := web.Query(b.Context(), client.JobRequest{SQL: sql, From: f.days.First, To: f.days.Last, Rho: "0.001"})
					return err
				})
				measure("simple", func(sql string) error { _, err := connection.Exec(b.Context(), sql); return err })
				measure("extended", func(sql string) error {
					return connection.PgConn().ExecParams(b.Context(), sql, nil, nil, nil, []int16{pgx.BinaryFormatCode}).Read().Err
				})
			}
			for door, total := range took {
				b.ReportMetric(float64(total.Microseconds())/float64(b.N), door+"-µs")
			}
		})
	}
}
