package query

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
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

func TestASharedIDMeetsOneThatIsNotAndTheMixIsShared(t *testing.T) {
	dataset := eventsOf("visit: {type: id}, parent: {type: id, shared: true}")
	rows := rowsOf(dataset, "1,1,1", "1,2,1", "2,3,1", "2,4,3")
	for sql, want := range map[string]string{
		"SELECT COUNT(*) FROM t a JOIN t b ON a.patient_id = b.patient_id AND a.visit = b.parent":         "[[3]]",
		"SELECT COUNT(*) FROM (SELECT patient_id, visit FROM t UNION SELECT patient_id, parent FROM t) s": "[[5]]",
		"SELECT COUNT(DISTINCT (patient_id, COALESCE(parent, visit))) FROM t":                             "[[3]]",
	} {
		if got := runExactly(must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)), dataset, rows); fmt.Sprint(got.Rows) != want {
			t.Errorf("%s: got %v", sql, got.Rows)
		}
	}
	for _, sql := range []string{
		"SELECT COUNT(*) FROM t a JOIN t b ON a.visit = b.parent",
		"SELECT COUNT(DISTINCT COALESCE(visit, parent)) FROM t",
		"SELECT COUNT(DISTINCT COALESCE(parent, visit)) FROM t",
		"SELECT COUNT(DISTINCT visit) FROM (SELECT visit FROM t UNION ALL SELECT parent FROM t UNION ALL SELECT visit FROM t) s",
	} {
		wantRefused(t, dataset, sql, syntax.CrossesPatients)
	}
}

func TestAnAnswerSaysWhenItTakesAnIDForOnePatients(t *testing.T) {
	numbered := datasetOf("t: {day: {column: day}, rows_per_day: 2, key: [patient_id, visit], columns: {visit: {type: id}}}")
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
		if _, err := Prepare(must(Parse(sql)), numbered, year2026, hugeRho); strings.Contains(fmt.Sprint(err), "patients can share") != relies {
			t.Errorf("%s, with the patient in the key: got %v", sql, err)
		}
		for dataset, want := range map[*schema.Dataset]bool{plain: relies, keyed: false} {
			if notes := must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)).Notes; strings.Contains(fmt.Sprint(notes), "Each visit") != want {
				t.Errorf("%s: got the notes %q", sql, notes)
			}
		}
	}
}

