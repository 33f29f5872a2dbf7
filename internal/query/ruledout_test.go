//go:build unix

package query

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/postgrestest"
)

// groupsSeen returns how many groups an outer query sees of an aggregate if each has rows.
func groupsSeen(dataset *schema.Dataset, days day.Range, inner string, sampler uint32) (groups int, isOutdated bool, err error) {
	statement := must(Parse("SELECT COUNT(*), SUM(n) FROM (" + inner + ") t")).Under(sampler)
	plan, err := Prepare(statement, dataset, days, hugeRho)
	if err != nil {
		return 0, false, err
	}
	charged := must(PrepareCharged(statement, dataset, Charge{Sampler: sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice}))
	groups = int(runExactly(charged, dataset, make(cohort.Memory, len(dataset.Tables))).Rows[0][0].(float64))
	return groups + len(charged.parts[0].result.IfOccupied.Groups), plan.IsOutdated(), nil
}

var ruledOutPhrases = map[string][]string{
	"rows": {
		"SELECT day, a, b, code, a + 1 c, day + 2 other FROM first",
		"SELECT f.day, a, b, code, c, s.day other FROM first f JOIN second s USING (patient_id)",
		"SELECT f.day, a, b, code, c, s.day other FROM first f LEFT JOIN second s ON s.patient_id = f.patient_id AND c > a",
		"SELECT day, a, b, code, 5 - a c, day other FROM first f WHERE EXISTS (SELECT 1 FROM second s WHERE patient_id = f.patient_id AND c > a + b AND s.day > f.day + a)",
		"SELECT DISTINCT ON (patient_id) f.day, a, b, code, c, s.day other FROM first f JOIN second s USING (patient_id) WHERE s.day >= f.day + c ORDER BY patient_id",
		"SELECT day, a, MIN(b) b, code, a c, day other FROM first WHERE b > 3 - a GROUP BY patient_id, day, a, code",
		"SELECT day, a, b, code, 1 c, day other FROM first WHERE a < b UNION ALL SELECT day, c, c + 1, 'x', c, day + c FROM second WHERE c > 2",
		"SELECT day, a, b, code, c, day + c other FROM first JOIN (VALUES (0, 2), (3, 4), (5, 9)) v(c, top) ON a BETWEEN c AND top",
	},
	"leaf":    {"a", "b", "c", "(other - day)", "EXTRACT(day FROM day)::int"},
	"term":    {"{leaf}", "({term} + {term})", "({term} - {term})", "({term} / 3)", "({term} % 3)", "({term} * 2)", "LEAST({term}, {term})", "COALESCE(b, {term})"},
	"compare": {"<", "<=", "=", ">=", ">"},
	"simple":  {"{term} {compare} {term}", "{term} {compare} {term}", "{term} {compare} 3", "other {compare} day + {leaf}", "code = 'x'"},
	"test":    {"{simple}", "{simple}", "({simple} OR {simple})", "{simple} AND {simple}"},
	"key":     {"{term}", "{term}", "{term}", "FLOOR({term} / 2.5)", "CASE WHEN {simple} THEN 'p' WHEN {simple} THEN 'q' ELSE 'r' END", "{leaf} || code", "day"},
	"inner": {
		"SELECT {key}, COUNT(*) n FROM ({rows}) r WHERE {test} GROUP BY 1",
		"SELECT {key}, {key}, COUNT(*) n FROM ({rows}) r WHERE {test} GROUP BY 1, 2",
	},
}

// everyStoredRow returns the rows of the next test's schema stored.
func everyStoredRow(dataset *schema.Dataset, days day.Range) cohort.Memory {
	first, second := dataset.Tables[0].Columns, dataset.Tables[1].Columns
	rows := make(cohort.Memory, 2)
	for patient := range uint32(6 * 8 * 7 * 3 * 6 * 8) {
		rest := patient
		choose := func(among uint32) uint32 {
			defer func() { rest /= among }()
			return rest % among
		}
		code := func(c schema.Column) uint32 { return choose(c.Null() + 1) }
		rows[0] = append(rows[0], cohort.Row{Patient: patient, Day: days.First + day.Day(choose(6)), Codes: []uint32{code(first[0]), code(first[1]), code(first[2])}})
		if other, c := days.First+day.Day(choose(6)), choose(8); c <= second[0].Null() {
			rows[1] = append(rows[1], cohort.Row{Patient: patient, Day: other, Codes: []uint32{c}})
		}
	}
	return rows
}

