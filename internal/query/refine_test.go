//go:build unix

package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
)

func TestAValueNextToAThresholdIsOnItsOwnSide(t *testing.T) {
	for _, c := range []struct {
		test    string
		amounts []uint32 // of one patient's drugs
		passes  bool
	}{
		{"MAX(LN(amount + 1)) < 0.693147181", []uint32{1}, true},
		{"MAX(LN(amount + 1)) = LN(2)", []uint32{1}, true},
		{"AVG(amount / (amount + 2.0)) > 0.333333333", []uint32{1, 1, 1}, true},
		{"AVG(amount / (amount + 2.0)) > 1 / 3.0", []uint32{1, 1, 1}, false},
		{"SUM(1.0 / (amount * 100 + 1)) > 0.014876114", []uint32{1, 2}, true},
		{"SUM(1.0 / (amount * 100 + 1)) >= 0.014876115", []uint32{1, 2}, false},
		{"SUM(1.0 / amount) = 1", []uint32{2, 3, 7, 21, 21, 14, 14}, false},
		{"SUM(1.0 / amount) = 1", []uint32{2, 3, 6}, true},
		{"FLOOR(SUM(1.0 / amount) * 1000000000) = 999999999", []uint32{2, 3, 6}, false},
		{"ROUND(AVG(1.0 / amount), 9) = 0.166666667", []uint32{6}, true},
		{"MAX(SQRT(amount + (code = 'a')::int + 0.0)) > 1.414213562", []uint32{1}, true},
		{"AVG(1 / (1 + EXP(5 - amount))) >= 0.8", []uint32{30, 30, 30, 5, 5}, false},
		{"AVG(1 / (1 + EXP(5 - amount))) >= 0.5", []uint32{5, 5}, true},
		{"SUM(1.0 / amount) / SUM(2.0 / amount) >= 0.5", []uint32{6}, true},
		{"SUM(1.0 / amount) / SUM(2.0 / amount) > 0.5", []uint32{6, 7, 29}, false},
		{"(1000 * SUM(SQRT(amount + 0.0) * SQRT(amount + 0.0))) % 1 = 0", []uint32{2, 7, 29}, true},
		{"COUNT(*) / SUM(1.0 / amount) >= 4", []uint32{3, 6}, true},
		{"1.0 * SUM(amount * 1000000000000) / SUM(amount * 1000000000000 + 1) < 1", []uint32{30, 30}, true},
	} {
		sql, rows := "SELECT COUNT(*) FROM (SELECT 1 FROM drugs GROUP BY patient_id HAVING "+c.test+") t", cohort.Memory{2: nil}
		for i, amount := range c.amounts {
			rows[1] = append(rows[1], cohort.Row{Day: wardDays.First + day.Day(16*i), Codes: []uint32{0, amount - 1, 0}})
		}
		plan, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho)
		if err != nil {
			t.Errorf("%s: %v", c.test, err)
		} else if got := runExactly(plan, ward, rows).Rows[0][0]; (got == 1.0) != c.passes {
			t.Errorf("%s of %v: got %v", c.test, c.amounts, got)
		}
		wantMendedIn060(t, sql)
	}
}

func TestACohortKeepsAll17DigitsOfAFloat(t *testing.T) {
	t.Parallel()
	const (
		latest = "(SELECT MAX(code) code, MAX(amount) amount FROM visits GROUP BY patient_id) t"
		choice = "CASE WHEN code = 'c' THEN 37.300000000000004 ELSE 37::float END"
	)
	var queries []string
	for _, source := range []string{
		latest + " WHERE amount::float >= " + choice,
		latest + " WHERE amount::float - 37 <> 0.3 OR amount::float = " + choice + " OR amount > 1",
		latest + " JOIN (VALUES (1, 37.300000000000004), (1, 37.3), (2, 0.30000000000000004)) v(k, least) ON k < amount WHERE amount::float >= v.least",
		"(SELECT 1 FROM visits GROUP BY patient_id HAVING MAX(" + choice + ") > 37.3) t",
	} {
		queries = append(queries, "SELECT COUNT(*) FROM "+source)
		wantMendedIn060(t, queries[len(queries)-1])
	}
	requireAnswers(t, ward, wardDays, oneVisitOf373, queries)
}

