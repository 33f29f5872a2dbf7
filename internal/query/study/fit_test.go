package study_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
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
	const cohorts, rare = 240, 2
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
		truth, squares, closed := fit(300_000, math.Inf(1)).Value.Float(), 0.0, 0
		for range cohorts {
			if got := fit(10_000, 1); got.High-got.Low < math.Inf(1) {
				squares += math.Pow((got.Value.Float()-truth)/(got.High-got.Low)*2*study.Deviations, 2)
				closed++
			}
		}
		if spread := math.Sqrt(squares / float64(closed)); !(0.8 <= spread && spread <= 1.15) || closed < cohorts*19/20 {
			t.Errorf("%s: the errors are %.2f times what the intervals say, and %d have both ends", name, spread, closed)
		}
	}
}

func TestANumberThatFillsLittleOfItsRangeIsFittedOrUnknown(t *testing.T) {
	t.Parallel()
	const patients, cohorts, onOdds = 20_000, 18, 0.004
	random := rand.New(rand.NewPCG(5, 4))
	for _, c := range []struct {
		low, high  int64
		rho        float64
		leastKnown int
	}{{0, 50_000, 0.05, cohorts * 2 / 3}, {0, 50_000, 0.5, cohorts}, {0, 50_000, 1e6, cohorts}, {0, 300_000, 1e6, 0}, {-50_000, 50_000, 0.05, 0}, {-1e6, 2e6, 1e6, 0}} {
		held, known := map[string]int{}, 0
		for range cohorts {
			// Cost confounds the drug, which does nothing.
			cost, drug, event := studytest.Number("cost", c.low, c.high, nil), studytest.Test("drug", nil), studytest.Test("event", nil)
			for range patients {
				x := math.Round(33 * math.Exp(0.9*random.NormFloat64()))
				draw := func(logOdds float64) int64 { return int64(random.Float64() + 1/(1+math.Exp(-logOdds))) }
				cost.Values, drug.Values, event.Values = append(cost.Values, int64(x)), append(drug.Values, draw(x/50-1)), append(event.Values, draw(onOdds*x-1))
			}
			model := studytest.Call{Name: "logistic_regression", Columns: []studytest.Column{event.As("outcome"), cost.As("covariates"), drug.As("covariates")}}.Run(c.rho, random, nil)
			time := studytest.Number("days", 0, 1, slices.Repeat([]int64{1}, patients))
			effect := studytest.Call{Name: "adjusted_effect", Columns: []studytest.Column{drug.As("treatment"), time.As("time"), event.As("event"), cost.As("covariates")}}.Run(c.rho, random, nil)
			for name, got := range map[string]struct {
				study.Cell
				truth float64
			}{"cost": {model.At(1, "coefficient"), onOdds}, "drug": {model.At(2, "coefficient"), 0}, "effect": {effect.At(0, "rate_ratio"), 1}} {
				if held[name] += 0; got.Low <= got.truth && got.truth <= got.High {
					held[name]++
				}
			}
			if !model.At(1, "coefficient").Value.IsNull() {
				known++
			} else if !strings.Contains(strings.Join(model.Notes, ""), "Bound cost") {
				t.Errorf("the notes are %q", model.Notes)
			}
		}
		if slices.Min(slices.Collect(maps.Values(held))) < cohorts*5/6 || known < c.leastKnown {
			t.Errorf("%+v: of %d, %v held, and %d had a coefficient", c, cohorts, held, known)
		}
	}
}

func TestACovariateThatDecidesTheOutcomeHasAnOpenInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 4))
	c := studytest.NewCohort(20_000, random)
	for _, with := range []int64{0, 1} {
		outcome, decisive := studytest.Test("outcome", slices.Clone(c.Arm.Values)), c.Covariates[15]
		for p, has := range decisive.Values {
			outcome.Values[p] += has * (with - outcome.Values[p])
		}
		for _, rho := range []float64{0.05, 0.5, 50, math.Inf(1)} {
			result := studytest.Call{Name: "logistic_regression", Columns: []studytest.Column{outcome.As("outcome"), decisive.As("covariates"), c.Covariates[0].As("covariates")}}.Run(rho, random, nil)
			got, age := result.At(1, "coefficient"), result.At(2, "coefficient")
			if far := []float64{-got.Low, got.High}[with]; far < 15 || age.High-age.Low > 0.01 || result.Notes == nil {
				t.Errorf("at a rho of %v it is %v to %v, age %v to %v, with the notes %q", rho, got.Low, got.High, age.Low, age.High, result.Notes)
			}
		}
	}
}