// PostgreSQL has a patient for each choice of values, so its groups are just those that the conditions allow. The schema stored has NULL in every column, as
// a load allows. Its groups must all be listed, though one whose key is NULL may be only once it has rows.
func TestRandomGroupsThatAnOuterQueryCountsAreThoseOfPostgreSQLWithEveryRow(t *testing.T) {
	t.Parallel()
	dataset := must(schema.ParseDataset([]byte(`{name: all, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {
  first: {day: {column: day}, rows_per_day: 1, columns: {a: {type: integer, min: 0, max: 6}, b: {type: integer, min: -1, max: 4, nullable: true}, code: {type: category, values: [x, y]}}},
  second: {day: {column: day}, rows_per_day: 1, columns: {c: {type: integer, min: 0, max: 5}}}}}`)))
	days := day.Range{First: day.Date(2026, 3, 1), Last: day.Date(2026, 3, 6)}
	script := `CREATE TABLE every AS SELECT ROW_NUMBER() OVER () patient_id, DATE '2026-03-01' + i AS day, a, NULLIF(b, 5) b, code, DATE '2026-03-01' + j AS other, c
		FROM generate_series(0, 5) i, generate_series(0, 6) a, generate_series(-1, 5) b, unnest(ARRAY['x', 'y']) code, generate_series(0, 5) j, generate_series(0, 6) c;
		CREATE TABLE first AS SELECT patient_id, day, a, b, code FROM every; CREATE TABLE second AS SELECT patient_id, other AS day, c FROM every WHERE c < 6;
		CREATE SCHEMA stored;
		CREATE TABLE stored.every AS SELECT ROW_NUMBER() OVER () patient_id, DATE '2026-03-01' + i AS day, NULLIF(a, 7) a, NULLIF(b, 5) b, code, DATE '2026-03-01' + j AS other, c
		FROM generate_series(0, 5) i, generate_series(0, 7) a, generate_series(-1, 5) b, unnest(ARRAY['x', 'y', NULL]) code, generate_series(0, 5) j, generate_series(-1, 6) c;
		CREATE TABLE stored.first AS SELECT patient_id, day, a, b, code FROM stored.every;
		CREATE TABLE stored.second AS SELECT patient_id, other AS day, NULLIF(c, -1) c FROM stored.every WHERE c < 6; ANALYZE;`
	var queries []string
	for i := range *postgresQueries / 5 {
		queries = append(queries, phraseOf(ruledOutPhrases, rand.New(rand.NewPCG(*postgresSeed+i, 15)), "inner", 1+int(i%2)))
		script += "SET search_path = public; SELECT COUNT(*) FROM (" + queries[i] + ") t;\n" +
			"SET search_path = stored; SELECT COUNT(*), COUNT(*) FILTER (WHERE t IS NOT NULL) FROM (" + queries[i] + ") t;\n\\echo ====\n"
	}
	outputs, outcomes := strings.Split(postgrestest.Start(t, 0).Run(script), "====\n"), map[string]int{}
	rows := everyStoredRow(dataset, days)
	for i, sql := range queries {
		var declared, stored, withValues int
		must(fmt.Sscan(strings.Join(strings.FieldsFunc(outputs[i], func(r rune) bool { return r < '0' || r > '9' }), " "), &declared, &stored, &withValues))
		got, _, err := groupsSeen(dataset, days, sql, Sampler)
		if refusal, refused := errors.AsType[*Error](err); refused {
			if outcomes[refusal.Code]++; refusal.Code == syntax.NoRows && max(declared, withValues) > 0 || strings.Contains(refusal.Message, "too hard to tell") {
				t.Errorf("%s: %v", sql, err)
			}
			continue
		}
		if outcomes["compared"]++; got < max(declared, withValues) || got > stored {
			t.Errorf("%s: got %d, want %q", sql, got, outputs[i])
		} else if got < stored {
			outcomes["with rows"]++
			plan := must(Prepare(must(Parse("SELECT COUNT(*), SUM(n) FROM ("+sql+") t")), dataset, days, hugeRho))
			if got := runExactly(plan, dataset, rows).Rows[0][0]; got != float64(stored) {
				t.Errorf("%s: with every row, got %v, want %d", sql, got, stored)
			}
		}
		for _, sampler := range []uint32{expr.Sampler050, expr.Sampler060} {
			older, isOutdated, err := groupsSeen(dataset, days, sql, sampler)
			if err == nil && (older != got && !isOutdated || sampler == expr.Sampler060 && older != declared) {
				t.Errorf("%s: sampler %d sees %d groups; outdated: %v", sql, sampler, older, isOutdated)
			}
		}
	}
	if t.Log(outcomes); outcomes["compared"] < len(queries)*3/4 {
		t.Error("too few queries were compared")
	}
}

