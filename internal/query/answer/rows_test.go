package answer_test

import (
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func TestHavingAndOrderSeeTheReleasedValues(t *testing.T) {
	data := querytest.Random(11, 2)
	plan := data.Plan(t, "SELECT age, stay, COUNT(*) AS n FROM visits GROUP BY 1, 2 HAVING COUNT(*) > 100 ORDER BY n DESC LIMIT 40", privacy.Ask{Rho: "0.0001"})
	var counts []float64
	for _, row := range clinic.DecodeAnswer(plan.Release(data.Scan(plan), privacy.NewSeed(), nil)).Rows {
		counts = append(counts, -row[2].(float64))
	}
	// No true count comes near 100, and noise lifts a third of the 1,456 above it.
	if len(counts) != 40 || !slices.IsSorted(counts) || counts[39] >= -100 {
		t.Errorf("got counts %v", counts)
	}
}

func TestOverwhelmingNoiseGivesSaneValues(t *testing.T) {
	const sql = `SELECT AVG(cost), VARIANCE(cost), STDDEV(age), MEDIAN(cost), SUM(cost) / COUNT(*), SQRT(COUNT(*)), 1 / (COUNT(*) - COUNT(*))
		FROM visits WHERE age > 200 OR stay > 0 GROUP BY diagnosis`
	data := querytest.Random(12, 1)
	for _, ask := range []privacy.Ask{{Rho: "0.1"}, {Epsilon: "0.5"}, {Rho: "5"}} {
		plan := data.Plan(t, sql, ask)
		exact := data.Scan(plan)
		for range 100 {
			for _, row := range clinic.DecodeAnswer(plan.Release(exact, privacy.NewSeed(), nil)).Rows {
				for c, most := range []float64{50000, 50000 * 50000 / 2, 110, 50000} {
					if value, ok := row[c].(float64); ok && (value < 0 || value > most) || row[6] != nil {
						t.Fatalf("%+v: got %v", ask, row)
					}
				}
			}
		}
	}
}
