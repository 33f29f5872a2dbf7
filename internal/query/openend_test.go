//go:build unix

package query

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/postgrestest"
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
		"SELECT patient_id, a.s, a.e, (SELECT {term} FROM ({spans}) t WHERE patient_id = a.patient_id AND s > a.s ORDER BY 1 DESC LIMIT 1) f, a.n FROM spans a",
		"SELECT patient_id, s, e, f, COUNT(*) OVER (PARTITION BY patient_id ORDER BY {leaf} RANGE BETWEEN INTERVAL '60 days' PRECEDING AND CURRENT ROW)::int n FROM ({spans}) t",
		"SELECT patient_id, s, e, f, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY n, {term}, s, e, f)::int n FROM ({spans}) t",
		"SELECT patient_id, s, e, f, n FROM ({spans}) t UNION SELECT patient_id, s, {term}, {term}, n FROM ({spans}) t",
		"SELECT * FROM ({spans}) a WHERE e IN (SELECT {term} FROM ({spans}) t WHERE patient_id = a.patient_id)",
		"SELECT patient_id, s, e, m::date f, n FROM spans, generate_series(date_trunc('month', s), {until}, '1 month') m WHERE {cut}",
	},
	"until":   {"e", "LEAST(e, DATE '2026-12-31')", "LEAST(e, DATE '2031-03-31')", "COALESCE(e, DATE '2026-12-31')"},
	"cut":     {"m < '2027-01-01'", "m < s + 90", "e < '2030-12-31'", "m < '2031-02-01'", "m < s + 1700", "EXTRACT(year FROM m) IN (2026, 2031)"},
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
		"({term} + 1)", "({term} + INTERVAL '1 year')::date",
	},
	"number": {
		"({term} - s)", "({term} - s)", "({term} - {term})", "(s - {term})", "LEAST({term} - s, {limit})", "ABS({term} - {term})", "(({term} - s) / 365)", "EXTRACT(year FROM {term})",
		"EXTRACT(dow FROM {term})", "(({term} - s) * (n - 2))", "(9000 / NULLIF({term} - s, 0))", "n", "EXTRACT(year FROM AGE({term}, s))", "ABS({term} - DATE '2030-12-31')",
	},
	"value":   {"{term}", "{number}"},
	"limit":   {"0", "1", "90", "365", "2027", "3000"},
	"compare": {"<", "<=", "=", ">=", ">", "<>"},
	"simple":  {"{term} {compare} {other}", "{term} < {other}", "{number} {compare} {limit}", "{value} IS NULL", "n > 1"},
	"test":    {"{simple}", "{simple}", "{simple}", "NOT ({simple})", "({simple} OR {simple})", "({simple} AND {simple})", "({simple}) IS NOT TRUE"},
	"question": {
		"SELECT COUNT(*), SUM(n) FROM ({rows}) t WHERE {test}", "SELECT SUM(n) FROM ({rows}) t", "SELECT SUM({number}) FROM ({rows}) t WHERE {maybe}",
		"SELECT COALESCE(EXTRACT(year FROM {term}), 1), COUNT(*) FROM ({rows}) t WHERE {maybe} GROUP BY 1",
		"SELECT SUM({number}) FILTER (WHERE {test}), COUNT({term}) FROM ({rows}) t", "SELECT COALESCE(to_char({term}, 'YYYY-MM'), 'none'), COUNT(*) FROM ({rows}) t GROUP BY 1",
	},
}

var openSpans = must(schema.ParseDataset([]byte(`{name: plan, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {
  spans: {span: {start: s, end: e}, rows_per_year: 3, columns: {s: {type: date, min: 2025-01-01, max: 2030-12-31},
    e: {type: date, min: 2025-01-01, max: 2030-12-31, nullable: true}, n: {type: integer, min: 0, max: 3}}},
  people: {one_row_per: patient, columns: {died: {type: date, min: 2025-01-01, max: 2030-12-31, nullable: true}}}}}`)))

// membersWithOpenSpans have up to three spans in a year. Some end on max, which stands for 9999-12-31, some just before it, and some have no end.
func membersWithOpenSpans(dataset *schema.Dataset, year day.Range, seed uint64) cohort.Memory {
	rows, random, end := make(cohort.Memory, 2), rand.New(rand.NewPCG(seed, 13)), dataset.Tables[0].Columns[1]
	for patient := range uint32(80) {
		for i := range 1 + random.Uint32N(3) {
			start := 200 + 150*i + random.Uint32N(150)
			closed := max(start, 365) + random.Uint32N(80)
			ends := []uint32{closed, closed, closed, end.Size() - 2 - random.Uint32N(40), end.Size() - 1, end.Size() - 1, end.Null()}
			rows[0] = append(rows[0], cohort.Row{Patient: patient, Day: year.First, Codes: []uint32{start, ends[random.IntN(len(ends))], random.Uint32N(4)}})
		}
		rows[1] = append(rows[1], cohort.Row{Patient: patient, Day: day.Undated, Codes: []uint32{[]uint32{end.Null(), 365 + random.Uint32N(365), end.Size() - 2 - random.Uint32N(40)}[random.IntN(3)]}})
	}
	return rows
}