var decades = must(schema.ParseDataset([]byte(`{name: health, cap: {rho: 1}, unit: {column: patient_id, days_per_year: 24}, tables: {
  visits: {day: {column: day}, rows_per_day: 2, columns: {cost: {type: decimal, places: 2, min: 0, max: 100000}, paid: {type: decimal, places: 2, min: 0, max: 100000}, region: {type: category, values: [n, s]}}},
  patients: {one_row_per: patient, columns: {born: {type: date, min: 1925-01-01, max: 2029-12-31}}},
  enrolment: {span: {start: s, end: e}, rows_per_year: 2, columns: {s: {type: date, min: 2000-01-01, max: 2039-12-31}, e: {type: date, min: 2000-01-01, max: 2039-12-31, nullable: true}}}}}`)))

var since2024 = day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2026, 12, 31)}

func TestAnOuterQueryCountsNoGroupThatIsRuledOutInOtherWords(t *testing.T) {
	t.Parallel()
	const aged, covered = " FROM visits JOIN patients USING (patient_id)", " FROM visits JOIN enrolment USING (patient_id) WHERE day BETWEEN s AND COALESCE(e, '2026-12-31')"
	const age, without = "EXTRACT(year FROM AGE(day, born))", " WHERE NOT EXISTS (SELECT 1 FROM visits w WHERE w.patient_id = v.patient_id AND "
	const sinceFirst, visitDays = "(day - first) / 100, COUNT(*) n FROM visits JOIN ", "(SELECT DISTINCT patient_id, day FROM visits) d"
	const gaps, ofVisits = "gap / 100, COUNT(*) n FROM (SELECT ", " gap FROM visits) g WHERE gap IS NOT NULL GROUP BY 1"
	for inner, want := range map[string]int{
		"(day - born) / 3653, COUNT(*) n" + aged + " WHERE day >= born + 7306 GROUP BY 1":                                                                  9,
		age + ", COUNT(*) n" + aged + " WHERE born <= day - INTERVAL '65 years' GROUP BY 1":                                                                37,
		"FLOOR((day - born) / 365.25 / 10) * 10 || '+', COUNT(*) n" + aged + " WHERE born + INTERVAL '18 years' <= day GROUP BY 1":                         10,
		"CASE WHEN " + age + " < 18 THEN 'child' ELSE region END, COUNT(*) n" + aged + " WHERE " + age + " >= 18 GROUP BY 1":                               2,
		"date_trunc('month', day), (day - born) / 3653, COUNT(*) n" + aged + " WHERE day >= born + 32877 GROUP BY 1, 2":                                    60,
		"(day - s) / 365, COUNT(*) n" + covered + " GROUP BY 1":                                                                                            28,
		"date_trunc('week', day), COUNT(*) n" + aged + " WHERE " + age + " * 12 + EXTRACT(month FROM AGE(day, born)) BETWEEN 6 AND 11 GROUP BY 1":          157,
		"EXTRACT(dow FROM day), EXTRACT(month FROM day), COUNT(*) n" + covered + " AND EXTRACT(month FROM s) = EXTRACT(month FROM day) + 6 GROUP BY 1, 2":  42,
		"day, region, COUNT(*) n" + covered + " GROUP BY 1, 2":                                                                                             2 * 1096,
		"EXTRACT(year FROM e), COUNT(*) n FROM visits JOIN enrolment USING (patient_id) WHERE day <= e + 30 GROUP BY 1":                                    18,
		"(first - born) / 3653, COUNT(*) n FROM (SELECT born, MIN(day) first" + aged + " WHERE day >= born + 7306 GROUP BY patient_id, born) p GROUP BY 1": 9,
		"(last - first) / 100, COUNT(*) n FROM (SELECT MIN(day) first, MAX(day) last FROM visits GROUP BY patient_id) p GROUP BY 1":                        11,
		"FLOOR(mean / 10000), COUNT(*) n FROM (SELECT AVG(cost) mean FROM visits GROUP BY patient_id) p WHERE mean / 2 >= 20000 GROUP BY 1":                7,
		"LEAST(visits, 20), COUNT(*) n FROM (SELECT COUNT(*) visits FROM visits GROUP BY patient_id HAVING COUNT(*) > 2) p GROUP BY 1":                     18,

		gaps + "day - LAG(day) OVER (PARTITION BY patient_id ORDER BY day)" + ofVisits:                                          11,
		gaps + "LEAD(day) OVER (PARTITION BY patient_id ORDER BY day) - day" + ofVisits:                                         11,
		gaps + "LAG(day, 2) OVER (PARTITION BY patient_id ORDER BY day DESC, cost) - day" + ofVisits:                            11,
		gaps + "day - LAG(day) OVER (PARTITION BY patient_id ORDER BY region, day)" + ofVisits:                                  21,
		gaps + "day - LAG(day) OVER (PARTITION BY patient_id ORDER BY cost > 9, day)" + ofVisits:                                21,
		gaps + "day - MIN(day) OVER (PARTITION BY patient_id)" + ofVisits:                                                       11,
		gaps + "MAX(day) OVER (PARTITION BY patient_id, region) - day" + ofVisits:                                               11,
		gaps + "day - MIN(day) FILTER (WHERE region = 'n') OVER (PARTITION BY patient_id)" + ofVisits:                           21,
		gaps + "day - FIRST_VALUE(day) OVER (PARTITION BY patient_id ORDER BY day)" + ofVisits:                                  11,
		gaps + "day - MAX(day) OVER (PARTITION BY patient_id ORDER BY day ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)" + ofVisits: 11,
		gaps + "day - (SELECT MIN(day) FROM visits w WHERE w.patient_id = visits.patient_id)" + ofVisits:                        11,

		sinceFirst + "(SELECT patient_id, MIN(day) first FROM visits GROUP BY 1) f USING (patient_id) GROUP BY 1":                                                          11,
		sinceFirst + "(SELECT patient_id, MIN(day) first FROM visits WHERE region = 'n' GROUP BY 1) f USING (patient_id) GROUP BY 1":                                       21,
		sinceFirst + "(SELECT DISTINCT ON (patient_id) patient_id, day first FROM visits ORDER BY patient_id, day) f USING (patient_id) GROUP BY 1":                        11,
		sinceFirst + "(SELECT patient_id, day first, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day) r FROM visits) f USING (patient_id) WHERE r = 1 GROUP BY 1":  11,
		sinceFirst + "(SELECT patient_id, day first, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day) r FROM visits) f USING (patient_id) WHERE r = 2 GROUP BY 1":  21,
		"region, COUNT(*) n FROM visits v" + without + "w.region = 'n') GROUP BY 1":                                                                                        1,
		"region, COUNT(*) n FROM visits v WHERE cost < 0 OR NOT EXISTS (SELECT 1 FROM visits w WHERE w.patient_id = v.patient_id AND w.region = 'n') GROUP BY 1":           1,
		"region, COUNT(*) n FROM visits WHERE patient_id NOT IN (SELECT patient_id FROM visits WHERE region = 'n') GROUP BY 1":                                             1,
		"region, COUNT(*) n FROM visits v" + without + "w.region = 'n' AND w.cost > 500) GROUP BY 1":                                                                       2,
		"date_trunc('month', day), region, COUNT(*) n FROM visits v" + without + "w.day BETWEEN v.day - 180 AND v.day - 1) GROUP BY 1, 2":                                  72,
		"region, COUNT(*) n FROM visits WHERE patient_id IN (SELECT patient_id FROM visits GROUP BY 1 HAVING BOOL_AND(region = 'n')) GROUP BY 1":                           1,
		"region, COUNT(*) n FROM visits WHERE patient_id IN (SELECT patient_id FROM visits GROUP BY 1 HAVING NOT BOOL_OR(region = 'n')) GROUP BY 1":                        1,
		"region, COUNT(*) n FROM visits WHERE patient_id IN (SELECT patient_id FROM visits GROUP BY 1 HAVING BOOL_OR(region = 'n')) GROUP BY 1":                            2,
		"regions, COUNT(*) n FROM (SELECT COUNT(DISTINCT region) regions FROM visits GROUP BY patient_id) p GROUP BY 1":                                                    3,
		"LEAST(gap, 5), COUNT(*) n FROM (SELECT day - LAG(day) OVER (PARTITION BY patient_id ORDER BY day) gap FROM " + visitDays + ") v WHERE gap IS NOT NULL GROUP BY 1": 5,
		"day, COUNT(*) n FROM visits v" + without + "w.day = v.day AND w.cost > v.cost) GROUP BY 1":                                                                        1096,
	} {
		if got, _, err := groupsSeen(decades, since2024, "SELECT "+inner, Sampler); got != want {
			t.Errorf("%s: got %d groups, want %d: %v", inner, got, want, err)
		}
	}
}