func TestAnIDThatIsAnotherTablesKeyHasTheNoteToo(t *testing.T) {
	const columns = "day: {column: day}, rows_per_day: 1, columns: {visit: {type: id}}"
	dataset := datasetOf("visits: {key: visit, " + columns + "}, labs: {" + columns + "}")
	for sql, want := range map[string]bool{
		"SELECT COUNT(DISTINCT visit) FROM visits":                        false,
		"SELECT COUNT(DISTINCT visit) FROM labs":                          true,
		"SELECT COUNT(*) FROM labs JOIN visits USING (visit)":             true,
		"SELECT COUNT(*) FROM labs JOIN visits USING (patient_id, visit)": false,
	} {
		plan := must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho))
		if strings.Contains(fmt.Sprint(plan.Notes), "Each visit") != want {
			t.Errorf("%s: got the notes %q", sql, plan.Notes)
		}
		if needsOneSender := plan.TrustedKeys != nil; needsOneSender != strings.Contains(sql, "DISTINCT") {
			t.Errorf("%s: whether it needs one sender is %v", sql, needsOneSender)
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

func TestAnOuterMeanCountsAnUnnamedGroupOfEmptyValuesOnlyIfItHasRows(t *testing.T) {
	dataset := eventsOf("n: {type: integer, min: 0, max: 5}")
	const mean = `SELECT AVG(c) FROM (SELECT %s c FROM (SELECT patient_id, MAX(n) m FROM t GROUP BY 1) s
		GROUP BY CASE WHEN m <= 2 THEN 'lo' ELSE 'hi' END, CASE WHEN m > 2 THEN 'y' ELSE 'n' END) u`
	wantRefused(t, dataset, fmt.Sprintf(mean, "SUM(m)"), syntax.TooComplex)
	sql := fmt.Sprintf(mean, "COUNT(*)")
	wantMended(t, dataset, rowsOf(dataset, "1,1", "2,1", "3,4", "4,4"), sql, "[[2]]")
	wantMended(t, dataset, rowsOf(dataset, "1,1", "2,1", "3,1", "4,4", "5,4", "6,"), sql, "[[2]]")

	var lines []string
	for patient := range 600 {
		lines = append(lines, fmt.Sprint(patient, []string{",1", ",4", ","}[patient/200]))
	}
	plan := must(Prepare(must(Parse(sql)), dataset, year2026, privacy.Ask{Rho: "0.005"}))
	for _, patients := range []int{400, 600} {
		exact := runParts(plan, dataset, rowsOf(dataset, lines[:patients]...))
		for seed := range 100 {
			if got := clinic.DecodeAnswer(plan.ReleaseParts(exact, clinic.SeedOf(seed), nil)).Rows[0][0].(float64); math.Abs(got-200) > 40 {
				t.Errorf("groups of 200 among %d patients have a mean of %v", patients, got)
			}
		}
	}
}

func TestAnOuterMeanCountsEmptyValuesOfOneColumnOnlyIfTheyHaveRows(t *testing.T) {
	dataset := eventsOf("age: {type: integer, min: 0, max: 110}")
	const mean = `SELECT AVG(c), COUNT(*) FROM (SELECT %s c FROM t
		GROUP BY CASE WHEN age < 50 THEN 1 ELSE 0 END, CASE WHEN age >= 50 THEN 1 ELSE %s END) u`
	unnamed, rows := fmt.Sprintf(mean, "COUNT(*)", "0"), rowsOf(dataset, "1,10", "2,20", "3,60", "4,70")
	wantMended(t, dataset, rows, unnamed, "[[2 2]]")
	wantMended(t, dataset, rowsOf(dataset, "1,10", "2,20", "3,30", "4,60", "5,70", "6,"), unnamed, "[[2 3]]")
	wantRefused(t, dataset, fmt.Sprintf(mean, "SUM(age)", "0"), syntax.TooComplex)

	// A search for the codes that give each pair of these keys ran out of steps.
	wide := eventsOf("n: {type: integer, min: 0, max: 7999}")
	const manyGroups = "SELECT COUNT(*), SUM(c) FROM (SELECT COUNT(*) c FROM t GROUP BY COALESCE(n % 90, 0), COALESCE(n % 91, 0), COALESCE(n % 2, 1)) u"
	wantMended(t, wide, rowsOf(wide, "1,10"), manyGroups, "[[8000 1]]")

	older := must(Prepare(must(Parse(unnamed)).Under(expr.Sampler060), dataset, year2026, hugeRho))
	if got := runExactly(older, dataset, rows).Rows; fmt.Sprint(got[0][1]) != "3" {
		t.Errorf("a retry under sampler 5 has changed to %v", got)
	}
	named := fmt.Sprintf(mean, "COUNT(*)", "CASE WHEN age IS NULL THEN 2 ELSE 0 END")
	if must(Prepare(must(Parse(named)), dataset, year2026, hugeRho)).Mends(expr.Sampler060) {
		t.Error("a group that its key names has changed")
	}
}

func TestAnOuterQueryIsRefusedIfRoundingCouldChangeWhatItMakesOfAKey(t *testing.T) {
	dataset := eventsOf("age: {type: integer, min: 1, max: 60, nullable: true}")
	const byAge, tiny = " FROM (SELECT age, COUNT(*) n FROM t GROUP BY 1) s", "age / 1000003.0 / 1000033 / 1000037 / 1000039 + 1 > 1"
	for _, sql := range []string{
		"SELECT SUM(n) FILTER (WHERE " + tiny + ")" + byAge,
		"SELECT SUM(CASE WHEN FLOOR(SQRT(age::numeric) * SQRT(age::numeric)) = age THEN n END)" + byAge,
		"SELECT " + tiny + ", r FROM (SELECT age, RANK() OVER (ORDER BY n) r" + byAge + ") u WHERE r < 3",
		"SELECT age = 60 AND " + tiny + ", SUM(n) OVER () FROM (SELECT *" + byAge + " ORDER BY n DESC LIMIT 1) u",
	} {
		wantRefused(t, dataset, sql, syntax.Unsupported)
		if older, err := Prepare(must(Parse(sql)).Under(expr.Sampler060), dataset, year2026, hugeRho); err != nil || !older.IsOutdated() {
			t.Errorf("%s: sampler 5 is not outdated: %v", sql, err)
		}
	}
	for sql, want := range map[string]string{
		"SELECT SUM(n) FILTER (WHERE SQRT((age * age)::numeric) = age AND LN(age::numeric) > 1.9)" + byAge: "[[1]]",
		"SELECT ROUND(SUM(n * SQRT(age::numeric)), 2)" + byAge:                                             "[[2.65]]",
	} {
		plan := must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho))
		if got := fmt.Sprint(runExactly(plan, dataset, rowsOf(dataset, "1,7")).Rows); got != want || plan.Mends(expr.Sampler060) {
			t.Errorf("%s: got %s", sql, got)
		}
	}
}