// withFarMax returns a dataset whose dates can be ten years later, so that no span really ends on its max.
func withFarMax(near *schema.Dataset) *schema.Dataset {
	far := near.Pack().Unpack()
	for _, table := range far.Tables {
		if table.HasEvents() {
			continue
		}
		for i := range table.Columns {
			if column := &table.Columns[i]; column.Type == schema.Date && column.Max >= int64(day.Date(2028, 1, 1)) {
				column.Max = int64(must(day.Parse(tenYearsLater.Replace(day.Day(column.Max).String()))))
			}
		}
	}
	far.NumberColumns()
	return far
}

var tenYearsLater = strings.NewReplacer("2028-", "2038-", "2030-", "2040-", "2031-", "2041-")

func TestRandomQueriesOfOpenSpansAgreeWithPostgreSQLOrAreRefused(t *testing.T) {
	t.Parallel()
	t.Run("far max", func(t *testing.T) { compareOpenSpans(t, withFarMax(openSpans), tenYearsLater, "9999-12-31", 4.0/5) })
	t.Run("near max", func(t *testing.T) { compareOpenSpans(t, openSpans, strings.NewReplacer(), "9999-12-31", 1.0/2) })
	t.Run("real ends", func(t *testing.T) { compareOpenSpans(t, openSpans, strings.NewReplacer(), "2030-12-31", 1.0/2) })
	t.Run("real ends after max", func(t *testing.T) { compareOpenSpans(t, openSpans, strings.NewReplacer(), "2032-06-17", 1.0/2) })
}