func TestAnOuterQueryCountsNoGroupThatAllOfAPatientsRowsCouldRuleOut(t *testing.T) {
	const (
		totals  = " FROM (SELECT COUNT(*) visits, COUNT(*) FILTER (WHERE region = 'n') northern, SUM(cost) spent, MAX(day) - MIN(day) days, MIN(day) first FROM visits GROUP BY patient_id) p"
		others  = " FROM visits o WHERE o.patient_id = v.patient_id AND o.region = 'n'"
		joined  = " FROM visits o JOIN patients q USING (patient_id)"
		ranked  = " FROM (SELECT day, region, DENSE_RANK() OVER w r, ROW_NUMBER() OVER w number FROM visits WINDOW w AS (PARTITION BY patient_id ORDER BY day)) v"
		indexed = " FROM visits v JOIN (SELECT patient_id, MIN(day) first" + joined + " GROUP BY 1) i USING (patient_id)"
	)
	for inner, isRefused := range map[string]bool{
		"northern > visits, COUNT(*) n" + totals:                                                                                        true,
		"LEAST(visits, 3), COUNT(*) n" + totals + " WHERE northern > 1":                                                                 true,
		"days > 0, COUNT(*) n" + totals + " WHERE visits = 1":                                                                           true,
		"region, COUNT(*) n FROM visits v WHERE (SELECT COUNT(*)" + others + ") = 0":                                                    true,
		"region, COUNT(*) n FROM visits v WHERE NOT EXISTS (SELECT 1" + joined + " WHERE patient_id = v.patient_id AND o.region = 'n')": true,
		"date_trunc('month', day), COUNT(*) n" + ranked + " WHERE r = 3":                                                                true,
		"date_trunc('month', day), COUNT(*) n" + ranked + " WHERE r = 1":                                                                false,
		"date_trunc('month', day), COUNT(*) n" + ranked + " WHERE number = 3":                                                           false,
		"region, COUNT(*) n" + ranked + " WHERE r = 3":                                                                                  false,
		"day < first, COUNT(*) n" + indexed:                                                                                             true,

		"LEAST(visits, 3), COUNT(*) n" + totals:                                                                          false,
		"EXTRACT(year FROM first), COUNT(*) n" + totals + " WHERE visits > 1":                                            false,
		"EXTRACT(year FROM first), COUNT(*) n" + indexed:                                                                 false,
		"EXTRACT(year FROM day), COUNT(*) n FROM visits v WHERE (SELECT COUNT(*)" + others + ") = 0":                     false,
		"EXISTS (SELECT 1" + others + "), COUNT(*) n FROM visits v":                                                      false,
		"m, COUNT(*) n FROM (SELECT date_trunc('year', day) m FROM visits GROUP BY patient_id, 1 HAVING COUNT(*) > 2) p": false,
	} {
		_, _, err := groupsSeen(decades, since2024, "SELECT "+inner+" GROUP BY 1", Sampler)
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "too hard to tell which groups") {
			t.Errorf("%s: got %v", inner, err)
		}
	}
}

