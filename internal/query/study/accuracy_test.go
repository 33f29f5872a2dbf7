package study_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

func TestAQuoteForetellsTheWidthOfAnInterval(t *testing.T) {
	t.Parallel()
	const patients = 20_000
	random := rand.New(rand.NewPCG(4, 1))
	c := studytest.NewCohort(patients, random)
	for p := range patients { // as an Accuracy supposes
		c.Time.Values[p], c.Event.Values[p], c.Death.Values[p] = studytest.Days, int64(random.IntN(10)/9), 0
	}
	calls := c.Calls()
	calls[4].Columns[0] = c.Event.As("outcome")
	// These are a row of each that has the main column, and the size of its group.
	for i, at := range []struct{ row, size int }{{4, patients / 2}, {0, patients / 2}, {12, patients / 2}, {0, patients / 2}, {2, patients}, {1, patients}, {1, patients}} {
		call := calls[i]
		a, passes := call.Method().Accuracy(), call.Method().Passes()
		last, size := passes[len(passes)-1], float64(at.size)
		for _, rho := range []float64{studytest.UsualRho[call.Name] * 4, 100} {
			noise := a.PerPatient * last.Bound / math.Sqrt(2*rho*last.Share) / size
			const runs = 3 // since a width follows from noisy totals too
			foretold, ratio := study.Deviations*math.Hypot(noise, a.Spread/math.Sqrt(size)), 0.0
			for range runs {
				got := call.Run(rho, random, nil).At(at.row, a.Column)
				ratio += (got.High - got.Low) / 2 / foretold / runs
			}
			if !(0.85 < ratio && ratio < 1.15) {
				t.Errorf("%s at a rho of %v: the interval is %.2f times as wide as foretold", call.Name, rho, ratio)
			}
		}
	}
}