// compareOpenSpans gives PostgreSQL one date for the top code.
func compareOpenSpans(t *testing.T, dataset *schema.Dataset, dates *strings.Replacer, top string, leastShare float64) {
	t.Parallel()
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	var queries []string
	for i := range *postgresQueries / 3 {
		queries = append(queries, dates.Replace(phraseOf(openEndPhrases, rand.New(rand.NewPCG(*postgresSeed+i, 14)), "question", int(i%3))))
	}
	slices.SortStableFunc(queries, func(a, b string) int { return len(a) - len(b) }) // so that the simplest failure comes first
	rows, compared := membersWithOpenSpans(dataset, year, *postgresSeed), 0
	script := strings.ReplaceAll(scriptToLoad(dataset, year, rows), "9999-12-31", top)
	outputs := strings.Split(postgrestest.Start(t, 0).Run(script+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
	for i, sql := range queries {
		err := compareAnswers(dataset, year, rows, sql, outputs[i])
		if _, refused := errors.AsType[*Error](err); err == nil {
			compared++
		} else if !refused {
			t.Errorf("%v: %s", err, sql)
		}
	}
	if t.Log(compared, "were compared"); float64(compared) < float64(len(queries))*leastShare {
		t.Error("too few queries were compared")
	}
}

type spanOutcome uint8

const (
	answered spanOutcome = iota
	// For the rest, no answer that took the end for max is reused.
	mended  // it is answered if max is far
	byEnd   // it has a group for each end, and a far max gives too many
	refused // whatever max is
)

var isPercentile = regexp.MustCompile(`^SELECT (MEDIAN|PERCENTILE|MIN|MAX)`)

// membersWithOpenEnds have the top code in place of each end after 2026 that has an even code. No two spans of a patient have one start.
func membersWithOpenEnds(dataset *schema.Dataset) cohort.Memory {
	rows, enrolment := randomMembers(300, 1), dataset.Table("enrolment")
	position := enrolment.Index("end_day")
	end, start, seen := &enrolment.Columns[position], enrolment.Index("start_day"), map[[2]uint32]*uint32{}
	for _, row := range rows[enrolment.Position] {
		if seen[[2]uint32{row.Patient, row.Codes[start]}] == nil {
			seen[[2]uint32{row.Patient, row.Codes[start]}] = &row.Codes[0]
		}
		if code := row.Codes[position]; code%2 == 0 && code != end.Null() && end.Min+int64(code) >= int64(day.Date(2027, 1, 1)) {
			row.Codes[position] = end.Size() - 1
		}
	}
	rows[enrolment.Position] = slices.DeleteFunc(rows[enrolment.Position], func(row cohort.Row) bool { return seen[[2]uint32{row.Patient, row.Codes[start]}] != &row.Codes[0] })
	return rows
}

func TestAnOpenEndIsInfinity(t *testing.T) {
	t.Parallel()
	const length, totals = "end_day - start_day + 1", " FROM (SELECT SUM(end_day - start_day) n FROM enrolment GROUP BY patient_id) t"
	const (
		spans  = " FROM (SELECT *, LAG(end_day) OVER w prior, LEAD(start_day) OVER w next, LEAD(start_day, 1, '9999-12-31') OVER w later FROM enrolment WINDOW w AS (PARTITION BY patient_id ORDER BY start_day)) t"
		ends   = " FROM (SELECT MIN(start_day) s, MIN(end_day) first, MAX(end_day) last, AVG(end_day - start_day) mean, SUM(amount) total FROM enrolment GROUP BY patient_id) t"
		pairs  = " FROM enrolment a JOIN enrolment b USING (patient_id)"
		months = " FROM enrolment, generate_series(date_trunc('month', start_day), end_day, '1 month') m"
	)
	windowed := func(call, order string) string {
		return " FROM (SELECT *, " + call + " OVER (PARTITION BY patient_id ORDER BY " + order + ") n FROM enrolment) t"
	}
	outcomes := map[string]spanOutcome{
		"AVG(" + length + ")" + spans + " WHERE start_day - prior > 1":                                                                                    refused,
		"AVG(" + length + ")" + spans + " WHERE prior IS NULL":                                                                                            refused,
		"AVG(" + length + ")" + spans + " WHERE end_day < '2027-01-01'":                                                                                   answered,
		"AVG(prior - start_day)" + spans + " WHERE end_day < '2027-01-01'":                                                                                refused,
		"AVG(start_day - prior)" + spans + " WHERE start_day > prior":                                                                                     answered,
		"AVG(last - s)" + ends + " WHERE first <= '2026-12-31'":                                                                                           refused,
		"AVG(first - s)" + ends + " WHERE last <= '2026-12-31'":                                                                                           answered,
		"AVG(n) FROM (SELECT start_day - LAG(end_day) OVER (PARTITION BY patient_id ORDER BY start_day) n FROM enrolment WHERE end_day < '2027-01-01') t": answered,
		"AVG(a.end_day - a.start_day) FROM enrolment a JOIN enrolment b USING (patient_id) WHERE a.end_day <= b.end_day":                                  refused,
		"AVG(" + length + ") FROM enrolment WHERE CASE WHEN code = 'a' THEN end_day ELSE start_day END < '2027-01-01'":                                    refused,

		"COUNT(*)" + spans + " WHERE end_day < COALESCE(next, '9999-12-31')":      mended,
		"COUNT(*)" + spans + " WHERE end_day + 2 <= COALESCE(next, '9999-12-31')": mended,
		"COUNT(*)" + spans + " WHERE later - end_day > 45":                        mended,
		"COUNT(*)" + spans + " WHERE end_day <= COALESCE(next, '9999-12-31')":     answered,
		"COUNT(*)" + spans + " WHERE end_day < LEAST(later, '2026-12-31')":        answered,
		"COUNT(*)" + spans + " WHERE LEAST(end_day, '2026-12-31') < later":        answered,

		"COUNT(*) FROM enrolment e JOIN visits v USING (patient_id) WHERE v.end_day + 470 <= e.end_day": mended,
		"COUNT(*) FROM enrolment e JOIN visits v USING (patient_id) WHERE v.end_day + 365 <= e.end_day": answered,

		"AVG(LEAST(end_day, COALESCE(next, '9999-12-31')) - start_day)" + spans:                                                                                                          refused,
		"AVG(last - s)" + ends + " WHERE CASE WHEN last <= '2026-12-31' THEN 1 ELSE 0 END = 1":                                                                                           answered,
		"end_day - date_trunc('month', LEAST(end_day, '2027-01-01'))::date > 9, COUNT(*) FROM enrolment GROUP BY 1":                                                                      answered,
		"COUNT(*) FROM enrolment WHERE (EXTRACT(year FROM end_day) - EXTRACT(year FROM start_day)) * 12 + EXTRACT(month FROM end_day) > 6":                                               answered,
		"COUNT(*) FROM enrolment WHERE (start_day, COALESCE(end_day, '2099-12-31')) OVERLAPS (DATE '2026-01-01', DATE '2026-07-01')":                                                     answered,
		"COUNT(*) FROM enrolment a JOIN enrolment b USING (patient_id) WHERE (a.start_day, COALESCE(a.end_day, '2099-12-31')) OVERLAPS (b.start_day, COALESCE(b.end_day, '2099-12-31'))": answered,

		"SUM(amount) FROM (SELECT DISTINCT ON (patient_id) amount FROM enrolment ORDER BY patient_id, COALESCE(end_day, '9999-12-31'), start_day) t": mended,
		"SUM(amount) FROM (SELECT DISTINCT ON (patient_id) amount FROM enrolment ORDER BY patient_id, COALESCE(end_day, '2099-12-31'), amount) t":    mended,
		"SUM(amount) FROM (SELECT DISTINCT ON (patient_id) amount FROM enrolment ORDER BY patient_id, COALESCE(end_day, '9999-12-31'), amount) t":    mended,
		"SUM(amount) FROM (SELECT DISTINCT ON (patient_id) amount FROM enrolment ORDER BY patient_id, end_day, start_day) t":                         answered,

		"AVG(CASE WHEN next <= end_day THEN next ELSE end_day END - start_day)" + spans:                                         refused,
		"AVG(CASE WHEN end_day <= next THEN end_day ELSE next END - start_day)" + spans:                                         answered,
		"AVG(" + length + ")" + spans + " WHERE end_day - next IS NULL":                                                         refused,
		"AVG(" + length + ")" + spans + " WHERE NOT end_day > next":                                                             answered,
		"AVG(n - start_day)" + windowed("LEAD(start_day, 1, end_day)", "start_day"):                                             refused,
		"AVG(LEAST(end_day, n) - start_day)" + windowed("LEAD(start_day, 1, NULL)", "start_day"):                                refused,
		"AVG(LEAST(end_day, n) - start_day)" + windowed("LEAD(start_day, 1, '2026-12-31')", "start_day"):                        answered,
		"AVG(LEAST(end_day, n) - start_day)" + windowed("MIN(start_day)", "start_day ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING"): refused,
		"SUM(n)" + windowed("RANK()", "COALESCE(end_day, '9999-12-31')"):                                                        mended,
		"SUM(n)" + windowed("RANK()", "end_day"):                                                                                answered,
		"SUM(n * amount)" + windowed("ROW_NUMBER()", "COALESCE(end_day, '9999-12-31') - start_day, amount"):                     mended,
		"COUNT(*) FROM (SELECT DISTINCT patient_id, COALESCE(end_day, '9999-12-31') FROM enrolment) t":                          mended,
		"COUNT(*) FROM (SELECT DISTINCT patient_id, end_day FROM enrolment) t":                                                  answered,
		"SUM(n) FROM (SELECT COUNT(DISTINCT COALESCE(end_day, '9999-12-31')) n FROM enrolment GROUP BY patient_id) t":           mended,

		"SUM(n)" + windowed("SUM(amount)", "start_day, COALESCE(end_day, '9999-12-31')"): mended,
		"COUNT(*)" + months + " WHERE EXTRACT(year FROM m) IN (2026, 2040)":              refused,

		"COUNT(*)" + months + " WHERE m IN ('2026-01-01', '2040-01-01')": refused,

		"SUM(n)" + windowed("SUM(amount)", "GREATEST(start_day, '2026-01-01'), COALESCE(end_day, '9999-12-31')"): mended,

		"SUM(n)" + strings.Replace(windowed("RANK()", "start_day::date, COALESCE(end_day, '9999-12-31')"), "enrolment", "(SELECT * FROM enrolment UNION ALL SELECT * FROM enrolment) u", 1): mended,
		"SUM(n) FROM (SELECT RANK() OVER (PARTITION BY patient_id ORDER BY a.start_day, COALESCE(b.end_day, '9999-12-31')) n FROM enrolment a JOIN enrolment b USING (patient_id)) t":       mended,

		"COUNT(*)" + ends + " WHERE mean > 400":                       mended,
		"COUNT(*)" + ends + " WHERE mean > 60":                        answered,
		"COUNT(*)" + ends + " WHERE last - s > 10 * total":            mended,
		"COUNT(*)" + ends + " WHERE last - s > total":                 answered,
		"COUNT(*) FROM enrolment WHERE (end_day - start_day) % 7 = 0": mended,
		"MAX(" + length + ") FROM enrolment":                          mended,

		"COUNT(*)" + months: refused,
		"COUNT(*)" + months + " WHERE EXTRACT(month FROM m) = 1":                                                    refused,
		"m::date, COUNT(*)" + months + " WHERE m < '2027-01-01' GROUP BY 1":                                         answered,
		"COUNT(*)" + months + " WHERE end_day < '2028-06-30'":                                                       answered,
		"COUNT(*)" + months + " WHERE m < start_day + 90":                                                           answered,
		"m::date, COUNT(*)" + strings.Replace(months, "end_day", "LEAST(end_day, '2026-12-31')", 1) + " GROUP BY 1": answered,

		"SUM(" + length + ") FROM enrolment":                                                                                      refused,
		"AVG(COALESCE(end_day, '2026-12-31') - start_day) FROM enrolment":                                                         refused,
		"SUM(CASE WHEN code = 'a' THEN GREATEST(" + length + ", 0) END) FROM enrolment":                                           refused,
		"SUM(" + length + ") FROM enrolment WHERE end_day > '2026-01-01'":                                                         refused,
		"SUM(" + length + ") FROM enrolment WHERE end_day < '2026-01-01' OR code = 'a'":                                           refused,
		"AVG(LEAST(end_day, day) - start_day) FROM enrolment LEFT JOIN labs USING (patient_id)":                                   refused,
		"AVG(LEAST(end_day, day, '2026-12-31') - start_day) FROM enrolment LEFT JOIN labs USING (patient_id)":                     answered,
		"AVG(LEAST(end_day, COALESCE(day, '2026-12-31')) - start_day) FROM enrolment LEFT JOIN labs USING (patient_id)":           answered,
		"AVG(" + length + ") FROM enrolment e LEFT JOIN labs l ON l.patient_id = e.patient_id AND day > end_day":                  refused,
		"AVG(" + length + ") FROM enrolment WHERE end_day <= '9999-12-31'":                                                        refused,
		"AVG(" + length + ") FROM enrolment WHERE CASE WHEN end_day >= '2028-06-30' THEN 'open' ELSE 'closed' END = 'closed'":     answered,
		"AVG(n) FROM (SELECT SUM(" + length + ") n FROM enrolment GROUP BY patient_id HAVING BOOL_AND(end_day < '2028-06-30')) t": answered,
		"AVG(n)" + totals: refused,
		"SUM(n) FROM (SELECT " + length + " n FROM enrolment UNION ALL SELECT amount FROM enrolment) t": refused,

		"SUM(LEAST(end_day, '2026-12-31') - GREATEST(start_day, '2026-01-01')) FROM enrolment":                 answered,
		"SUM(LEAST(COALESCE(end_day, '2026-12-31'), '2026-12-31', start_day + 90) - start_day) FROM enrolment": answered,
		"SUM(LEAST(end_day, day) - start_day) FROM enrolment JOIN labs USING (patient_id)":                     answered,
		"SUM(CASE WHEN end_day > '2026-12-31' THEN '2026-12-31' ELSE end_day END - start_day) FROM enrolment":  answered,
		"AVG(" + length + ") FROM enrolment WHERE end_day < '2028-06-30'":                                      answered,
		"AVG(" + length + ") FROM enrolment WHERE EXTRACT(YEAR FROM end_day) = 2026":                           answered,
		"AVG(" + length + ") FILTER (WHERE end_day BETWEEN '2026-01-01' AND '2026-12-31') FROM enrolment":      answered,
		"SUM((end_day > '2026-01-01')::int), COUNT(end_day) FROM enrolment":                                    answered,
		"AVG(LEAST(n, 365))" + totals: answered,

		"EXTRACT(DAY FROM date_trunc('month', last)), COUNT(*) FROM (SELECT MAX(end_day) last FROM enrolment GROUP BY patient_id) t GROUP BY 1":        answered,
		"EXTRACT(YEAR FROM end_day), COUNT(*) FROM enrolment GROUP BY 1 HAVING EXTRACT(YEAR FROM end_day) < 2028":                                      mended,
		"EXTRACT(YEAR FROM d) * 12 + EXTRACT(MONTH FROM d) - 24000, COUNT(*) FROM (SELECT COALESCE(end_day, start_day) d FROM enrolment) t GROUP BY 1": mended,

		"COUNT(*) FROM enrolment WHERE (start_day, COALESCE(end_day, '9999-12-31')) OVERLAPS (DATE '2026-01-01', DATE '2026-07-01')":                                                     answered,
		"COUNT(*) FROM enrolment a JOIN enrolment b USING (patient_id) WHERE (a.start_day, COALESCE(a.end_day, '9999-12-31')) OVERLAPS (b.start_day, COALESCE(b.end_day, '9999-12-31'))": answered,

		"AVG(b.end_day - b.start_day)" + pairs + " WHERE a.end_day - b.end_day >= 0":                             refused,
		"AVG(b.end_day - b.start_day)" + pairs + " WHERE ABS(a.end_day - b.end_day) < 30":                        refused,
		"AVG(a.end_day - b.end_day)" + pairs + " WHERE a.end_day - b.end_day BETWEEN 0 AND 30":                   refused,
		"AVG(n - start_day)" + windowed("LAG(start_day, 1, end_day)", "start_day") + " WHERE end_day - n < 90":   refused,
		"AVG(" + length + ")" + windowed("LAG(end_day, 1, end_day)", "start_day") + " WHERE end_day - n IS NULL": refused,

		"COUNT(*) FROM enrolment WHERE LEAST(COALESCE(end_day, start_day), '2028-06-30') < end_day":                mended,
		"COUNT(*) FROM (SELECT 1 FROM enrolment GROUP BY patient_id HAVING SUM(9000 / (" + length + ")) >= 365) t": mended,

		"AVG(LEAST(end_day, next) - start_day)" + spans + " WHERE next IS NOT NULL":                                 answered,
		"MEDIAN(LEAST(end_day, next) - start_day)" + spans + " WHERE next > start_day":                              answered,
		"AVG(CASE WHEN next <= end_day THEN next ELSE end_day END - start_day)" + spans + " WHERE next IS NOT NULL": answered,
		"AVG(LEAST(end_day, next) - start_day)" + spans + " WHERE next IS NOT NULL OR code = 'a'":                   refused,

		"AVG(LEAST(e.end_day, v.end_day) - start_day) FROM enrolment e LEFT JOIN visits v USING (patient_id) WHERE v.end_day IS NOT NULL":           answered,
		"AVG(LEAST(e.end_day, v.end_day) - start_day) FROM enrolment e LEFT JOIN visits v ON v.patient_id = e.patient_id AND v.end_day IS NOT NULL": refused,
		"AVG(n - start_day) FROM (SELECT *, MAX(LEAST(end_day, next)) OVER (PARTITION BY patient_id) n" + spans + ") u WHERE next IS NOT NULL":      refused,

		// The job's last day is 479 days before max.
		"AVG(LEAST(" + length + ", 730)) FROM enrolment":                                                                                mended,
		"SUM(LEAST(end_day, '2099-12-31') - start_day) FROM enrolment":                                                                  mended,
		"SUM(LEAST(end_day, start_day + 730) - start_day) FROM enrolment":                                                               mended,
		"LEAST((end_day - start_day) / 365, 5), COUNT(*) FROM enrolment GROUP BY 1":                                                     mended,
		"COUNT(*)" + totals + " WHERE n > 730":                                                                                          mended,
		"COUNT(*) FROM enrolment WHERE start_day - end_day > -730":                                                                      mended,
		"COUNT(*) FROM enrolment WHERE start_day + 30 * amount <= end_day":                                                              mended,
		"COUNT(*) FROM (SELECT MAX(EXTRACT(year FROM end_day)) y FROM enrolment GROUP BY patient_id) t WHERE y = 9999":                  mended,
		"COUNT(*) FROM enrolment JOIN generate_series(2027, 2029) y ON make_date(y, 1, 1) BETWEEN start_day AND end_day":                mended,
		"COUNT(*) FROM enrolment JOIN generate_series(2027, 2029) y ON make_date(y, 1, 1) BETWEEN start_day AND end_day WHERE y < 2029": answered,
		"COUNT(*) FROM enrolment WHERE start_day + 7 * amount <= end_day AND ABS(start_day - end_day) > 30":                             answered,
		"COUNT(*) FROM enrolment WHERE " + length + " > 730 AND end_day < '2028-06-30'":                                                 answered,
		"COUNT(*)" + totals + " WHERE n > 365":                                                                                          answered,

		"end_day, COUNT(*) FROM enrolment GROUP BY 1":                                                                byEnd,
		"to_char(end_day, 'YYYY-MM'), COUNT(*) FROM enrolment GROUP BY 1":                                            mended,
		"code, EXTRACT(YEAR FROM end_day), COUNT(*) FROM enrolment WHERE end_day IS NOT NULL GROUP BY ROLLUP (1, 2)": mended,
		"n / 365, COUNT(*)" + totals + " GROUP BY 1":                                                                 refused,
		"PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY end_day) FROM enrolment":                                        mended,
		"MEDIAN(" + length + ") FROM enrolment":                                                                      mended,
		"MAX(end_day) FROM enrolment":                                                                                mended,
		"MIN(last) FROM (SELECT MAX(end_day) last FROM enrolment GROUP BY patient_id) t":                             mended,
		"SUM(end_day - DATE '2026-01-01') FROM (SELECT end_day FROM enrolment GROUP BY 1 HAVING COUNT(*) > 5) t":     byEnd,

		"LEAST(end_day, '2028-06-30'), COUNT(*) FROM enrolment GROUP BY 1":                                                                                                    answered,
		"date_trunc('month', end_day)::date, COUNT(*) FROM enrolment WHERE end_day < '2027-01-01' GROUP BY 1":                                                                 answered,
		"m::date, COUNT(*) FROM enrolment JOIN generate_series(DATE '2026-01-01', DATE '2026-12-01', INTERVAL '1 month') g(m) ON m = date_trunc('month', end_day) GROUP BY 1": answered,
		"end_day, COUNT(*) FROM enrolment JOIN labs USING (patient_id) WHERE day = end_day GROUP BY 1":                                                                        answered,
		"end_day IS NULL, CASE WHEN " + length + " < 90 THEN 'short' ELSE 'long' END, COUNT(*) FROM enrolment GROUP BY 1, 2":                                                  answered,
		"1 + WIDTH_BUCKET(" + length + ", 0, 360, 4), COUNT(*) FROM enrolment GROUP BY 1":                                                                                     answered,
		"SIGN(end_day - DATE '2026-06-01'), COUNT(*) FROM enrolment GROUP BY 1":                                                                                               answered,
		"LEAST(n / 90, 4), COUNT(*)" + totals + " GROUP BY 1":                                                                                                                 answered,
		"MEDIAN(LEAST(end_day, '2026-12-31') - start_day), MAX(start_day) FROM enrolment":                                                                                     answered,
		"MAX(end_day) FILTER (WHERE end_day < '2028-06-30') FROM enrolment":                                                                                                   answered,

		"AVG(LEAST(e.end_day, v.end_day) - start_day) FILTER (WHERE v.end_day IS NOT NULL) FROM enrolment e JOIN visits v USING (patient_id)":              answered,
		"AVG(CASE WHEN v.end_day IS NOT NULL THEN LEAST(e.end_day, v.end_day) - start_day END) FROM enrolment e JOIN visits v USING (patient_id)":          answered,
		"AVG(a.end_day - a.start_day)" + pairs + " WHERE a.end_day < b.end_day":                                                                            answered,
		"AVG(b.end_day - b.start_day)" + pairs + " WHERE a.end_day < '2027-01-01' AND b.end_day - a.end_day < 30":                                          answered,
		"AVG(end_day - start_day) FROM enrolment WHERE EXTRACT(year FROM AGE(end_day, start_day)) * 12 + EXTRACT(month FROM AGE(end_day, start_day)) < 12": mended,
		"AVG(COALESCE(end_day, '2027-03-09') - start_day) FROM enrolment WHERE COALESCE(end_day, '2027-03-09') - start_day < 365":                          answered,
		"SUM(CASE WHEN end_day > day THEN day ELSE end_day END - start_day) FROM enrolment JOIN labs USING (patient_id)":                                   answered,
		"AVG(n) FROM (SELECT SUM(" + length + ") n FROM enrolment GROUP BY patient_id HAVING MAX(end_day) < '2027-01-01') t":                               answered,
		"AVG(mean)" + ends:                 refused,
		"AVG(n)" + totals + " WHERE n > 5": refused,
		"AVG(EXTRACT(year FROM AGE(end_day, start_day))) FROM enrolment":                                             refused,
		"AVG(SQRT(ABS(end_day - DATE '2026-01-01'))) FROM enrolment":                                                 refused,
		"COUNT(*) FROM enrolment WHERE ABS(end_day - DATE '2028-06-30') + amount < 30":                               mended,
		"COUNT(*) FROM enrolment WHERE end_day = '9999-12-31' OR code = 'a'":                                         mended,
		"COUNT(*) FROM enrolment WHERE end_day + 1 > '2027-01-01' AND end_day + INTERVAL '1 year' > start_day + 500": answered,
		"SUM(NULLIF(end_day, '9999-12-31') - start_day) FROM enrolment":                                              mended,
		"COUNT(end_day - start_day) FROM enrolment":                                                                  answered,
		"(end_day - start_day) / 365, COUNT(*) FROM enrolment GROUP BY 1":                                            mended,
	}
	t.Run("near max", func(t *testing.T) { checkSpanOutcomes(t, members, strings.NewReplacer(), outcomes) })
	t.Run("far max", func(t *testing.T) { checkSpanOutcomes(t, withFarMax(members), tenYearsLater, outcomes) })
}

func checkSpanOutcomes(t *testing.T, dataset *schema.Dataset, dates *strings.Replacer, outcomes map[string]spanOutcome) {
	t.Parallel()
	tails, isNear := slices.Sorted(maps.Keys(outcomes)), dataset == members
	var queries []string
	for _, tail := range tails {
		queries = append(queries, "SELECT "+dates.Replace(tail))
	}
	rows := membersWithOpenEnds(dataset)
	script := scriptToLoad(dataset, memberDays, rows)
	outputs := strings.Split(postgrestest.Start(t, 0).Run(script+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
	for i, sql := range queries {
		want, statement := outcomes[tails[i]], must(Parse(sql))
		_, err := Prepare(statement, dataset, memberDays, hugeRho)
		if err == nil && !isPercentile.MatchString(sql) { // see TestAPercentileOfSpansHasFineBins
			err = compareAnswers(dataset, memberDays, rows, sql, outputs[i])
		}
		reason := ""
		if want == refused || want == byEnd && !isNear {
			reason = "would count open spans"
		} else if want >= mended && isNear {
			reason = "looks like one that really ends"
		}
		if (err != nil) != (reason != "") || !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("%s: got %v", sql, err)
		}
		for _, sampler := range []uint32{expr.Sampler040, expr.Sampler050} {
			if older, err := Prepare(statement.Under(sampler), dataset, memberDays, hugeRho); err != nil || isNear && want != answered && !older.IsOutdated() {
				t.Errorf("%s: sampler %d does not mark it as outdated: %v", sql, sampler, err)
			}
		}
	}
}

func TestAPercentileOfSpansHasFineBins(t *testing.T) {
	t.Parallel()
	members := withFarMax(members)
	rows := membersWithOpenEnds(members)
	var queries []string
	for _, value := range []string{"end_day - start_day", "start_day - end_day", "(end_day - start_day) / 365.25", "end_day - DATE '2026-01-01'"} {
		for _, share := range []string{"0.05", "0.5", "0.95"} {
			queries = append(queries, "SELECT PERCENTILE_DISC("+share+") WITHIN GROUP (ORDER BY "+value+") FROM enrolment")
		}
	}
	script := scriptToLoad(members, memberDays, rows)
	outputs := strings.Split(postgrestest.Start(t, 0).Run(script+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
	for i, sql := range queries {
		got := runExactly(must(Prepare(must(Parse(sql)), members, memberDays, hugeRho)), members, rows)
		want, slack := must(strconv.ParseFloat(strings.Fields(outputs[i])[1], 64)), 12.0
		if strings.Contains(sql, "365.25") {
			slack /= 365
		}
		if math.Abs(got.Rows[0][0].(float64)-want) > slack || !clinic.Covers(got.Intervals[0][0], want) {
			t.Errorf("%s: got %v in %v, want %v", sql, got.Rows[0][0], got.Intervals[0][0], want)
		}
	}
	const latest = "SELECT PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY end_day), MIN(end_day) FROM enrolment"
	if got := runExactly(must(Prepare(must(Parse(latest)), members, memberDays, hugeRho)), members, rows).Rows[0]; got[0] != "9999-12-31" || got[1].(string) > "2026" {
		t.Errorf("got %v", got)
	}
}

func TestAnEndIsComparedWithADateOfTheSameNearMax(t *testing.T) {
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	for test, runs := range map[string]bool{"e <= died": true, "e = died": true, "e <= died + 30": false} {
		if _, err := Prepare(must(Parse("SELECT COUNT(*) FROM spans JOIN people USING (patient_id) WHERE "+test)), openSpans, year, hugeRho); (err == nil) != runs {
			t.Errorf("%s: got %v", test, err)
		}
	}
}

func TestAQueryIsRefusedIfItCouldTellARealEndAfterANearMax(t *testing.T) {
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	// Each has one result on max and on 9999-12-31, and another in between.
	for _, tail := range []string{
		"EXTRACT(month FROM e), COUNT(*) FROM spans GROUP BY 1",
		"COUNT(*) FROM spans WHERE EXTRACT(quarter FROM e) = 2",
		"COUNT(*) FROM spans WHERE EXTRACT(day FROM e + 1) = 1",
		"COUNT(*) FROM spans WHERE EXTRACT(month FROM e) = EXTRACT(month FROM s)",
		"COUNT(*) FROM spans WHERE e - s BETWEEN 2500 AND 3000",
		"COUNT(*) FROM (SELECT MAX(e) last FROM spans GROUP BY patient_id) t WHERE to_char(last, 'MM') = '06'",
	} {
		statement := must(Parse("SELECT " + tail))
		if _, err := Prepare(statement, openSpans, year, hugeRho); !strings.Contains(fmt.Sprint(err), "could tell them apart") {
			t.Errorf("%s: got %v", tail, err)
		}
		if plan, err := Prepare(statement.Under(expr.Sampler050), openSpans, year, hugeRho); err == nil && !plan.IsOutdated() {
			t.Errorf("%s is not outdated", tail)
		}
		if _, err := Prepare(statement, withFarMax(openSpans), year, hugeRho); err != nil {
			t.Errorf("%s, with a far max: %v", tail, err)
		}
	}
	for _, tail := range []string{
		"EXTRACT(month FROM e), COUNT(*) FROM spans WHERE e < '2030-12-31' GROUP BY 1",
		"EXTRACT(month FROM e), COUNT(*) FROM spans WHERE EXTRACT(year FROM e) = 2026 GROUP BY 1",
		"COUNT(*) FROM spans WHERE EXTRACT(year FROM e) = 2026 AND EXTRACT(month FROM e) = 6",
		"COUNT(*) FROM spans WHERE to_char(e, 'YYYY-MM') = '2026-06'",
		"COUNT(*) FROM spans WHERE date_trunc('month', e) = '2026-06-01'",
		"COUNT(*) FROM spans WHERE EXTRACT(month FROM LEAST(e, '2026-12-31')) = 6",
	} {
		if plan, err := Prepare(must(Parse("SELECT "+tail)).Under(expr.Sampler050), openSpans, year, hugeRho); err != nil || plan.IsOutdated() {
			t.Errorf("%s is outdated or refused: %v", tail, err)
		}
	}
}

func TestATestOfAMembersSumIsRefusedIfOtherTermsCouldOffsetARealEnd(t *testing.T) {
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	for tail, isRefused := range map[string]bool{
		"spans GROUP BY patient_id HAVING SUM(e - DATE '2030-01-01') > 0":                                                          true,
		"spans GROUP BY patient_id HAVING SUM(e - s - 900) > 0":                                                                    true,
		"spans GROUP BY patient_id HAVING SUM(CASE WHEN n = 1 THEN e - s ELSE -2000 END) > 0":                                      true,
		"spans a JOIN spans b USING (patient_id) GROUP BY patient_id HAVING SUM(a.e - b.s - 200) > 0":                              true,
		"spans GROUP BY patient_id HAVING SUM(e - s + 1) > 365":                                                                    false,
		"spans GROUP BY patient_id HAVING SUM(e - GREATEST(s, '2026-01-01') + 1) >= 300":                                           false,
		"spans GROUP BY patient_id HAVING SUM(e - GREATEST(s, '2029-01-01') + 1) >= 300":                                           true,
		"spans GROUP BY patient_id HAVING SUM(s - e) < -365":                                                                       false,
		"spans GROUP BY patient_id HAVING SUM(COALESCE(e, '2026-12-31') - s) FILTER (WHERE n = 1) > 365":                           false,
		"(SELECT patient_id, MAX(e) - MIN(s) days FROM spans GROUP BY patient_id, n) e GROUP BY patient_id HAVING SUM(days) > 365": false,
	} {
		_, err := Prepare(must(Parse("SELECT COUNT(*) FROM (SELECT 1 FROM "+tail+") t")), openSpans, year, hugeRho)
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "could tell them apart") {
			t.Errorf("%s: got %v", tail, err)
		}
	}
}

func TestAQueryIsRefusedIfANearMaxDecidesWhetherAnEndIsChosen(t *testing.T) {
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	for _, tail := range []string{
		"COUNT(NULLIF(e, CASE WHEN n > 1 THEN DATE '2030-12-31' END)) FROM spans",
		"COUNT(CASE WHEN e - s < 2000 THEN e END) FROM spans",
		"COUNT(*) FROM (SELECT s, CASE WHEN e - s < 2000 THEN e ELSE DATE '2026-01-01' END last FROM spans) t WHERE last - s > 30",
	} {
		if _, err := Prepare(must(Parse("SELECT "+tail)), openSpans, year, hugeRho); !strings.Contains(fmt.Sprint(err), "could tell them apart") {
			t.Errorf("%s: got %v", tail, err)
		}
	}
}

func TestATestOfAnEndThatNamesADateFromMaxOnIsRefused(t *testing.T) {
	for _, test := range []string{"end_day = '2099-12-31'", "end_day <= '2028-06-30'", "end_day = '2028-06-30'", "COALESCE(end_day, '2099-12-31') < '2099-12-31'", "EXTRACT(year FROM end_day) = 2028"} {
		if _, err := Prepare(must(Parse("SELECT COUNT(*) FROM enrolment WHERE "+test)), members, memberDays, hugeRho); !strings.Contains(fmt.Sprint(err), "can't tell them apart") {
			t.Errorf("%s: got %v", test, err)
		}
	}
}

// Such a query keeps its small program and its stored answers.
func TestAnEndStaysCompactIfMaxIsAsGoodAsInfinity(t *testing.T) {
	for _, tail := range []string{
		"COUNT(*) FROM enrolment WHERE DATE '2026-07-01' BETWEEN start_day AND COALESCE(end_day, '9999-12-31')",
		"COUNT(*) FROM labs JOIN enrolment USING (patient_id) WHERE day BETWEEN start_day AND COALESCE(end_day, '2027-03-09')",
		"SUM(LEAST(end_day, '2026-12-31') - GREATEST(start_day, '2026-01-01') + 1) FROM enrolment",
		"COUNT(*) FROM (SELECT 1 FROM enrolment GROUP BY patient_id HAVING MAX(end_day) >= '2026-12-31') t",
		"SUM(amount) FROM (SELECT DISTINCT ON (patient_id) amount FROM enrolment ORDER BY patient_id, end_day DESC) t",
		"m::date, COUNT(*)" + byMonth + " GROUP BY 1",
		"COUNT(*) FROM enrolment WHERE end_day - start_day + 1 >= 365",
		"AVG(end_day - start_day) FROM enrolment WHERE end_day - start_day < 365",
		"AVG(LEAST(end_day - start_day, 365)) FROM enrolment",
		"COUNT(*) FROM (SELECT start_day - LAG(end_day) OVER (PARTITION BY patient_id ORDER BY start_day) gap FROM enrolment) t WHERE gap > 45",
	} {
		if must(Prepare(must(Parse("SELECT "+tail)).Under(expr.Sampler050), members, memberDays, hugeRho)).IsOutdated() {
			t.Errorf("%s is outdated", tail)
		}
	}
}