func TestClinicalFormulasRunInACohort(t *testing.T) {
	t.Parallel()
	const pairs = " FROM visits v JOIN drugs d USING (patient_id) WHERE v.amount > 0"
	queries := []string{"SELECT COUNT(*) FROM (SELECT 1" + pairs + " GROUP BY patient_id HAVING AVG(LEAST(1, 1.0 * d.amount / NULLIF(v.end_day - v.day, 0))) >= 0.8) t"}
	for _, c := range []struct{ formula, threshold string }{
		{"142 * POWER(LEAST(v.amount / 9.0, 1), -0.302) * POWER(GREATEST(v.amount / 9.0, 1), -1.2) * POWER(0.9938, d.amount)", "60"}, // CKD-EPI
		{"175 * POWER(v.amount, -1.154) * POWER(d.amount, -0.203) * CASE WHEN d.code = 'a' THEN 0.742 ELSE 1 END", "6"},              // MDRD
		{"(140 - d.amount) * 70 / (72 * v.amount)", "6"},                                                                             // Cockcroft-Gault
		{"v.amount / POWER(d.amount / 10.0, 2)", "30"},                                                                               // BMI
		{"v.amount / NULLIF(POWER(d.amount::float / 16, 2), 0)", "30"},
		{"d.amount * 40 / (v.amount * SQRT(d.amount + 1))", "2.67"},                 // FIB-4
		{"0.007184 * POWER(v.amount, 0.425) * POWER(d.amount * 10, 0.725)", "1.73"}, // body surface
		{"3.78 * LN(v.amount) + 11.2 * LN(d.amount) + 6.43", "40"},                  // MELD
		{"1 / (1 + EXP(2 - 0.1 * d.amount - 0.05 * v.amount))", "0.5"},
		{"1.0 * d.amount / NULLIF(v.end_day - v.day, 0)", "0.8"}, // adherence
	} {
		queries = append(queries, fmt.Sprintf("SELECT COUNT(*)%s AND %s < %s", pairs, c.formula, c.threshold),
			fmt.Sprintf("SELECT LEAST(GREATEST(FLOOR(3 * (%s) / %s + 0.0001), 0), 5), COUNT(*)%s GROUP BY 1", c.formula, c.threshold, pairs))
		for _, total := range []string{"AVG", "MIN", "MAX"} {
			queries = append(queries, fmt.Sprintf("SELECT COUNT(*) FROM (SELECT 1%s GROUP BY patient_id HAVING %s(%s) >= %s) t", pairs, total, c.formula, c.threshold))
		}
	}
	requireAnswers(t, ward, wardDays, randomPatients(ward, wardDays, 60, 1), queries)
}

func TestATestThatCannotBeWorkedOutIsRefused(t *testing.T) {
	const sql = "SELECT COUNT(*) FROM (SELECT SUM(amount / total) s FROM (SELECT *, SUM(1.0 / amount) OVER (PARTITION BY patient_id) total FROM drugs) d GROUP BY patient_id) t WHERE s > 5"
	if _, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho); !strings.Contains(fmt.Sprint(err), "ROUND its parts") {
		t.Errorf("got %v", err)
	}
	if _, err := Prepare(must(Parse(strings.Replace(sql, "/ total", "/ ROUND(total, 4)", 1))), ward, wardDays, hugeRho); err != nil {
		t.Errorf("once it is rounded, got %v", err)
	}
}

func TestAKeyThatLostDigitsIsNotTestedAfterGroupBy(t *testing.T) {
	t.Parallel()
	const patients = " FROM (SELECT MIN(LN(LEAST(amount, 3))) x FROM drugs GROUP BY patient_id) t "
	const groups = "(SELECT x, COUNT(*) n" + patients + "GROUP BY x)"
	refused := []string{
		"SELECT x, COUNT(*)" + patients + "GROUP BY x HAVING x < 0.693147181",
		"SELECT FLOOR(1e9 * x), COUNT(*)" + patients + "GROUP BY x",
		"SELECT SUM(n) FILTER (WHERE x < 0.693147181) FROM " + groups + " u",
		"SELECT SUM(n) FROM (SELECT 2 * x y, n FROM " + groups + " u UNION ALL SELECT 1, COUNT(*) FROM labs) v WHERE y < 1.386294362",
	}
	sound := []string{
		"SELECT x, COUNT(*)" + patients + "WHERE x < 0.693147181 GROUP BY x HAVING COUNT(*) > 1 ORDER BY x",
		"SELECT x < 0.693147181, COUNT(*)" + patients + "GROUP BY 1",
		"SELECT ROUND(x::numeric, 2), COUNT(*)" + patients + "GROUP BY 1 HAVING ROUND(x::numeric, 2) > 0.5",
		"SELECT x, a.n, b.n FROM " + groups + " a JOIN " + groups + " b USING (x)",
		"SELECT ROUND((SUM(x * n) / SUM(n))::numeric, 3) FROM " + groups + " u",
	}
	queries := slices.Concat(refused, sound)
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 200, 1), queries) {
		if (refusal != nil) != (i < len(refused)) || refusal != nil && !strings.Contains(refusal.Message, "as a key") {
			t.Errorf("%s: got %v", queries[i], refusal)
		}
	}
	for _, sql := range refused {
		wantMendedIn060(t, sql)
	}
}

func TestAFunctionOf100000ValuesCanBeTested(t *testing.T) {
	t.Parallel()
	const sql = "SELECT COUNT(*) FROM (SELECT 1 FROM labs WHERE test = 'T0001' AND value > 0 GROUP BY patient_id HAVING AVG(LN(value)) >= 2) t"
	if _, err := Prepare(must(Parse(sql)), synth.WholeHealthSchema(), threeYearsFromJanuary, privacy.Ask{Rho: "0.001"}); err != nil {
		t.Error(err)
	}
}
