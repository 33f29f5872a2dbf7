package schema

import (
	"strings"
	"testing"

	"ration/internal/day"
)

func TestPatientShareIsInHundredthsAndOnlyRises(t *testing.T) {
	with := func(share string) (*Dataset, error) {
		return parseHealth(codes, "burst: 14", "burst: 14, patient_share: "+share)
	}
	for _, bad := range []string{"1.01", "-0.1", "0.125", "half", "50%"} {
		if _, err := with(bad); err == nil || !strings.Contains(err.Error(), "in hundredths") {
			t.Errorf("a share of %s: %v", bad, err)
		}
	}
	if _, err := parseHealth(codes, "days_per_year: 100, burst: 14", "protect: day, patient_share: 0.5"); err == nil {
		t.Error("a cap for one patient-day took a share")
	}
	without := mustParseHealth(t, codes)
	file, err := with("0.29")
	if err != nil {
		t.Fatal(err)
	}
	raised, err := without.Updated(file)
	if err != nil || raised.Unit.SharePercent() != 29 || raised.Tables[1].Unit.SharePercent() != 29 || without.Tables[1].Unit.PatientShare != 0 {
		t.Fatalf("raising the share gave %+v, %v", raised, err)
	}
	if _, err := raised.Updated(without); err == nil || !strings.Contains(err.Error(), "not lowered") {
		t.Errorf("lowering the share: %v", err)
	}
}

func TestWideDaysHoldEveryWindowThatHasADayRead(t *testing.T) {
	read := day.Range{First: day.Date(2025, 1, 1), Last: day.Date(2025, 3, 1)}
	for readsSpans, want := range map[bool]string{false: "2024-01-03 to 2026-02-28", true: "2024-01-03 to 2026-12-30"} {
		if got := WideDays(read, readsSpans).String(); got != want {
			t.Errorf("with spans %v, the days are %s", readsSpans, got)
		}
	}
}

func TestAShareRaisesOnlyTheExposureOfPatientsWithFewDays(t *testing.T) {
	unit := Unit{DaysPerYear: 104, PatientShare: 0.5}
	for _, c := range []struct{ days, years, want int }{{1, 1, 53}, {104, 1, 104}, {2, 2, 105}, {312, 3, 312}} {
		if got := unit.Exposure(c.days, c.years); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
