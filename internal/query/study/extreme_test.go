package study_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

// An analyst's view decides what the other patients add, and so the scaling of later passes. The smallest models with the
// longest numbers have the largest weights, which must stay within their 64 bits.
func TestNoEarlierPassMakesAFitPassItsBound(t *testing.T) {
	t.Parallel()
	const steps, patients = 2047, 50
	random := rand.New(rand.NewPCG(3, 3))
	for trial := range 240 {
		nearly := func(value int64) []int64 {
			return append(slices.Repeat([]int64{value}, patients-1), max(0, value-random.Int64N(2)))
		}
		number := func(name string) studytest.Column {
			return studytest.Number(name, 0, steps, nearly([]int64{0, steps / 2, steps, steps}[random.IntN(4)])).As("covariates")
		}
		columns := []studytest.Column{studytest.Test("outcome", nearly(random.Int64N(2))).As("outcome"), number("first")}
		columns = append(columns, [][]studytest.Column{nil, {number("second")}, {studytest.Test("test", nearly(1)).As("covariates")}}[trial%3]...)
		call := studytest.Call{Name: []string{"logistic_regression", "poisson_regression", "linear_regression"}[random.IntN(3)], Columns: columns}
		if call.Name == "linear_regression" {
			columns[0] = number("outcome").As("outcome")
		}
		times, isWild := math.Pow(10, 7*random.Float64()), random.IntN(4) == 0
		call.RunOn(math.Pow(10, 12*random.Float64()-6), random, func(pass study.Pass, row study.Row) []float64 {
			for try := range 12 {
				patient := hostileRow(columns, random)
				for i := 1; i < len(columns) && try%2 == 0; i++ { // only a patient like the others has any weight
					patient[i].Values = []int64{max(0, columns[i].Values[0]-random.Int64N(3))}
				}
				var squares float64
				for _, x := range studytest.Vector(pass, row, patient) {
					squares += x * x
				}
				if length := math.Sqrt(squares) / pass.Bound; length > 1+1e-6 { // its floats cancel
					t.Fatalf("trial %d: a vector of %s is %v of the bound", trial, call.Name, length)
				}
			}
			vector := studytest.Vector(pass, row, columns)
			for i := range vector {
				if vector[i] *= times; isWild {
					vector[i] *= 3 * random.NormFloat64()
				}
			}
			return vector
		})
	}
}

// Each size of residual is in one band of the closing pass, also at the bands' edges.
func TestNoOutcomeIsInTwoBandsOfSquares(t *testing.T) {
	t.Parallel()
	const most = 512
	random, seen := rand.New(rand.NewPCG(3, 4)), map[int]bool{}
	for _, name := range []string{"poisson_regression", "linear_regression"} {
		call, number := studytest.Call{Name: name, Columns: columns(studytest.Number("outcome", 0, most, make([]int64, 50)).As("outcome"))}, 0
		call.Run(1, random, func(pass study.Pass, row study.Row) {
			if number++; number != len(call.Method().Passes())-1 {
				return
			}
			for outcome := range int64(most + 1) {
				vector := studytest.Vector(pass, row, columns(studytest.Number("outcome", 0, most, []int64{outcome})))
				bands, squares := slices.Concat(vector[:1], vector[len(vector)-5:]), 0.0
				for _, x := range vector {
					squares += x * x
				}
				seen[slices.Index(bands, slices.Max(bands))] = true
				if slices.Sort(bands); bands[0] != 0 || bands[len(bands)-2] != 0 || math.Sqrt(squares) > pass.Bound {
					t.Fatalf("%s: an outcome of %d has the bands %v, and %v of the bound", name, outcome, bands, math.Sqrt(squares)/pass.Bound)
				}
			}
		})
	}
	if len(seen) != 6 {
		t.Errorf("only the bands %v were tried", seen)
	}
}
