package query

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/testing/clinic"
)

func hasStrays(plan *Plan) bool {
	return slices.ContainsFunc(plan.Parts(), func(part *Plan) bool { return part.result.DeclaredGroups() < part.Scan.Groups() })
}

const strayColumns = "x: {type: boolean}, n: {type: integer, min: 0, max: 3}, y: {type: integer, min: 1, max: 9}"

func TestEmptyValuesOfAColumnThatIsNotNullableHaveTheirGroup(t *testing.T) {
	dataset := eventsOf(strayColumns)
	rows := rowsOf(dataset, "1,true,1,5", "2,,,7", "3,,,7", "4,false,,2")
	for sql, want := range map[string]string{
		"SELECT x, COUNT(*) FROM t GROUP BY 1":                                                  "[[false 1] [true 1] [<nil> 2]]",
		"SELECT x, COUNT(DISTINCT patient_id) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1":        "[[<nil> 2]]",
		"SELECT x, SUM(-y) FROM t GROUP BY 1":                                                   "[[false -2] [true -5] [<nil> -14]]",
		"SELECT x, AVG(y) FROM t GROUP BY 1":                                                    "[[false 2] [true 5] [<nil> 7]]",
		"SELECT x, MAX(y) FROM t GROUP BY 1":                                                    "[[false 2] [true 5] [<nil> 7]]",
		"SELECT n / 2, COUNT(*) FROM t GROUP BY 1":                                              "[[0 1] [1 0] [<nil> 3]]",
		"SELECT CASE WHEN y > 4 THEN n ELSE -n END / 2, COUNT(*) FROM t GROUP BY 1":             "[[-1 0] [0 1] [1 0] [<nil> 3]]",
		"SELECT x, n < 2, COUNT(*) FROM t WHERE y > 1 GROUP BY 1, 2":                            "[[false false 0] [false true 0] [false <nil> 1] [true false 0] [true true 1] [<nil> <nil> 2]]",
		"SELECT x, COUNT(*) FROM (SELECT * FROM t) s WHERE x IS NULL GROUP BY 1":                "[[<nil> 2]]",
		"SELECT m > 1, COUNT(*) FROM (SELECT MAX(n) m FROM t GROUP BY patient_id) s GROUP BY 1": "[[false 1] [true 0] [<nil> 3]]",
		"SELECT SUM(c), COUNT(*) FROM (SELECT x, COUNT(*) c FROM t GROUP BY 1) s":               "[[4 3]]",
		"SELECT x, COUNT(*) FROM t GROUP BY ROLLUP (x) ORDER BY 2, 1":                           "[[false 1] [true 1] [<nil> 2] [<nil> 4]]",
	} {
		plan := must(Prepare(must(Parse(sql)), dataset, year2026, hugeRho))
		if got := fmt.Sprint(runExactly(plan, dataset, rows).Rows); got != want || !plan.Mends(expr.Sampler060) {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
		if must(Prepare(must(Parse(sql)).Under(expr.Sampler060), dataset, year2026, hugeRho)).IsOutdated() {
			t.Errorf("%s would be refused in mid-upgrade", sql)
		}
	}
}

func TestAKeyThatCannotBeNullHasNoStrayGroup(t *testing.T) {
	for _, sql := range []string{
		"SELECT day, COUNT(*) FROM t GROUP BY 1",
		"SELECT x, COUNT(*) FROM t WHERE x IS NOT NULL GROUP BY 1",
		"SELECT n / 2, COUNT(*) FROM t WHERE n > 0 GROUP BY 1",
		"SELECT n > y, COUNT(*) FROM t WHERE n > 0 AND y > 1 GROUP BY 1",
		"SELECT COALESCE(n, -1), COUNT(*) FROM t GROUP BY 1",
		"SELECT c > 1, COUNT(*) FROM (SELECT COUNT(*) c FROM t GROUP BY patient_id) s GROUP BY 1",
	} {
		if plan := must(Prepare(must(Parse(sql)), eventsOf(strayColumns), year2026, hugeRho)); hasStrays(plan) || plan.Mends(expr.Sampler060) {
			t.Errorf("%s has one", sql)
		}
	}
}

func TestNoiseAloneShowsNoStrayGroup(t *testing.T) {
	dataset := eventsOf(strayColumns)
	var lines []string
	for patient := range 3000 {
		lines = append(lines, fmt.Sprint(patient, []string{",true,1,5", ",,1,5"}[patient/1500]))
	}
	for _, aggregate := range []string{"COUNT(*)", "SUM(y)", "AVG(y)", "STDDEV(y)", "MEDIAN(y)"} {
		for _, ask := range []privacy.Ask{{Rho: "0.1"}, {Epsilon: "1"}} {
			plan := must(Prepare(must(Parse("SELECT x, "+aggregate+" FROM t GROUP BY 1")), dataset, year2026, ask))
			for patients, want := range map[int]int{1500: 2, 3000: 3} {
				exact := runParts(plan, dataset, rowsOf(dataset, lines[:patients]...))
				for seed := range 300 {
					if got := clinic.DecodeAnswer(plan.ReleaseParts(exact, clinic.SeedOf(seed), nil)).Rows; len(got) != want {
						t.Fatalf("%s of %d patients, at %v: got %v", aggregate, patients, ask, got)
					}
				}
			}
		}
	}
}

func TestAWaitingJobIsNotGivenAStrayGroupThatItsPriceDoesNotCover(t *testing.T) {
	dataset, ask := eventsOf(strayColumns), privacy.Ask{Rho: "0.01"}
	for count, want := range map[string]error{"COUNT(*)": nil, "COUNT(DISTINCT patient_id)": ErrOutdated} {
		statement := must(Parse("SELECT x, " + count + " FROM t GROUP BY 1"))
		older := must(Prepare(statement.Under(expr.Sampler060), dataset, year2026, ask))
		priced := Charge{Sampler: expr.Sampler060, Days: older.Days, Noises: older.Noises, Cost: older.Cost, Terms: must(ReadTerms(older.Terms()))}
		if sampler, _, err := ReplanWaiting(statement, dataset, ask, priced); !errors.Is(err, want) || err == nil && sampler != expr.Sampler070 {
			t.Errorf("%s: got sampler %d, and %v", count, sampler, err)
		}
	}
}

const byX, byXAndG = " FROM (SELECT x, COUNT(*) c FROM t GROUP BY 1) s", " FROM (SELECT x, g, COUNT(*) c FROM t GROUP BY 1, 2) s"

const (
	sortedByX  = " FROM (SELECT x, COUNT(*) c FROM t GROUP BY 1 ORDER BY 1) s"
	inTwoSteps = " FROM (SELECT x, SUM(c) c" + byX + " GROUP BY 1) u"
)

// holdsTotal reports whether nine tenths of a query's first intervals hold the number of rows, of which too few to be shown have no x. The seeds are fixed.
func holdsTotal(t *testing.T, sql string, mostRows int) bool {
	t.Helper()
	const patients, empty, tries = 2000, 30, 60
	dataset := eventsOf("x: {type: boolean}, g: {type: boolean}")
	var lines []string
	for patient := range patients {
		lines = append(lines, fmt.Sprintf("%d,%s,true", patient, map[bool]string{false: "true"}[patient < empty]))
	}
	plan := must(Prepare(must(Parse(sql)), dataset, year2026, privacy.Ask{Rho: "0.8"}))
	exact, held := runParts(plan, dataset, rowsOf(dataset, lines...)), 0
	for seed := range tries {
		got := clinic.DecodeAnswer(plan.release(exact, privacy.Seed{byte(seed)}, nil, nil))
		if ends := got.Intervals[0][0]; *ends[0] <= patients && patients <= *ends[1] {
			held++
		}
		if len(got.Rows) > mostRows {
			t.Errorf("%s: got %v", sql, got.Rows)
		}
	}
	return held >= tries*9/10
}

func TestAnOuterSumHasTheEmptyValuesThatNoiseHides(t *testing.T) {
	for sql, rows := range map[string]int{
		"SELECT SUM(c)" + byX:                                        1,
		"SELECT SUM(c), COUNT(*)" + byXAndG + " WHERE g":             1,
		"SELECT SUM(c), g" + byXAndG + " GROUP BY 2 ORDER BY 2 DESC": 2,
		"SELECT SUM(c)" + sortedByX:                                  1,
		"SELECT SUM(c)" + inTwoSteps:                                 1,
	} {
		if !holdsTotal(t, sql, rows) {
			t.Errorf("%s: too many intervals miss", sql)
		}
	}
}

func TestOnlyASumSeesAHiddenGroup(t *testing.T) {
	dataset := eventsOf("x: {type: boolean}, g: {type: boolean}")
	rows := rowsOf(dataset, "1,true,true", "2,,true")
	for _, from := range []string{sortedByX, inTwoSteps} {
		for _, shape := range []string{
			"SELECT x, c%s", "SELECT x, c%s ORDER BY 1 DESC", "SELECT x, c%s ORDER BY 1 DESC LIMIT 2", "SELECT x, SUM(c)%s GROUP BY 1",
			"SELECT x, SUM(c)%s GROUP BY 1 ORDER BY 1", "SELECT x, SUM(c) OVER ()%s", "SELECT DISTINCT x, c%s", "SELECT NULLIF(COUNT(*), 3), SUM(c)%s",
		} {
			sql := fmt.Sprintf(shape, from)
			plan := must(Prepare(must(Parse(sql)), dataset, year2026, privacy.Ask{Rho: "0.8"}))
			got := clinic.DecodeAnswer(plan.release(runParts(plan, dataset, rows), privacy.Seed{}, nil, nil))
			if len(got.Rows) == 0 || slices.ContainsFunc(got.Rows, func(row []any) bool { return row[0] == nil }) {
				t.Errorf("%s: got %v", sql, got.Rows)
			}
		}
	}
}

func TestKnownOtherOuterSumsLackTheEmptyValuesThatNoiseHides(t *testing.T) {
	for sql, rows := range map[string]int{
		"SELECT SUM(c) OVER ()" + byX: 3,
		"SELECT SUM(2 * c) / 2" + byX: 1,
		"SELECT SUM(c) FROM (SELECT x, COUNT(*) c FROM t GROUP BY 1 ORDER BY 1 LIMIT 5) s":                               1,
		"SELECT SUM(c)" + byX + " LEFT JOIN (VALUES (true, 1), (false, 2)) v (y, k) ON x = y WHERE k IS DISTINCT FROM 3": 1,
		"SELECT SUM(c) FROM (SELECT c" + byX + " UNION ALL SELECT 0) u":                                                  1,
	} {
		if holdsTotal(t, sql, rows) {
			t.Fatalf("%s: the bug has gone, so take it out of the README's known issues", sql)
		}
	}
	t.Skip("KNOWN BUG: only a plain SUM of a count or a sum takes a hidden group")
}
