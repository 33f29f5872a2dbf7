package query

import (
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/privacy"
)

func TestAnAnswerStatesTheYearlyLimitOfEachTableThatItReads(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT COUNT(*) FROM labs":   true,
		"SELECT COUNT(*) FROM visits": false,
		"SELECT COUNT(DISTINCT patient_id) FROM visits WHERE patient_id IN (SELECT patient_id FROM labs)": true,
	} {
		plan := must(Prepare(must(Parse(sql)), synth.HealthSchema(), threeYears, privacy.Ask{Rho: "0.001"}))
		if text := plan.result.UnitText; strings.HasSuffix(text, ". Of labs, at most 500 in any 365 days") != want {
			t.Errorf("%s has the unit %q", sql, text)
		}
	}
}
