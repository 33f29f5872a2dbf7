package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// These tests give the planner rows that a load accepts, and that are not what a schema first suggests.

var year2026 = day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}

func datasetOf(tables string) *schema.Dataset {
	return must(schema.ParseDataset([]byte("{name: own, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {" + tables + "}}")))
}

// eventsOf returns a dataset with the one table t.
func eventsOf(columns string) *schema.Dataset {
	return datasetOf("t: {day: {column: day}, rows_per_day: 2, columns: {" + columns + "}}")
}

// rowsOf takes the first table's rows in order, each as a patient and then its values. An ID is a number, and NULL is empty.
func rowsOf(dataset *schema.Dataset, lines ...string) cohort.Memory {
	rows := make(cohort.Memory, len(dataset.Tables))
	for _, line := range lines {
		row, fields := cohort.Row{Day: year2026.First}, strings.Split(line, ",")
		must(fmt.Sscan(fields[0], &row.Patient))
		for i, column := range dataset.Tables[0].Columns {
			code, isDeclared := column.Coder()(fields[i+1])
			if !isDeclared {
				must(fmt.Sscan(fields[i+1], &code))
			}
			row.Codes = append(row.Codes, code)
		}
		rows[0] = append(rows[0], row)
	}
	return rows
}

// wantMended checks a query's exact rows, and that no answer which release 0.6.0 gave to it can be reused.
func wantMended(t *testing.T, dataset *schema.Dataset, rows cohort.Memory, sql, want string) clinic.Answer {
	t.Helper()
	plan, err := Prepare(must(Parse(sql)), dataset, year2026, hugeRho)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	answer := runExactly(plan, dataset, rows)
	if got := fmt.Sprint(answer.Rows); got != want {
		t.Errorf("%s: got %s, want %s", sql, got, want)
	}
	if older, err := Prepare(must(Parse(sql)).Under(expr.Sampler060), dataset, year2026, hugeRho); err != nil || !older.IsOutdated() {
		t.Errorf("%s: sampler 5 is not outdated: %v", sql, err)
	}
	return answer
}

func wantRefused(t *testing.T, dataset *schema.Dataset, sql, code string) {
	t.Helper()
	_, err := Prepare(must(Parse(sql)), dataset, year2026, hugeRho)
	if refusal, refused := errors.AsType[*Error](err); !refused || refusal.Code != code {
		t.Errorf("%s: got %v, want %s", sql, err, code)
	}
}

func TestASharedIDNeverStandsForItsPatient(t *testing.T) {
	dataset := eventsOf("provider: {type: id, shared: true}")
	for sql, code := range map[string]string{
		"SELECT COUNT(DISTINCT provider) FROM t":                                                                      syntax.CrossesPatients,
		"SELECT COUNT(*) FROM t a JOIN t b USING (provider)":                                                          syntax.CrossesPatients,
		"SELECT COUNT(*) FROM t WHERE provider IN (SELECT provider FROM t WHERE day = '2026-01-01')":                  syntax.CrossesPatients,
		"SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY provider ORDER BY day) r FROM t) s WHERE r = 1": syntax.CrossesPatients,
		"SELECT COUNT(*) FROM (SELECT DISTINCT ON (provider) day FROM t) s":                                           syntax.CrossesPatients,
		"SELECT SUM(n) FROM (SELECT COUNT(*) n FROM t GROUP BY provider) s":                                           syntax.ProtectedColumn,
	} {
		wantRefused(t, dataset, sql, code)
	}
	rows := rowsOf(dataset, "1,7", "1,7", "2,7", "2,8")
	for sql, want := range map[string]string{
		"SELECT COUNT(*) FROM t a JOIN t b USING (patient_id, provider)":                                    "[[6]]",
		"SELECT COUNT(DISTINCT (patient_id, provider)) FROM t":                                              "[[3]]",
		"SELECT COUNT(*) FROM (SELECT COUNT(DISTINCT provider) n FROM t GROUP BY patient_id) s WHERE n > 1": "[[1]]",
	} {
		if got := runExactly(must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)), dataset, rows); fmt.Sprint(got.Rows) != want {
			t.Errorf("%s: got %v", sql, got.Rows)
		}
	}
}

func TestAnAnswerSaysWhenItTakesAnIDForOnePatients(t *testing.T) {
	plain, keyed := eventsOf("visit: {type: id}"), datasetOf("t: {day: {column: day}, rows_per_day: 2, key: visit, columns: {visit: {type: id}}}")
	for sql, relies := range map[string]bool{
		"SELECT COUNT(DISTINCT visit) FROM t":                                                                               true,
		"SELECT COUNT(*) FROM t a LEFT JOIN t b USING (visit)":                                                              true,
		"SELECT COUNT(*) FROM t a JOIN t b USING (patient_id) JOIN t c ON c.visit = b.visit":                                true,
		"SELECT COUNT(*) FROM (SELECT visit FROM t UNION SELECT visit FROM t) s":                                            true,
		"SELECT COUNT(*) FROM t a LEFT JOIN t b USING (patient_id, visit)":                                                  false,
		"SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, visit FROM t) s":                                                 false,
		"SELECT COUNT(*) FROM t a WHERE (SELECT MAX(day) FROM t WHERE patient_id = a.patient_id AND visit = a.visit) > day": false,
	} {
		for dataset, want := range map[*schema.Dataset]bool{plain: relies, keyed: false} {
			if notes := must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)).Notes; strings.Contains(fmt.Sprint(notes), "Each visit") != want {
				t.Errorf("%s: got the notes %q", sql, notes)
			}
		}
	}
}

func TestEmptyIDsAreNotAGroupForEachPatient(t *testing.T) {
	dataset := eventsOf("visit: {type: id}")
	rows := rowsOf(dataset, "1,7", "1,", "2,", "3,")
	for _, source := range []string{
		"(SELECT DISTINCT visit FROM t) s",
		"(SELECT DISTINCT ON (visit) day FROM t) s",
		"(SELECT ROW_NUMBER() OVER (PARTITION BY visit ORDER BY day) r FROM t) s WHERE r = 1",
	} {
		wantMended(t, dataset, rows, "SELECT COUNT(*) FROM "+source, "[[1]]")
	}
}

func TestAnOuterQueryKeepsAGroupThatOnlyEmptyValuesReach(t *testing.T) {
	dataset := eventsOf("payer: {type: category, values: [private, public]}, age: {type: integer, min: 0, max: 110}")
	rows := rowsOf(dataset, "1,,70", "2,,80", "3,public,")
	for key, want := range map[string]string{
		"COALESCE(payer, 'unknown')": "[[3 3]]",
		"CASE WHEN age < 65 THEN 'young' WHEN age >= 65 THEN 'old' ELSE 'unknown' END": "[[3 3]]",
	} {
		wantMended(t, dataset, rows, "SELECT COUNT(*), SUM(n) FROM (SELECT "+key+", COUNT(*) n FROM t WHERE age >= 65 OR payer = 'public' GROUP BY 1) s", want)
	}
}
