package answer_test

import (
	"math"
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func TestPercentilesOfAWideColumnAreCloseAndHonest(t *testing.T) {
	const trials, sql = 1000, "SELECT MEDIAN(cost), PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY cost) FROM visits"
	data := querytest.Random(10, 200)
	var costs []float64
	cost := clinic.Visits.Index("cost")
	for _, rows := range data.Rows {
		for _, code := range rows.Codes[cost] {
			if code != clinic.Visits.Columns[cost].Null() {
				costs = append(costs, float64(code)/100)
			}
		}
	}
	slices.Sort(costs)
	median := (costs[(len(costs)-1)/2] + costs[len(costs)/2]) / 2
	want := []float64{median, costs[int(math.Ceil(0.95*float64(len(costs))))-1]}
	// Under epsilon the 95th percentile errs by 3.0% ± 0.1% over these trials.
	for ask, relativeError := range map[privacy.Ask]float64{querytest.HugeRho: 0.004, {Rho: "0.1"}: 0.03, {Epsilon: "1"}: 0.04, {Rho: "1.1e-4"}: math.Inf(1)} {
		plan := data.Plan(t, sql, ask)
		exact := data.Scan(plan)
		var covered, errors [2]float64
		for trial := range trials {
			got := clinic.DecodeAnswer(plan.Release(exact, clinic.SeedOf(trial), nil))
			for c := range want {
				if clinic.Covers(got.Intervals[0][c], want[c]) {
					covered[c] += 1.0 / trials
				}
				value, _ := got.Rows[0][c].(float64)
				errors[c] += math.Abs(value/want[c]-1) / trials
			}
		}
		if min(covered[0], covered[1]) < 0.95-tolerance(0.95, trials) || max(errors[0], errors[1]) > relativeError {
			t.Errorf("%+v: covered %.3f of the time, with mean relative errors of %.4f", ask, covered, errors)
		}
	}
}