func TestArithmeticOnTotalsWithNoNoiseKeepsEveryDigit(t *testing.T) {
	dataset := eventsOf("a: {type: integer, min: 0, max: 3999999999}, g: {type: boolean}")
	rows := rowsOf(dataset, "1,3900000001,true", "2,3900000002,true", "3,3900000004,false", "4,3000000000,false")
	const byGroup = " FROM (SELECT g, SUM(a)::numeric s FROM t GROUP BY 1) u"
	for sql, want := range map[string]float64{
		"SELECT SUM(a)::numeric * SUM(a) - (SUM(a) - 1)::numeric * (SUM(a) + 1) FROM t":                                        1,
		"SELECT COUNT(*) FROM t HAVING SUM(a)::numeric * SUM(a) > (SUM(a) - 1)::numeric * (SUM(a) + 1)":                        4,
		"SELECT MAX(d) FROM (SELECT g, SUM(a)::numeric * SUM(a) - (SUM(a) - 1)::numeric * (SUM(a) + 1) d FROM t GROUP BY 1) u": 1,
		"SELECT MAX(s * s % 10)" + byGroup:                                                      9,
		"SELECT SUM(s * s) - SUM((s - 1) * (s + 1))" + byGroup:                                  2,
		"SELECT MIN(s) FROM (SELECT MAX(s) s" + byGroup + ") v WHERE s * s > (s - 1) * (s + 1)": 7800000003,
	} {
		got := runExactly(must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)), dataset, rows)
		if len(got.Rows) != 1 || got.Rows[0][0] != want {
			t.Errorf("%s: got %v, want %v", sql, got.Rows, want)
		}
	}
}

func TestALongRangeFrameKeepsItsDistance(t *testing.T) {
	dataset := eventsOf("copies: {type: integer, min: 0, max: 3999999999}")
	rows := rowsOf(dataset, "1,100", "1,3900000000", "2,100", "2,2900000000")
	const count = "SELECT COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY patient_id ORDER BY copies RANGE BETWEEN %s) n FROM t) s WHERE n > 1"
	for _, frame := range []string{"3000000000 PRECEDING AND CURRENT ROW", "CURRENT ROW AND 3000000000 FOLLOWING"} {
		wantMended(t, dataset, rows, fmt.Sprintf(count, frame), "[[1]]")
	}
	wantRefused(t, dataset, fmt.Sprintf(count, "5000000000000 PRECEDING AND CURRENT ROW"), syntax.Unsupported)
}

func TestAnOpenSpanMatchesEveryPublicRowThatItReaches(t *testing.T) {
	const date = "{type: date, min: 2000-01-01, max: 2049-12-31}"
	dataset := datasetOf("t: {span: {start: s, end: e}, rows_per_year: 1, columns: {s: " + date + ", e: " + date + "}}")
	const sql = "SELECT label, COUNT(*) FROM t JOIN (VALUES ('a', DATE '2027-01-01'), ('b', DATE '9999-12-31')) g(label, since) ON e >= since GROUP BY 1"
	wantMended(t, dataset, rowsOf(dataset, "1,2026-01-01,2049-12-31", "2,2026-01-01,2028-01-01"), sql, "[[a 2] [b 1]]")
}

