package query

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"ration/internal/testing/clinic"
)

func TestSmallWeightsKeepTheirDigits(t *testing.T) {
	data := clinicData(8, 20)
	const weight = "CASE WHEN stay < 3 THEN 0.21 / 74123457 WHEN stay < 7 THEN 0.66 / 201567891 ELSE 0.13 / 56910111 END"
	for _, aggregate := range []string{"SUM", "AVG", "STDDEV"} {
		for _, value := range []string{weight, "LN(stay + 2.0) / 1e9", "EXP(-15.0 - stay)"} {
			got := data.exactly(t, fmt.Sprintf("SELECT %s(%s) FROM visits", aggregate, value)).Rows[0][0].(float64)
			want := data.exactly(t, fmt.Sprintf("SELECT %s(1e8 * (%s)) FROM visits", aggregate, value)).Rows[0][0].(float64) / 1e8
			if math.Abs(got-want) > 1e-7*want {
				t.Errorf("%s(%s) is %v, want %v", aggregate, value, got, want)
			}
		}
	}
	const tiny = "SELECT SUM(LN(stay + 2.0) / 1e14) FROM visits"
	if _, err := prepare(tiny, clinic.Visits, clinic.Days, hugeRho); err == nil || !strings.Contains(err.Error(), "too many digits") {
		t.Errorf("values that no unit holds: got %v", err)
	}
	for _, sql := range []string{tiny, "SELECT SUM(" + weight + ") FROM visits"} {
		if scale := planOfSampler(1, sql).result.Aggregates[0].Scale; scale != maxScale {
			t.Errorf("%s: sampler 1 has the scale %d", sql, scale)
		}
	}
}
