//go:build unix

package query

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/schema"
)

// Each of rows has a start s, two dates e and f that may be open ends, and a number n. A term is a date.
var openEndPhrases = map[string][]string{
	"spans": {
		"SELECT patient_id, s, e, died f, n FROM spans JOIN people USING (patient_id)",
		"SELECT patient_id, a.s, a.e, b.e f, b.n FROM spans a JOIN spans b USING (patient_id)",
		"SELECT patient_id, s, e, LEAD(s) OVER (PARTITION BY patient_id ORDER BY s) f, n FROM spans",
	},
	"over": {"PARTITION BY patient_id ORDER BY s, n, e, f"},
	"rows": {
		"{spans}", "{spans}", "{spans}",
		"SELECT * FROM ({spans}) t WHERE {test}",
		"SELECT patient_id, s, e, {term} f, n FROM ({spans}) t",
		"SELECT patient_id, s, e, LAG({term}, 1, {term}) OVER ({over}) f, n FROM ({spans}) t",
		"SELECT patient_id, s, e, {extreme}({term}) OVER ({over} ROWS BETWEEN {frame}) f, n FROM ({spans}) t WHERE {maybe}",
		"SELECT patient_id, s, e, f, RANK() OVER (PARTITION BY patient_id ORDER BY {value})::int n FROM ({spans}) t",
		"SELECT patient_id, s, e, f, COUNT(*) OVER (PARTITION BY patient_id, {value})::int n FROM ({spans}) t",
		"SELECT patient_id, MIN(s) s, {extreme}(e) e, {extreme}({term}) FILTER (WHERE {maybe}) f, COUNT(DISTINCT {value})::int n FROM ({spans}) t GROUP BY 1",
		"SELECT patient_id, MIN(s) s, {extreme}(e) e, {extreme}({term}) f, COUNT(*) FILTER (WHERE {test})::int n FROM ({spans}) t GROUP BY 1 HAVING {ofAll}",
		"SELECT DISTINCT ON (patient_id) * FROM ({spans}) t ORDER BY patient_id, {value}, s DESC, n, e, f",
		"({spans}) UNION ALL (SELECT * FROM ({spans}) t WHERE {test})",
		"SELECT a.patient_id, a.s, a.e, b.e f, a.n FROM spans a LEFT JOIN (SELECT * FROM ({spans}) t WHERE {test}) b USING (patient_id)",
		"SELECT * FROM ({spans}) a WHERE {exists} (SELECT FROM ({spans}) t WHERE patient_id = a.patient_id AND a.e {compare} {term})",
	},
	"exists":  {"EXISTS", "NOT EXISTS"},
	"ofAll":   {"TRUE", "BOOL_AND({test})", "BOOL_OR({test})", "SUM({number}) {compare} {limit}", "AVG({number}) {compare} {limit}", "{extreme}({number}) {compare} {limit}"},
	"maybe":   {"TRUE", "{test}"},
	"frame":   {"1 FOLLOWING AND 2 FOLLOWING", "UNBOUNDED PRECEDING AND CURRENT ROW", "UNBOUNDED PRECEDING AND 1 PRECEDING"},
	"extreme": {"MIN", "MAX"},
	"date":    {"DATE '2026-12-31'", "DATE '2026-12-31'", "DATE '2026-06-01'", "DATE '2030-12-31'", "DATE '2099-12-31'", "DATE '9999-12-31'"},
	"leaf":    {"e", "e", "f", "f", "s"},
	"other":   {"{term}", "{date}"},
	"term": {
		"{leaf}", "{leaf}", "{leaf}", "LEAST({term}, {other})", "LEAST({term}, {other})", "GREATEST({term}, {other})", "COALESCE({term}, {other})", "({term} - 30)",
		"CASE WHEN {test} THEN {term} ELSE {other} END", "NULLIF({term}, {other})", "date_trunc('month', {term})::date", "(s + 30 * n)",
	},
	"number": {
		"({term} - s)", "({term} - s)", "({term} - {term})", "(s - {term})", "LEAST({term} - s, {limit})", "ABS({term} - {term})", "(({term} - s) / 365)", "EXTRACT(year FROM {term})",
		"EXTRACT(dow FROM {term})", "(({term} - s) * (n - 2))", "(9000 / NULLIF({term} - s, 0))", "n",
	},
	"value":   {"{term}", "{number}"},
	"limit":   {"0", "1", "90", "365", "2027", "3000"},
	"compare": {"<", "<=", "=", ">=", ">", "<>"},
	"simple":  {"{term} {compare} {other}", "{term} < {other}", "{number} {compare} {limit}", "{value} IS NULL", "n > 1"},
	"test":    {"{simple}", "{simple}", "{simple}", "NOT ({simple})", "({simple} OR {simple})", "({simple} AND {simple})", "({simple}) IS NOT TRUE"},
	"question": {
		"SELECT COUNT(*), SUM(n) FROM ({rows}) t WHERE {test}", "SELECT SUM(n) FROM ({rows}) t", "SELECT SUM({number}) FROM ({rows}) t WHERE {maybe}",
		"SELECT COALESCE(EXTRACT(year FROM {term}), 1), COUNT(*) FROM ({rows}) t WHERE {maybe} GROUP BY 1",
	},
}