func TestAnOuterQueryIsRefusedIfItCountsGroupsThatAreTooHardToRuleOut(t *testing.T) {
	t.Parallel()
	const bands = " FROM (SELECT FLOOR((cost - paid) / 10000) band, COUNT(*) n FROM visits JOIN patients USING (patient_id) WHERE paid <= cost GROUP BY 1) t"
	if _, err := Prepare(must(Parse("SELECT AVG(n)"+bands)), decades, since2024, hugeRho); !strings.Contains(fmt.Sprint(err), "too hard to tell which groups") {
		t.Errorf("a mean got %v", err)
	}
	if _, err := Prepare(must(Parse("SELECT band, n / SUM(n) OVER ()"+bands)), decades, since2024, hugeRho); err != nil {
		t.Errorf("a share got %v", err)
	}
}

func TestNoGroupThatIsRuledOutHasARow(t *testing.T) {
	t.Parallel()
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	patients, spans := randomPatients(ward, wardDays, 200, *postgresSeed), membersWithOpenSpans(openSpans, year, *postgresSeed)
	outcomes := map[string]int{}
	for i := range *postgresQueries / 2 {
		sql, dataset, days, rows := randomCohortQuery(*postgresSeed+i), ward, wardDays, patients
		if i%3 == 0 {
			grammar := maps.Clone(openEndPhrases)
			grammar["question"] = []string{"SELECT {number} / 400, COUNT(*) FROM ({rows}) t WHERE {test} GROUP BY 1"}
			sql, dataset, days, rows = phraseOf(grammar, rand.New(rand.NewPCG(*postgresSeed+i, 16)), "question", 1), openSpans, year, spans
		}
		statement, err := must(Parse(sql)).boundTo(dataset)
		if err != nil || statement.bound.Outer != nil || statement.bound.Aggregates[0].Select.GroupBy == nil {
			continue
		}
		statement.bound.isPart, statement.bound.countsGroups = true, true
		plan, err := Prepare(statement, dataset, days, hugeRho)
		if strings.Contains(fmt.Sprint(err), "too hard to tell") {
			outcomes["too hard"]++
		} else if outcomes["others"]++; err == nil && plan.result.RuledOut != nil {
			outcomes["ruled out"]++
			for group, total := range plan.result.Statistics[0].Exact(run(plan, dataset, rows), plan.Scan.Groups())[:len(plan.result.RuledOut)] {
				if plan.result.Trees == nil && plan.result.RuledOut[group] && total.Low != 0 {
					t.Fatalf("%s: group %d has rows", sql, group)
				}
			}
		}
	}
	if t.Log(outcomes); outcomes["ruled out"] == 0 || outcomes["too hard"] > outcomes["others"]/6 {
		t.Error("too few were searched")
	}
}

