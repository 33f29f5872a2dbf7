package query

import (
	"testing"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/schema"
)

func TestNoAnswerIsReusedThatMayHaveLostDigitsForWantOfNoise(t *testing.T) {
	const product, ratio, total = "SELECT SUM(a)::numeric * SUM(a) - 1 FROM t", "SELECT 100.0 * SUM(a) / COUNT(*) FROM t", "(SELECT SUM(a)::numeric s FROM t) u"
	for _, c := range []struct {
		limit, sql string
		isMended   bool
	}{
		{"rho: 1000000", product, true},
		{"rho: 1000000", "SELECT COUNT(*) FROM t HAVING SUM(a)::numeric * SUM(a) > 5", true},
		{"rho: 1000000", "SELECT MAX(s * s % 10) FROM " + total, true},
		{"rho: 1000000", "SELECT SUM(a), AVG(a * a) FROM t HAVING COUNT(*) > 5 + 5", false},
		{"rho: 1000000", "SELECT MAX(s) FROM " + total, false},
		{"rho: 1000000", "SELECT SUM(n)::numeric * SUM(n) FROM (SELECT patient_id, MAX(a) n FROM t GROUP BY 1) c", true},
		{"rho: 13", ratio, true},
		{"rho: 12", ratio, false},
		{"rho: 1", "SELECT MAX(s * s % 10) FROM " + total, false},
		{"epsilon: 10, delta: 1.0e-7", ratio, false},
		{"epsilon: 20, delta: 1.0e-7", ratio, true},
	} {
		dataset := must(schema.ParseDataset([]byte("{name: own, cap: {" + c.limit + "}, unit: {column: patient_id, days_per_year: 24}, " +
			"tables: {t: {day: {column: day}, rows_per_day: 1, columns: {a: {type: integer, min: 0, max: 1000}}}}}")))
		ask := privacy.Ask{Rho: "0.01"} // a job that accepts much noise takes an answer with none too
		today := must(Prepare(must(Parse(c.sql)), dataset, year2026, ask))
		older := must(Prepare(must(Parse(c.sql)).Under(expr.Sampler060), dataset, year2026, ask))
		if isFiledApart := today.Fingerprint != older.Fingerprint; isFiledApart != c.isMended || older.IsOutdated() != c.isMended {
			t.Errorf("under %s, whether sampler 5 no longer serves %s is %v", c.limit, c.sql, isFiledApart)
		}
	}
}

func TestTheLeastNoisesLeaveAnInterval(t *testing.T) {
	for _, noise := range leastNoises {
		if new(answer.Aggregate).Margin(noise) == 0 {
			t.Errorf("%+v leaves none", noise)
		}
	}
}
