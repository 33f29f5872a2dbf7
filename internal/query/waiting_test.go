package query

import (
	"testing"

	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestAWaitingJobGetsARightSamplerOrNone(t *testing.T) {
	const top = "COUNT(*) FROM visits GROUP BY age ORDER BY 1 DESC LIMIT 5"
	for _, c := range []struct {
		tail         string
		ask          privacy.Ask
		priced, want uint32
	}{
		{"COUNT(*) FROM visits", hugeRho, 1, 1},
		{"COUNT(*) FROM visits GROUP BY date_trunc('week', visit_date)", hugeRho, 2, 2},
		{"COUNT(*) FROM visits GROUP BY date_trunc('month', visit_date + stay)", hugeRho, 2, Sampler},
		{top, hugeRho, 1, Sampler},
		{top, hugeRho, 2, Sampler},
		{top, privacy.Ask{Error: "10"}, 2, 0},
		{"COUNT(*) FROM visits WHERE age * 0.33333333333333333333 < 1", hugeRho, 1, 0},
		{"SUM(CASE WHEN readmitted THEN cost ELSE 500 END) FROM visits WHERE NOT readmitted", hugeRho, 1, 0},
	} {
		plan := planOfSampler(c.priced, "SELECT "+c.tail)
		got, _, err := ReplanWaiting(must(Parse("SELECT "+c.tail)), schema.Of(clinic.Visits), c.ask, Charge{Sampler: c.priced, Days: plan.Days, Noises: plan.Noises})
		if got != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("%v: got sampler %d, %v", c, got, err)
		}
	}
}