func TestOnlyAnIntervalMovesATimeOfDay(t *testing.T) {
	const moment, due = "TIMESTAMP '2026-12-10 09:13'", "(day + INTERVAL '30 days')"
	dataset := eventsOf("age: {type: integer, min: 0, max: 110}")
	for _, sql := range []string{
		"SELECT EXTRACT(day FROM " + moment + " - " + due + "), COUNT(*) FROM t GROUP BY 1",
		"SELECT COUNT(*) FROM t WHERE date_part('epoch', " + moment + " + INTERVAL '1 day' - " + due + ") > 0",
		"SELECT COUNT(*) FROM t JOIN t u USING (patient_id, day) WHERE EXTRACT(day FROM " + moment + " - GREATEST(day, " + due + ")) > u.age",
	} {
		wantRefused(t, dataset, sql, syntax.Unsupported)
		if older, err := Prepare(must(Parse(sql)).Under(expr.Sampler060), dataset, year2026, hugeRho); err != nil || !older.IsOutdated() {
			t.Errorf("%s: sampler 5 is not outdated: %v", sql, err)
		}
	}
	must(Prepare(must(Parse("SELECT COUNT(*) FROM t WHERE day > "+moment+" - age * INTERVAL '1 day'")), dataset, year2026, hugeRho))
}

func TestAPercentileIsPreciseNearZeroUnderWideBounds(t *testing.T) {
	dataset := eventsOf("value: {type: decimal, min: -1000000, max: 2000000, places: 3}")
	for _, value := range []float64{6.5, -2.25, 0.04, 140, 250000, -999999} {
		rows := rowsOf(dataset, fmt.Sprintf("1,%.3f", value))
		for _, where := range []string{"", " WHERE value > 0 OR value < -1", " WHERE value < 500000"} {
			plan := must(Prepare(must(Parse("SELECT MEDIAN(value) FROM t"+where)), dataset, year2026, hugeRho))
			if ends := runExactly(plan, dataset, rows).Intervals[0][0]; *ends[0] > value || *ends[1] < value || *ends[1]-*ends[0] > math.Abs(value)/50 {
				t.Errorf("%v%s lies between %v and %v", value, where, *ends[0], *ends[1])
			}
		}
	}
}

func TestAPercentileOfADateOrATextHasAnInterval(t *testing.T) {
	dataset := eventsOf("born: {type: date, min: 2020-01-01, max: 2020-12-31}, grade: {type: category, values: [c, a, b]}")
	rows := rowsOf(dataset, "1,2020-03-01,a", "2,2020-04-01,b", "3,2020-05-01,c")
	const born, grade = "PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY born)", "PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY grade)"
	for sql, want := range map[string]string{
		"SELECT " + born + " FROM t":                                             `"2020-04-01","2020-04-01"`,
		"SELECT " + born + " + 1 FROM t":                                         `"2020-04-02","2020-04-02"`,
		"SELECT " + grade + " FROM t":                                            `"b","b"`,
		"SELECT " + grade + " FROM t UNION ALL SELECT MIN(grade) FROM t LIMIT 1": `"b","b"`,
	} {
		statement := must(Parse(sql))
		plan := must(Prepare(statement, dataset, year2026, hugeRho))
		answer := silenced(plan).release(runParts(plan, dataset, rows), clinic.SeedOf(0), nil, nil)
		if !strings.Contains(string(answer), `"intervals":[[[`+want+`]]]`) || !must(statement.Describe(dataset))[0].HasInterval || !plan.Mends(expr.Sampler060) {
			t.Errorf("%s: got %s", sql, answer)
		}
	}
}

func TestNoAnswerOfSampler4IsReusedIfATotalMovedItsDate(t *testing.T) {
	dataset := eventsOf("age: {type: integer, min: 0, max: 110}")
	for _, sql := range []string{
		"SELECT EXTRACT(year FROM day + COUNT(*)::int) FROM t GROUP BY day",
		"SELECT RANK() OVER (ORDER BY day + n::int) FROM (SELECT day, COUNT(*) n FROM t GROUP BY 1) s",
	} {
		if !must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho)).Mends(expr.Sampler050) {
			t.Errorf("%s may reuse it", sql)
		}
	}
}

