package answer

import (
	"math"
	"testing"

	"ration/internal/query/expr"
	"ration/internal/query/study"
)

func TestAStatisticsEndsAreRoundedOutwards(t *testing.T) {
	s := &Study{Heading: Heading{Rules: &expr.Rules{Sampler: expr.NewestSampler}}}
	for _, x := range []float64{0, 1e-25, 0.1, 1234567.4, 1234567.6, 9999999.6, -1234567.4, -1000000.04} {
		ends := s.endsOf(study.Cell{Low: x, High: x})
		if low, high := ends.Low.Float(), ends.High.Float(); low > x || high < x || high-low > 3e-6*math.Abs(x)+3e-20 {
			t.Errorf("%v is from %v to %v", x, low, high)
		}
	}
}
