package schema

import "testing"

func TestAYearHoldsExactlyDaysPerYear(t *testing.T) {
	for daysPerYear := 1; daysPerYear <= YearDays; daysPerYear++ {
		unit := Unit{Column: "id", RowsPerDay: 1, DaysPerYear: daysPerYear, Burst: DefaultBurst(daysPerYear)}
		if err := unit.validate(); err != nil {
			t.Fatal(err)
		}
		if got := unit.MostDays(YearDays); got != daysPerYear {
			t.Errorf("%+v: a year holds %d days", unit, got)
		}
		if got := unit.MostDays(unit.Burst); got != unit.Burst {
			t.Errorf("%+v: only %d days in a row are kept", unit, got)
		}
	}
}

func TestWithoutALimitEveryDayIsKept(t *testing.T) {
	for _, unit := range []Unit{{}, {DaysPerYear: YearDays, Burst: DefaultBurst(YearDays)}} {
		if got := unit.MostDays(1100); got != 1100 {
			t.Errorf("%+v: %d of 1100 days are kept", unit, got)
		}
	}
}