// Each patient has one of all sets of kinds of visits and of labs, so the groups with rows are the possible ones.
func TestAnOuterQueryCountsNoImpossiblePairOfFactsAboutAPatient(t *testing.T) {
	t.Parallel()
	const table = "{day: {column: day}, rows_per_day: 3, columns: {kind: {type: category, values: [a, b, c]}}}"
	dataset, rows := datasetOf("visits: "+table+", labs: "+table), make(cohort.Memory, 2)
	for patient := range uint32(64) {
		for bit := range uint32(6) {
			if patient>>bit&1 == 1 {
				rows[bit/3] = append(rows[bit/3], cohort.Row{Patient: patient, Day: year2026.First, Codes: []uint32{bit % 3}})
			}
		}
	}
	const inLabs = " FROM labs WHERE patient_id = v.patient_id"
	facts := []string{
		"BOOL_OR(kind = 'a')", "BOOL_AND(kind = 'a')", "BOOL_OR(kind <> 'c')", "MAX((kind = 'b')::int)", "MIN(kind)", "MAX(kind)", "COUNT(*) FILTER (WHERE kind = 'a') > 0",
		"EXISTS (SELECT" + inLabs + ")", "EXISTS (SELECT" + inLabs + " AND kind = 'a')", "NOT EXISTS (SELECT" + inLabs + " AND kind <> 'c')",
		"(SELECT COUNT(*)" + inLabs + ") > 0", "COALESCE((SELECT MAX(kind)" + inLabs + "), 'none')",
		"EXISTS (SELECT FROM labs JOIN visits USING (patient_id, kind) WHERE patient_id = v.patient_id)",
	}
	pairs, refused := 0, 0
	for i, first := range facts {
		for _, second := range facts[:i] {
			inner := "SELECT COUNT(*) n FROM (SELECT " + first + " x, " + second + " y FROM visits v GROUP BY patient_id) p GROUP BY x, y"
			plan, err := Prepare(must(Parse("SELECT COUNT(*), COUNT(*) FILTER (WHERE n > 0) FROM ("+inner+") t")), dataset, year2026, hugeRho)
			if pairs++; strings.Contains(fmt.Sprint(err), "too hard to tell") {
				refused++
			} else if got := runExactly(must(plan, err), dataset, rows).Rows[0]; got[0] != got[1] {
				t.Errorf("%s and %s: %v groups are counted, and %v are possible", first, second, got[0], got[1])
			}
		}
	}
	if t.Log(refused, "of", pairs, "were refused"); refused > pairs/4 {
		t.Error("too many were refused")
	}
}