var openSpans = must(schema.ParseDataset([]byte(`{name: plan, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {
  spans: {span: {start: s, end: e}, rows_per_year: 3, columns: {s: {type: date, min: 2025-01-01, max: 2030-12-31},
    e: {type: date, min: 2025-01-01, max: 2030-12-31, nullable: true}, n: {type: integer, min: 0, max: 3}}},
  people: {one_row_per: patient, columns: {died: {type: date, min: 2025-01-01, max: 2030-12-31, nullable: true}}}}}`)))

// membersWithOpenSpans have up to three spans in a year. A third end on max, which stands for 9999-12-31, and some have no end.
func membersWithOpenSpans(year day.Range, seed uint64) cohort.Memory {
	rows, random, end := make(cohort.Memory, 2), rand.New(rand.NewPCG(seed, 13)), openSpans.Tables[0].Columns[1]
	for patient := range uint32(80) {
		for i := range 1 + random.Uint32N(3) {
			start := 200 + 150*i + random.Uint32N(150)
			closed := max(start, 365) + random.Uint32N(80)
			ends := []uint32{closed, closed, closed, end.Size() - 1, end.Size() - 1, end.Null()}
			rows[0] = append(rows[0], cohort.Row{Patient: patient, Day: year.First, Codes: []uint32{start, ends[random.IntN(len(ends))], random.Uint32N(4)}})
		}
		rows[1] = append(rows[1], cohort.Row{Patient: patient, Day: day.Undated, Codes: []uint32{[]uint32{end.Null(), 365 + random.Uint32N(365)}[random.IntN(2)]}})
	}
	return rows
}

func TestRandomQueriesOfOpenSpansAgreeWithPostgreSQLOrAreRefused(t *testing.T) {
	t.Parallel()
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	var queries []string
	for i := range *postgresQueries / 3 {
		queries = append(queries, phraseOf(openEndPhrases, rand.New(rand.NewPCG(*postgresSeed+i, 14)), "question", int(i%3)))
	}
	slices.SortStableFunc(queries, func(a, b string) int { return len(a) - len(b) }) // so that the simplest failure comes first
	rows, compared := membersWithOpenSpans(year, *postgresSeed), 0
	script := strings.ReplaceAll(scriptToLoad(openSpans, year, rows), "2030-12-31", "9999-12-31")
	outputs := strings.Split(startPostgres(t)(script+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
	for i, sql := range queries {
		err := compareAnswers(openSpans, year, rows, sql, outputs[i])
		if _, refused := errors.AsType[*Error](err); err == nil {
			compared++
		} else if !refused {
			t.Errorf("%v: %s", err, sql)
		}
	}
	if t.Log(compared, "were compared"); compared < len(queries)/3 {
		t.Error("too few queries were compared")
	}
}