func TestAFollowUpTimeFromASpansEndCanBeTested(t *testing.T) {
	const date = "{type: date, min: 2000-01-01, max: 2049-12-31}"
	dataset := datasetOf(`periods: {span: {start: s, end: e}, rows_per_year: 1, columns: {s: ` + date + `, e: ` + date + `}},
		events: {day: {column: day}, rows_per_day: 2, columns: {outcome: {type: boolean}}}`)
	const users = `WITH first_fill AS (SELECT DISTINCT ON (patient_id) patient_id, day AS started FROM events ORDER BY patient_id, day),
		observed AS (SELECT *,
			(SELECT MAX(e) FROM periods o WHERE o.patient_id = f.patient_id AND s <= started - 365 AND e >= started) AS ended,
			(SELECT MIN(day) FROM events c WHERE c.patient_id = f.patient_id AND outcome AND day > started) AS happened FROM first_fill f),
		users AS (SELECT LEAST(GREATEST(LEAST(happened, ended) - started, 0), 3652) AS days FROM observed WHERE ended IS NOT NULL)
		SELECT COUNT(*) FROM users`
	rows, started := make(cohort.Memory, 2), day.Date(2026, 6, 1)
	code := func(of day.Day) uint32 { return uint32(of - day.Date(2000, 1, 1)) }
	for patient, c := range []struct{ ended, happened day.Day }{{started + 29, 0}, {started + 30, 0}, {started + 99, started + 9}, {day.Date(2049, 12, 31), started + 45}, {day.Date(2049, 12, 31), 0}} {
		rows[0] = append(rows[0], cohort.Row{Patient: uint32(patient), Day: year2026.First, Codes: []uint32{code(started - 400), code(c.ended)}})
		if rows[1] = append(rows[1], cohort.Row{Patient: uint32(patient), Day: started, Codes: []uint32{0}}); c.happened != 0 {
			rows[1] = append(rows[1], cohort.Row{Patient: uint32(patient), Day: c.happened, Codes: []uint32{1}})
		}
	}
	for tail, want := range map[string]string{
		"": "[[5]]", " WHERE days >= 30": "[[3]]", " WHERE days BETWEEN 30 AND 365": "[[2]]", " WHERE days < 10 OR days / 365 >= 10": "[[2]]",
		" WHERE days > 9 GROUP BY CASE WHEN days < 30 THEN 1 WHEN days < 365 THEN 2 ELSE 3 END": "[[1] [2] [1]]",
	} {
		plan, err := Prepare(must(Parse(users+tail)), dataset, year2026, hugeRho)
		if err != nil {
			t.Errorf("%s: %v", tail, err)
		} else if got := fmt.Sprint(runExactly(plan, dataset, rows).Rows); got != want {
			t.Errorf("%s: got %s, want %s", tail, got, want)
		}
	}
	if _, err := Prepare(must(Parse(users+" WHERE days >= 30")).Under(expr.Sampler060), dataset, year2026, hugeRho); err == nil {
		t.Error("it is taken beside release 0.6.0, which can't plan it")
	}
}

func TestKnownALongContradictionPays(t *testing.T) {
	const pigeons = 6
	var columns, tests []string
	for i := range pigeons {
		columns = append(columns, fmt.Sprintf("c%d: {type: integer, min: 1, max: %d}", i, pigeons-1))
		for j := range i {
			tests = append(tests, fmt.Sprintf("c%d <> c%d", i, j))
		}
	}
	if _, err := Prepare(must(Parse("SELECT COUNT(*) FROM t WHERE "+strings.Join(tests, " AND "))), eventsOf(strings.Join(columns, ", ")), year2026, hugeRho); err != nil {
		t.Fatal("the bug has gone, so take it out of the README's known issues:", err)
	}
	t.Skip("KNOWN BUG: six different values among five are priced")
}