func TestAnOuterQueryCountsNoGroupThatTakesARepeatedKeyOrMoreValuesThanThereAre(t *testing.T) {
	dataset := datasetOf("t: {day: {column: day}, rows_per_day: 3, key: visit, columns: {visit: {type: id}, x: {type: boolean}, n: {type: integer, min: 1, max: 3}}}")
	rows := []string{"1,1,true,1", "1,2,false,2", "1,3,true,3", "2,4,true,1", "2,5,true,2", "3,6,true,1", "4,7,,"}
	const pairs = "FROM t a JOIN t b USING (visit) WHERE a.n > 0 GROUP BY a.n, b.n"
	groupsOf := func(tail string, lines ...string) string {
		plan := must(Prepare(must(Parse("SELECT COUNT(*), COUNT(*) FILTER (WHERE c > 0) FROM (SELECT COUNT(*) c "+tail+") s")), dataset, year2026, hugeRho))
		return fmt.Sprint(runExactly(plan, dataset, rowsOf(dataset, lines...)).Rows[0])
	}
	for tail, want := range map[string]string{
		pairs: "[3 3]",
		"FROM (SELECT MIN(n) l, MAX(n) h FROM t WHERE n > 0 GROUP BY visit) v GROUP BY l, h": "[3 3]",
		"FROM (SELECT COUNT(DISTINCT x) d FROM t GROUP BY patient_id) p GROUP BY d":          "[3 3]",
		"FROM (SELECT COUNT(DISTINCT n > 1) d FROM t GROUP BY patient_id) p GROUP BY d":      "[3 3]",
		"FROM (SELECT COUNT(DISTINCT n) d FROM t GROUP BY patient_id) p GROUP BY d":          "[4 4]",
	} {
		if got := groupsOf(tail, rows...); got != want {
			t.Errorf("%s: got %s, want %s", tail, got, want)
		}
	}
	if got := groupsOf(pairs, append(rows, "3,6,true,2")...); got != "[5 5]" {
		t.Errorf("with a repeated key, got %s", got)
	}
}

