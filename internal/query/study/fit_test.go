package study_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

func TestAHighCostLeavesAFitNearWhatItIsWithNoNoise(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	c := studytest.NewCohort(2000, random)
	covariates := []studytest.Column{c.Arm.As("covariates"), c.Covariates[0].As("covariates"), c.Covariates[5].As("covariates")}
	for name, columns := range map[string][]studytest.Column{
		"logistic_regression": {c.Event.As("outcome")},
		"poisson_regression":  {c.Event.As("outcome"), c.Time.As("time")},
		"linear_regression":   {c.Pressure.As("outcome")},
	} {
		call := studytest.Call{Name: name, Columns: append(columns, covariates...)}
		want := call.Run(math.Inf(1), random, nil).At(1, "coefficient")
		for rho := 100.0; rho < 1e9; rho *= 2 {
			got, width := call.Run(rho, random, nil).At(1, "coefficient"), want.High-want.Low
			if wider := (got.High - got.Low) / width; !(0.97 < wider && wider < 1.05 && math.Abs(got.Value.Float()-want.Value.Float()) < 0.15*width) {
				t.Errorf("%s at a rho of %g gives %.3f to %.3f, and with no noise %.3f to %.3f", name, rho, got.Low, got.High, want.Low, want.High)
			}
		}
	}
}

func TestTheIntervalOfARareCovariateIsAsWideAsItsError(t *testing.T) {
	t.Parallel()
	const cohorts, rare = 120, 2
	for _, name := range []string{"logistic_regression", "poisson_regression"} {
		random := rand.New(rand.NewPCG(3, 4))
		fit := func(patients int, rho float64) study.Cell {
			c := studytest.NewCohort(patients, random)
			columns := []studytest.Column{c.Covariates[0].As("covariates"), c.Covariates[39].As("covariates"), c.Arm.As("outcome")}
			if name == "poisson_regression" {
				columns = append(columns[:2], c.Event.As("outcome"), c.Time.As("time"))
			}
			return studytest.Call{Name: name, Columns: columns}.Run(rho, random, nil).At(rare, "coefficient")
		}
		truth, squares := fit(300_000, math.Inf(1)).Value.Float(), 0.0
		for range cohorts {
			got := fit(10_000, 1)
			squares += math.Pow((got.Value.Float()-truth)/(got.High-got.Low)*2*study.Deviations, 2)
		}
		if spread := math.Sqrt(squares / cohorts); spread < 0.8 || spread > 1.15 {
			t.Errorf("%s: the errors are %.2f times what the intervals say", name, spread)
		}
	}
}
