package audit

import (
	"math"
	"strings"
	"testing"

	"ration/internal/privacy"
)

func TestAFullBlockIsReportedAtItsCap(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.answer("all", weekOn(0), privacy.Ask{Rho: "1.354061173917"})
	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers})
	untouched, full := report.Blocks[0], report.Blocks[-loaded.First]
	if untouched.Epsilon != 0 || full.Epsilon > 10 || full.Epsilon < 9.999999 || full.Delta != 1e-7 || !strings.Contains(report.Unit, "patient_id") {
		t.Errorf("got %+v and %+v, of %s", untouched, full, report.Unit)
	}
	// Seven days have 49 times the divergence of one.
	if week, want := report.Patients[1], 10+48*b.limit.Order*1.354061173917; math.Abs(week.Epsilon-want) > 1e-6 || week.EpsilonAtCap != week.Epsilon {
		t.Errorf("got %+v, want %v", week, want)
	}
}