func TestAnOuterQueryCountsAnUnusualCountOnlyIfItHasRows(t *testing.T) {
	t.Parallel()
	dataset := datasetOf("t: {day: {column: day}, rows_per_day: 3, key: visit, columns: {visit: {type: id}, kind: {type: category, values: [a, b]}, " +
		"n: {type: integer, min: 1, max: 2}, maybe: {type: boolean, nullable: true}}}")
	rows := []string{"1,1,a,1,true", "1,2,b,2,false", "2,3,a,1,true"}
	for _, c := range []struct{ key, by, row, want string }{
		{"COUNT(DISTINCT kind)", "patient_id", "", "[2 2]"},
		{"COUNT(DISTINCT kind)", "patient_id", "3,4,,1,true", "[3 3]"},
		{"COUNT(DISTINCT kind)", "patient_id, day", "", "[2 2]"},
		{"COUNT(DISTINCT n > 1)", "patient_id", "", "[2 2]"},
		{"LEAST(COUNT(n), 2)", "patient_id", "", "[2 2]"},
		{"LEAST(COUNT(DISTINCT visit), 2)", "patient_id", "", "[2 2]"},
		{"COUNT(DISTINCT maybe)", "patient_id", "", "[3 2]"},
		{"COUNT(DISTINCT NULLIF(kind, 'a')) > 0", "patient_id", "2,4,b,1,true", "[2 1]"},
		{"COUNT(*)", "visit", "", "[1 1]"},
		{"COUNT(*)", "visit", "2,3,a,1,true", "[2 2]"},
		{"COUNT(DISTINCT kind)", "patient_id, visit", "", "[1 1]"},
		{"BOOL_OR(true)", "patient_id", "", "[1 1]"},
		{"MAX(1.5)", "patient_id", "", "[1 1]"},
		{"MAX('a'::text)", "patient_id", "", "[1 1]"},
	} {
		sql := "SELECT COUNT(*), COUNT(*) FILTER (WHERE c > 0) FROM (SELECT COUNT(*) c FROM (SELECT " + c.key + " k FROM t GROUP BY " + c.by + ") p GROUP BY k) s"
		lines := rows
		if c.row != "" {
			lines = slices.Concat(rows, []string{c.row})
		}
		if plan, err := Prepare(must(Parse(sql)), dataset, year2026, hugeRho); err != nil {
			t.Errorf("%+v: %v", c, err)
		} else if got := fmt.Sprint(runExactly(plan, dataset, rowsOf(dataset, lines...)).Rows[0]); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAnOuterMeanOverFactsOfAPatientsDayOrMonthIsPlanned(t *testing.T) {
	t.Parallel()
	dataset := datasetOf("t: {day: {column: day}, rows_per_day: 2, columns: {kind: {type: category, values: [a, b, c]}, age: {type: integer, min: 0, max: 110}}}")
	facts := []string{"BOOL_AND(kind = 'a')", "BOOL_OR(kind = 'b')", "MAX(age) >= 65", "MIN(age) < 18", "MAX(kind)"}
	for i, first := range facts {
		for _, second := range facts[:i] {
			for _, period := range []string{"day", "date_trunc('month', day)"} {
				sql := "SELECT AVG(n) FROM (SELECT COUNT(*) n FROM (SELECT " + first + " x, " + second + " y FROM t GROUP BY patient_id, " + period + ") p GROUP BY x, y) s"
				if _, err := Prepare(must(Parse(sql)), dataset, day.Range{First: year2026.First - 730, Last: year2026.Last}, hugeRho); err != nil {
					t.Errorf("%s and %s by %s: %v", first, second, period, err)
				}
			}
		}
	}
}

// Each patient has one of all sets of kinds in two tables, so the groups with rows are the possible ones.
func TestAnOuterQueryCountsTheGroupsOfAJoinedCount(t *testing.T) {
	t.Parallel()
	const table = "{day: {column: day}, rows_per_day: 3, columns: {kind: {type: category, values: [a, b]}}}"
	dataset, rows := datasetOf("t: "+table+", u: "+table), make(cohort.Memory, 2)
	for patient := range uint32(16) {
		for bit := range uint32(4) {
			if patient>>bit&1 == 1 {
				rows[bit/2] = append(rows[bit/2], cohort.Row{Patient: patient, Day: year2026.First, Codes: []uint32{bit % 2}})
			}
		}
	}
	var tails []string
	for _, count := range []string{"COUNT(*)", "COUNT(kind)", "COUNT(DISTINCT kind)"} {
		for _, keys := range []string{"LEAST(COALESCE(d, 0), 2)", "LEAST(d, 2)", "d IS NULL", "COALESCE(d, 1) > 0", "kind, COALESCE(d, 0) > 1"} {
			tails = append(tails, "t LEFT JOIN (SELECT patient_id, "+count+" d FROM u GROUP BY 1) p USING (patient_id) GROUP BY "+keys)
		}
	}
	for _, from := range []string{"t LEFT JOIN u USING (patient_id)", "t JOIN u USING (patient_id)", "(SELECT * FROM t UNION ALL SELECT * FROM u) u"} {
		tails = append(tails, "(SELECT COUNT(DISTINCT u.kind) d FROM "+from+" GROUP BY patient_id) p GROUP BY LEAST(d, 2)")
	}
	for _, tail := range tails {
		if plan, err := Prepare(must(Parse("SELECT COUNT(*), COUNT(*) FILTER (WHERE n > 0) FROM (SELECT COUNT(*) n FROM "+tail+") s")), dataset, year2026, hugeRho); err != nil {
			t.Errorf("%s: %v", tail, err)
		} else if got := runExactly(plan, dataset, rows).Rows[0]; got[0] != got[1] {
			t.Errorf("%s: %v groups are counted, and %v are possible", tail, got[0], got[1])
		}
	}
}