// Each of these needs a fact that is not stored, or that is private. See journal/what-the-planner-assumes.md.
func TestKnownAnswersThatDifferFromPostgreSQLs(t *testing.T) {
	spans := func(last string) *schema.Dataset {
		date := "{type: date, min: 2000-01-01, max: " + last + "}"
		return datasetOf("t: {span: {start: s, end: e}, rows_per_year: 1, columns: {s: " + date + ", e: " + date + ", died: " + date + "}}")
	}
	for name, c := range map[string]struct {
		dataset        *schema.Dataset
		row, sql, want string
	}{
		"a real end on a far max is open": {
			spans("2049-12-31"), "1,2026-01-01,2049-12-31,", "SELECT COUNT(*) FROM t WHERE e - s > 10000", "[[0]]",
		},
		"no other date lies on a near max": {
			spans("2027-12-31"), "1,2026-01-01,2027-12-31,2027-12-31", "SELECT COUNT(*) FROM t WHERE e <= died", "[[1]]",
		},
		"an outer count has a group that the limits rule out": {
			datasetOf("t: {day: {column: day}, rows_per_day: 1, columns: {x: {type: boolean}}}"), "1,true",
			"SELECT COUNT(*), SUM(n) FROM (SELECT a.x = b.x, COUNT(*) n FROM t a JOIN t b USING (patient_id, day) GROUP BY 1) s", "[[1 1]]",
		},
		"an outer count has a group for a span that ends before it starts": {
			spans("2049-12-31"), "1,2026-08-01,2026-09-01,",
			"SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM t WHERE s >= '2026-07-01' GROUP BY e >= '2026-07-01') u", "[[1 1]]",
		},
		"an outer count has a group for one more result than there are": {
			eventsOf("x: {type: integer, min: 0, max: 9}"), "1,1",
			"SELECT MAX(d), COUNT(*) > 0, SUM(n) FROM (SELECT d, COUNT(*) n FROM (SELECT COUNT(DISTINCT x / 10) d FROM t GROUP BY patient_id) p GROUP BY 1) s", "[[1 true 1]]",
		},
		"an outer count has a group for a sum that takes a repeated key": {
			datasetOf("t: {day: {column: day}, rows_per_day: 2, key: v, columns: {v: {type: id}, x: {type: integer, min: 1, max: 1}}}"), "1,1,1",
			"SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM (SELECT SUM(x) > 1 d FROM t GROUP BY v) p GROUP BY d) s", "[[1 1]]",
		},
		"an outer count has a group for a count of no day's greatest value": {
			eventsOf("x: {type: integer, min: 0, max: 9}"), "1,1",
			"SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM (SELECT COUNT(m) > 0 d FROM (SELECT patient_id, MAX(x) m FROM t GROUP BY 1, day) q GROUP BY patient_id) p GROUP BY d) s", "[[1 1]]",
		},
		"a total rounds each quotient": {
			eventsOf("x: {type: integer, min: 1, max: 99}"), "1,97",
			"SELECT SUM(share) * 97 FROM (SELECT 1.0 / SUM(x) share FROM t GROUP BY patient_id) s", "[[1]]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			plan := must(Prepare(must(Parse(c.sql)), c.dataset, year2026, hugeRho))
			got := fmt.Sprint(runExactly(plan, c.dataset, rowsOf(c.dataset, c.row)).Rows)
			if got == c.want {
				t.Fatal("the bug has gone, so take it out of the README's known issues")
			}
			t.Skipf("KNOWN BUG: got %s, where PostgreSQL gives %s", got, c.want)
		})
	}
}

func TestAnOuterCountHasNoGroupOfSpansBeyondTheRange(t *testing.T) {
	const date = "{type: date, min: 2000-01-01, max: 2049-12-31}"
	dataset := datasetOf("t: {span: {start: s, end: e}, rows_per_year: 2, columns: {s: " + date + ", e: " + date + ", g: {type: boolean}}}")
	rows := rowsOf(dataset, "1,2026-01-01,2049-12-31,true")
	for groups, want := range map[string]int{
		"t GROUP BY EXTRACT(year FROM s)":                                                 27,
		"t GROUP BY EXTRACT(year FROM s), g":                                              54,
		"t GROUP BY s":                                                                    9862,
		"t GROUP BY EXTRACT(year FROM LEAST(e, DATE '2030-01-01'))":                       5,
		"t GROUP BY date_trunc('month', GREATEST(s, DATE '2026-01-01'))":                  12,
		"(SELECT patient_id, MIN(s) s FROM t GROUP BY 1) p GROUP BY EXTRACT(year FROM s)": 27,
	} {
		wantMended(t, dataset, rows, "SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM "+groups+") u", fmt.Sprintf("[[%d 1]]", want))
	}
	const byEnd = "SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM t GROUP BY EXTRACT(year FROM LEAST(e, DATE '2030-01-01'))) u"
	wantMended(t, dataset, rowsOf(dataset, "1,2026-01-01,2010-01-01,true"), byEnd, "[[6 1]]")
}
