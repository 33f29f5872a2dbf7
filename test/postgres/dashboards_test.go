package postgres

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/client"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/postgrestest"
)

// Each condition must count the days that it passes in PostgreSQL, in a zone on each side of Greenwich.
func TestTimesOfDayMeanWhatTheyDoInPostgreSQL(t *testing.T) {
	t.Parallel()
	oracle, f := postgrestest.Start(t, 0), start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 50") // which leaves no noise on a count
	ago := fmt.Sprintf("INTERVAL '%d days'", day.Of(time.Now().UTC())-visits.From-3)
	conditions := []string{
		"visit_date BETWEEN '2024-01-02T09:13:22.512Z' AND '2024-01-05T23:13:22.512Z'",
		"visit_date IN ('2024-01-02 09:13', '2024-01-04 23:59:59-08')",
		"visit_date >= TIMESTAMP '2024-01-02 09:13:00' AND visit_date < CAST('2024-01-05 00:00:01' AS timestamp)",
		"visit_date > timestamp with time zone '2024-01-02 23:30:00+0100' AND '2024-01-05 02:00+00'::timestamptz >= visit_date",
		"visit_date >= TIMESTAMP WITHOUT TIME ZONE '2024-01-03 23:59:59.9999999+09'",
		"date_trunc('week', visit_date + 3) >= '2024-01-01 09:00:00'",
		"visit_date + INTERVAL '1 day' <= '2024-01-04T01:00:00Z'",
		"visit_date <> '2024-01-03 12:00'::timestamp AND NOT visit_date = '2024-01-04 12:00'::timestamp",
		"visit_date = '2024-01-03 22:00-05'::timestamptz::date OR visit_date = date_trunc('day', '2024-01-06 03:00Z'::timestamptz)",
		"visit_date >= TO_TIMESTAMP('2024-01-02 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND visit_date < TO_TIMESTAMP('2024-01-04 10:00:00', 'YYYY-MM-DD HH24:MI:SS')",
		"visit_date >= '2024-01-02 23:59:59.6'::timestamp(0) AND visit_date < CAST('2024-01-05 00:00:00.4Z' AS timestamp(0) with time zone)",
		"visit_date >= '2024-01-02'::pg_catalog.date AND visit_date::text COLLATE \"C\" OPERATOR(pg_catalog.<) '2024-01-05'",
		"to_char(visit_date, 'MM_DD') SIMILAR TO '01#_0(1|2)' ESCAPE '#' OR to_char(visit_date, 'MM.DD') SIMILAR TO '01#_03|01#.04' ESCAPE '#'",
		"visit_date <= CURRENT_TIMESTAMP(3) - " + ago,
		"visit_date BETWEEN DATE '2024-01-02' + INTERVAL '1 hour' AND DATE '2024-01-05' + INTERVAL '1 day' - INTERVAL '1 second'",
		"visit_date + INTERVAL '-90 minutes' < '2024-01-05' AND visit_date > DATE '2024-01-03' - INTERVAL '48 hours' AND visit_date <> '2024-01-03'::date + INTERVAL '23:59:59'",
		"visit_date >= now() - " + ago,
		"visit_date < CAST(CURRENT_TIMESTAMP - " + ago + " AS date)",
		"visit_date >= CURRENT_DATE - " + ago,
		"to_char(visit_date, 'MM_DD') LIKE '01#_0_' ESCAPE '#' AND 'a\\' || visit_date NOT LIKE 'a\\%3' ESCAPE ''",
	}
	for _, zone := range []string{"UTC", "America/Los_Angeles", "Asia/Tokyo"} {
		f.expect(c, "SET TIME ZONE '"+zone+"'", "")
		for _, condition := range conditions {
			ask := func() []string {
				return strings.Fields(oracle.Run("SET TIME ZONE '" + zone + "'; SELECT visit_date FROM (SELECT DATE '2024-01-01' + generate_series(0, 6) AS visit_date) t WHERE " + condition))
			}
			want := ask()
			got := f.texts(c, "SELECT visit_date::text"+week+"AND ("+condition+") GROUP BY visit_date HAVING COUNT(*) > 100")
			if isSame := func(days []string) bool { return len(days) > 1 && got == strings.Join(days[1:], " ") }; !isSame(want) && !isSame(ask()) { // midnight may have passed
				t.Errorf("%s in %s: got %s, want %s", condition, zone, got, want)
			}
		}
	}
	// HTTP has no session, so the planner must tell a date from a timestamp itself.
	web := f.Through(1).WithToken(f.token)
	for _, from := range []string{"visits", "(SELECT patient_id, visit_date FROM visits GROUP BY 1, 2) v"} {
		request := client.JobRequest{SQL: "SELECT COUNT(*) FROM " + from + " WHERE " + conditions[0], From: client.FromWhere, To: client.FromWhere, Rho: "1"}
		if job, err := web.Query(t.Context(), request); err != nil || *job.From != f.days.First+1 || *job.To != f.days.First+4 {
			t.Errorf("%s: got %+v, %v", request.SQL, job, err)
		}
		request.SQL = "SELECT COUNT(*) FROM (SELECT date_trunc('day', visit_date) AS visit_date FROM " + from + ") t WHERE " + conditions[0]
		if _, err := web.Query(t.Context(), request); err == nil || !strings.Contains(err.Error(), "cast it") {
			t.Errorf("%s: got %v", request.SQL, err)
		}
	}
	rows, err := f.withValues(c, count+"AND visit_date < $1", "2024-01-02 09:13:22.5", pgtype.TimestampOID)
	if want := f.number(c, count+"AND visit_date <= '2024-01-02'"); err != nil || string(rows[0][0]) != strconv.FormatInt(want, 10) {
		t.Errorf("a parameter with a time of day gives %s and %v, not %d", rows, err, want)
	}
	f.expect(c, count+"AND visit_date < now() - INTERVAL '24 hours'", "0A000")
	f.expect(c, "RESET timezone;"+count+"AND visit_date < now() - INTERVAL '24 hours'", "")
	f.expect(c, count+"AND visit_date > now() - INTERVAL '36 hours'", "42804")
	f.expect(c, count+"AND EXTRACT(epoch FROM now() - visit_date) > 0", "0A000")
}

