package expr

import (
	"testing"
	"time"

	"ration/internal/day"
)

func TestWeeks(t *testing.T) {
	field := func(name string, d day.Day) int { return int(fields[name].apply(Whole(int64(d)), Null).Int()) }
	// A CDC year starts on the Sunday of the first week with four days in January.
	epiYear, epiWeek := 1959, 0
	for d := day.Date(1959, time.January, 4); d < day.Date(2060, time.January, 1); d++ {
		if d.Time().Weekday() == time.Sunday {
			if epiWeek++; (d+6).Time().Year() > epiYear && (d+6).Time().YearDay() >= 4 {
				epiYear, epiWeek = epiYear+1, 1
			}
		}
		isoYear, isoWeek := d.Time().ISOWeek()
		got := [...]int{field("epiyear", d), field("epiweek", d), field("isoyear", d), field("week", d), field("dow", d)}
		if want := [...]int{epiYear, epiWeek, isoYear, isoWeek, int(d.Time().Weekday())}; got != want {
			t.Fatalf("%v: got %v, want %v", d, got, want)
		}
	}
}
