//go:build unix

package query

import (
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// wantMendedIn060 checks that no answer which release 0.5.0 gave to a query can be reused, and that no new job runs under its rules.
func wantMendedIn060(t *testing.T, sql string) {
	t.Helper()
	older, refusal := Prepare(must(Parse(sql)).Under(expr.Sampler050), ward, wardDays, hugeRho)
	if today, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho); refusal == nil && (!older.IsOutdated() || err == nil && today.Fingerprint == older.Fingerprint) {
		t.Errorf("an answer of sampler 4 still serves: %s", sql)
	}
}

// oneVisitOf373 has the code c and the amount 37.3.
var oneVisitOf373 = cohort.Memory{{{Day: wardDays.First, Codes: []uint32{0, 373, 0, 0}}}, nil, nil}

func TestEveryNumberOf17DigitsBecomesItsNearestFloat(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, number := range []string{
		"ROUND(37.300000000000004, 15)", "TRUNC(37.3000000000000044, 15)", "ROUND(37.30000000000000400000001, 15)", "ROUND(amount + 4e-15, 16)", "37.10000000000000000000 + 0.200000000000004",
		"(CASE WHEN code = 'c' THEN '37.300000000000004' ELSE '37' END)::float", "(amount || '00000000000004')::numeric",
		"CASE WHEN code = 'c' THEN 37.300000000000004 ELSE LN(2.0) END",
	} {
		queries = append(queries, "SELECT COUNT(*) FROM visits WHERE amount = 0 OR amount::float >= "+number)
		wantMendedIn060(t, queries[len(queries)-1])
	}
	requireAnswers(t, ward, wardDays, oneVisitOf373, queries)
}

func TestAnOlderAnswerIsNotReusedIfItsOuterQueryWasWrong(t *testing.T) {
	const amounts = "SELECT * FROM (SELECT amount, COUNT(*) FROM visits GROUP BY 1 ORDER BY 1 LIMIT 380) t WHERE "
	wantOutdated(t, must(Parse(amounts+"amount::float >= 37.300000000000004")), ward)
	wantMendedIn060(t, amounts+"amount::float >= ROUND(37.300000000000004, 15)")
	wantMendedIn060(t, amounts+"DATE '9999-12-31' + amount::int IS NULL")
}

func TestADateMayLeaveTheYears1To9999(t *testing.T) {
	t.Parallel()
	const firstDays = ", COUNT(*) FROM drugs WHERE day < '2026-11-14' GROUP BY 1"
	queries := []string{
		"SELECT COUNT(*) FROM visits WHERE day + 3000000 > '2026-01-01'",
		"SELECT COUNT(*) FROM visits WHERE end_day + 3000000 IS NULL",
		"SELECT COUNT(*) FROM visits WHERE end_day < DATE '9999-12-31' + 1 OR amount > 3",
		"SELECT COUNT(*) FROM drugs WHERE day + amount * 200000 > '2026-01-01'",
		"SELECT COUNT(*) FROM drugs WHERE day - INTERVAL '3000 years' < '2026-01-01' OR amount > 3",
		"SELECT COUNT(*) FROM drugs a JOIN labs b USING (patient_id) WHERE a.day + INTERVAL '9000 years' > b.day OR b.urgent",
		"SELECT COUNT(*) FROM (SELECT SUM(amount)::int n FROM drugs GROUP BY patient_id) t WHERE DATE '2026-01-01' + n * 100000 > '2026-01-01'",
		"SELECT day + 3000000" + firstDays, "SELECT day - 1000000" + firstDays, "SELECT (day - 1000000)::text" + firstDays, "SELECT EXTRACT(year FROM day - 1000000)" + firstDays,
		"SELECT to_char(day - 1000000, 'YYYY-MM-DD')" + firstDays, "SELECT to_char(day - 1000000, 'IYYY-IW')" + firstDays,
		"SELECT COUNT(*) FROM drugs WHERE to_char(day - 739950, 'YYYY-MM-DD') < '0001-06-01'", // which falls in 1 BC and in the year 1
		"SELECT COUNT(*) FROM drugs WHERE to_char(day + 2912100, 'YYYY-MM-DD') < '1000-01-01' OR to_char(day + 2912100, 'YYYY-MM-DD') > '9999-12-15'",
		"SELECT day + 3000000, n FROM (SELECT day, COUNT(*) n FROM visits WHERE day < '2026-11-14' GROUP BY 1 LIMIT 9) t",
	}
	requireAnswers(t, ward, wardDays, randomPatients(ward, wardDays, 100, 1), queries)
	for _, sql := range queries {
		wantMendedIn060(t, sql)
	}
}

func TestOrdinaryDatesAndFloatsKeepTheirOlderAnswers(t *testing.T) {
	for _, test := range []string{
		"day + 30 > end_day", "end_day - INTERVAL '120 years' < day", "day + amount::int * 7 > end_day", "(amount / 3)::float > 1.1", "ROUND(LN(amount + 1), 2)::float > 1", "code::text::float > 1",
		"patient_id IN (SELECT patient_id FROM drugs GROUP BY 1 HAVING MIN(day) + SUM(amount)::int > MAX(day) AND AVG(amount) > 2.5)",
	} {
		statement := must(Parse("SELECT COUNT(*) FROM visits WHERE amount > 5 OR " + test))
		if must(Prepare(statement.Under(expr.Sampler050), ward, wardDays, hugeRho)).IsOutdated() {
			t.Error(test)
		}
	}
}

func TestAComputedNumberOf18DigitsIsShownWholeOrRefused(t *testing.T) {
	const refused = "digits"
	for item, want := range map[string]string{
		"(id + 0)::numeric": refused, "id::numeric(20, 2)": refused, "ROUND(id * 1.0)": refused, "id * 5": refused, "(id * 100 + 1)::text": refused,
		"(id + 0)::numeric(20, 2)::text": `"900000000000207008.00"`, "id::numeric % 1000": "[[8]]",
	} {
		answer, _, err := must(Parse("SELECT " + item + " FROM concepts")).Browse(withLongIntegers("900000000000207008"))
		if err != nil && (want != refused || !strings.Contains(err.Error(), refused)) {
			t.Errorf("%s: got %v", item, err)
		} else if err == nil && !strings.Contains(string(answer()), want) {
			t.Errorf("%s: got %s", item, answer())
		}
	}
}

func TestRoundingDecidesNothingOnAPublicRow(t *testing.T) {
	t.Parallel()
	const source = "SELECT COUNT(*) FROM drugs JOIN (VALUES (1, 0.3333333333), (2, 1.41421356237), (3, 8), (4, 243)) v(k, y) ON k <= amount WHERE "
	queries := []string{source + "TRUNC(y / y) = 1", source + "FLOOR(LN(y) / LN(3.0)) = 5 OR k = 1", source + "ROUND(LN(y), 2) > 2 AND y * y / 3 > 2"}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 20, 1), queries) {
		if isSound := i == len(queries)-1; (refusal == nil) != isSound {
			t.Errorf("%s: got %v", queries[i], refusal)
		} else if !isSound {
			wantMendedIn060(t, queries[i])
		}
	}
}