func TestAnOpenEndIsFixedByTheFirstRequest(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3, Shards: 2}, schema.Immediate)
	c, web := f.connect(1, "SET ration.rho = 100"), f.Through(2).WithToken(f.token)
	f.expect(c, "CREATE VIEW recent AS SELECT * FROM visits WHERE visit_date BETWEEN '2024-01-03' AND CURRENT_DATE", "")
	queries := []string{"SELECT COUNT(*) FROM visits WHERE visit_date >= '2024-01-03'", "SELECT COUNT(*) FROM recent", "SELECT COUNT(*) FROM visits WHERE visit_date < now()"}
	send := func(id, sql string) *client.Job {
		job, err := web.Run(t.Context(), id, client.JobRequest{SQL: sql, From: client.FromWhere, To: client.FromWhere, Rho: "100"}, nil)
		clustertest.Must(t, err)
		return job
	}
	var first []*client.Job
	for i, sql := range queries {
		if first = append(first, send("job"+strconv.Itoa(i), sql)); *first[i].To != f.days.Last || fmt.Sprint(first[i].Rows[0][0]) != fmt.Sprint(f.number(c, sql)) {
			t.Errorf("%s: the job ends on %v, with %v", sql, first[i].To, first[i].Rows)
		}
	}
	more, spent := visits, f.spent()
	more.From, more.Days, more.Rows = f.days.Last+1, 20, 2000 // into the next shard's days
	last := f.LoadMore("visits", more).Last
	for i, sql := range queries {
		if again := send("job"+strconv.Itoa(i), sql); string(again.Receipt) != string(first[i].Receipt) || f.spent() != spent {
			t.Errorf("%s: its retry is another job, up to %v", sql, again.To)
		}
	}
	for i, sql := range queries {
		if job := send("later"+strconv.Itoa(i), sql); *job.To != last || fmt.Sprint(job.Rows[0][0]) != fmt.Sprint(f.number(c, sql)) {
			t.Errorf("%s: after a load, a new job ends on %v, with %v", sql, job.To, job.Rows)
		}
	}
	f.expect(c, "SELECT COUNT(*) FROM visits", "42000")
	f.expect(c, "SELECT COUNT(*) FROM visits WHERE visit_date >= '2024-03-01'", "55000")
	f.expect(c, "SELECT COUNT(*) FROM visits WHERE visit_date BETWEEN '2024-01-03' AND '2024-03-01'", "55000")

	// These zones are 26 hours apart, so each has its own today.
	const today = "SELECT (CURRENT_DATE - DATE '2024-01-01') * COUNT(*)" + week
	if west, east := f.number(f.connect(1, "SET ration.rho = 100; SET timezone = 'Etc/GMT+12'"), today),
		f.number(f.connect(2, "SET ration.rho = 100; SET timezone = 'Etc/GMT-14'"), today); west >= east {
		t.Errorf("one day's answer, %d, stands for another's, %d", west, east)
	}
	export := filepath.Join(t.TempDir(), "export")
	f.Run("audit", "export", "visits", "--out", export)
	f.VerifyAlone(export)
}

