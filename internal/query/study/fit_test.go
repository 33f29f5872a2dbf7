package study_test

import (
	"math"
	"math/rand/v2"
	"testing"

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
