//go:build unix

package query

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/postgrestest"
)

// Each expression is a key over one declared text and one day, so its plan has the value that a row would get.
func TestEveryCastGivesPostgreSQLsValueOrIsRefused(t *testing.T) {
	t.Parallel()
	types := strings.Split("smallint|int2|int|integer|int4|bigint|int8|numeric|decimal|numeric(9)|numeric(9, 2)|numeric(9, -1)|float|float8|double precision|"+
		"float(10)|real|text|varchar|varchar(3)|char|bool|boolean|date|timestamp|timestamptz|time|interval", "|")
	texts := strings.Split("12| 12 |+7|-0|007|2.5|-0.4|.5|5.|1e3|1e20|1e-7|1e100|1_000|0x1F|0o7|0b11|0x1p3|NaN|inf|-Infinity|9000000000000000000|t|tr|YES|ye|of|off|fal|1|0|"+
		"2026-12-01|2026-1-2|20261201|2026-12-01 00:00:00|2026-12-01T00:00:00Z|2026-12-01 10:00|2026/10/01|Nov 1 2026|12/1/26|2026.335|J10|epoch|today|unknown|A00", "|")
	type probe struct{ text, sql string }
	var probes []probe
	for _, to := range types {
		for _, text := range texts {
			probes = append(probes, probe{text, "tag::" + to}, probe{text, "tag::" + to + "::text"}, probe{text, "ROUND(tag::float)::" + to})
		}
		for _, from := range types {
			probes = append(probes, probe{"1", "tag::" + from + "::" + to}, probe{"2.5", "tag::" + from + "::" + to}, probe{"2026-12-01", "tag::" + from + "::" + to})
		}
	}
	for _, stamp := range []string{
		"visit_date::timestamp", "visit_date + INTERVAL '1 month'", "date_trunc('month', visit_date)", "LEAST(visit_date, TIMESTAMP '2030-01-01')", "visit_date + INTERVAL '3 days 2' MONTH",
	} {
		for _, use := range []string{"(%s)::text", "(%s)::date::text", "(%s) || '!'", "CONCAT(%s)", "LEFT((%s)::text, 7)", "SUBSTR((%s)::text, 9, 3)", "(%s) - visit_date", "(%s) > visit_date"} {
			probes = append(probes, probe{"1", fmt.Sprintf(use, stamp)})
		}
	}
	var script strings.Builder
	for _, p := range probes {
		fmt.Fprintf(&script, "SELECT %s AS v FROM (SELECT '%s'::text AS tag, DATE '%v' AS visit_date) visits;\n\\echo ====\n", p.sql, p.text, clinic.Days.First)
	}
	outputs, compared := strings.Split(postgrestest.Start(t, 0).Run(script.String()), "====\n"), 0
	for i, p := range probes {
		table := *clinic.Visits
		table.Columns = []schema.Column{{Name: "tag", Type: schema.Category, Values: []string{p.text}}}
		plan, err := prepare("SELECT "+p.sql+", COUNT(*) FROM visits GROUP BY 1", &table, day.Range{First: clinic.Days.First, Last: clinic.Days.First}, hugeRho)
		want, accepted := strings.CutPrefix(strings.TrimSuffix(outputs[i], "\n"), "v\n")
		if err != nil || !accepted {
			continue
		}
		if plan.result.Columns[0].Value.Type.String() == "date" { // an answer shows a midnight as its date
			want = strings.TrimSuffix(strings.TrimSuffix(want, "+00"), " 00:00:00")
		}
		compared++
		if got := clinic.DecodeAnswer(must(plan.Rehearse())).Rows[0][0]; !sameCell(got, want, "") {
			t.Errorf("%s of %q is %v, and %s in PostgreSQL", p.sql, p.text, got, want)
		}
	}
	if t.Logf("%d of %d were compared", compared, len(probes)); compared < 1000 {
		t.Error("too many were refused")
	}
}
