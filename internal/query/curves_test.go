//go:build unix

package query

import (
	"fmt"
	"testing"
)

func TestCurvesAndRatiosFromNoisyTotalsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	const steps = wardCohort + `, t AS (SELECT treated, LEAST(days, 59) / 20 AS step, COUNT(*) AS n, COUNT(*) FILTER (WHERE high) AS d FROM c WHERE days >= 0 GROUP BY 1, 2) `
	const atRisk = `, r AS (SELECT *, (SELECT SUM(n) FROM t later WHERE later.treated = t.treated AND later.step >= t.step) AS at_risk FROM t) `
	queries := []string{
		steps + atRisk + "SELECT treated, step, at_risk FROM r",
		steps + atRisk + "SELECT treated, step, (SELECT EXP(SUM(LN(1 - e.d::float / e.at_risk))) FROM r e WHERE e.treated = r.treated AND e.step <= r.step) FROM r",
		steps + ", r AS (SELECT *, SUM(n) OVER (PARTITION BY treated ORDER BY step DESC) AS at_risk FROM t) " +
			"SELECT treated, step, EXP(SUM(LN(1 - d::float / at_risk)) OVER (PARTITION BY treated ORDER BY step)) FROM r",
		steps + "SELECT a.treated, a.step, SUM(b.n) FROM t a JOIN t b ON b.treated = a.treated AND b.step >= a.step GROUP BY 1, 2",
		steps + "SELECT SUM(a.d::float * (b.n - b.d) / (a.n + b.n)) / SUM(b.d::float * (a.n - a.d) / (a.n + b.n)) FROM t a JOIN t b USING (step) WHERE a.treated AND NOT b.treated",
		steps + "SELECT day, (SELECT SUM(d) FROM t WHERE 20 * step < day) AS events FROM generate_series(20, 60, 20) g(day)",
	}
	for _, total := range []string{"COUNT(b.d)", "MAX(b.n - a.d)", "COALESCE(AVG(b.d) FILTER (WHERE b.treated), -1)"} {
		for _, test := range []string{"b.step > a.step", "b.n > a.n AND b.step > 0", "a.treated OR b.step = a.step + 7"} {
			subquery := fmt.Sprintf("(SELECT %s AS x FROM t b WHERE %s)", total, test)
			queries = append(queries, steps+"SELECT treated, step, "+subquery+" FROM t a", steps+"SELECT treated, step FROM t a WHERE "+subquery+" > 1",
				steps+"SELECT treated, step, x FROM t a, LATERAL "+subquery+" s WHERE x > step")
		}
	}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 600, 1), queries) {
		if refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i][len(steps):])
		}
	}
}