func TestHarmlessSettingsAreTaken(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c, err := f.dial(f.Node(1).Postgres+`?datestyle=ISO,%20DMY&options=-c%20application_name%3Da%5C%20b%20--lock-timeout%3D5s`, "ada", f.token)
	clustertest.Must(t, err)
	if style, name := c.PgConn().ParameterStatus("DateStyle"), f.texts(c, "SHOW application_name"); style != "ISO, DMY" || name != "a b" {
		t.Errorf("the style of dates is %q, and the name %q", style, name)
	}
	f.expect(c, "SET idle_in_transaction_session_timeout = 0; SET NAMES 'UTF8'; SET ROLE NONE; RESET ROLE; SET SESSION AUTHORIZATION DEFAULT; DISCARD TEMP; "+
		"SHOW default_transaction_isolation; SHOW TIME ZONE; SET DateStyle TO ISO, YMD; SELECT pg_catalog.set_config('ration.rho', '0.5', false)", "")
	f.expect(c, count, "")
	f.expectSpent("0.5")
	for _, sql := range []string{"SET datestyle = German", "SET ROLE admin", "SELECT set_config('ration.rho', 'much', false)", "SET server_version = 1"} {
		f.expect(c, sql, "22023")
	}
}

func TestAFiltersMenuHasTheDeclaredValues(t *testing.T) {
	t.Parallel()
	f := startClinic(t) // which has no rows
	c := f.connect(1, "")
	f.Run("dataset", "access", "clinic", "--table", "visits", "--column", "age", "--nobody")
	for sql, want := range map[string]string{
		"SELECT DISTINCT sex AS column_values FROM public.visits LIMIT 10000":                                              "F M",
		`SELECT "public"."visits"."sex" AS "sex" FROM "public"."visits" GROUP BY "public"."visits"."sex" ORDER BY 1 DESC`:  "M F",
		"SELECT sex AS s FROM visits WHERE visit_date >= CURRENT_DATE - 7 AND LOWER(sex) LIKE '%m%' GROUP BY s ORDER BY s": "M",
		"SELECT DISTINCT insured::text FROM patients ORDER BY 1":                                                           "false true",
		"SELECT DISTINCT LENGTH(sex)::text FROM visits":                                                                    "1",
	} {
		if got := f.texts(c, sql); got != want {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
	f.awaitNotice("declared values")
	if output := f.Run("query", "SELECT DISTINCT paid FROM claims"); !strings.Contains(output, "true") {
		t.Errorf("over HTTP, the values are %s", output)
	}
	f.Run("dataset", "access", "clinic", "--table", "visits", "--column", "sex", "--nobody")
	for _, sql := range []string{"SELECT DISTINCT sex FROM visits", "SELECT sex FROM visits GROUP BY sex", "SELECT DISTINCT claim_id FROM claims", "SELECT DISTINCT paid FROM claims WHERE patient_id = '1'"} {
		f.expect(c, sql, "42501")
	}
}
