package ingest

import (
	"fmt"
	"testing"
)

func TestMidnightsOfAnotherZoneStopTheLoadUntilItIsNamed(t *testing.T) {
	s := testSchema(t, "")
	s.Day.Zone = "UTC"
	for zone, written := range map[string]string{"Europe/Berlin": "01T23:00:00Z", "Asia/Kolkata": "01T18:30:00Z", "Asia/Tokyo": "01 10:00:00-05"} {
		path := write(t, "id,date\n"+repeated("%d,2026-12-"+written))
		for _, given := range []Midnight{"", MidnightIsDate, "Europe/Athens"} {
			_, _, err := readDays(s, path, Options{Days: december, Midnight: given})
			expectError(t, err, "midnight in another zone")
		}
		expectTwin(t, s, path, Options{Midnight: Midnight(zone)}, "id,date\n"+repeated("%d,2026-12-02"))
		expectTwin(t, s, path, Options{Midnight: MidnightIsInstant}, "id,date\n"+repeated("%d,2026-12-01"))
	}
	s.Day.Zone = "Europe/Berlin"
	expectTwin(t, s, write(t, "id,date\n"+repeated("%d,2026-12-01T23:00:00Z")), Options{}, "id,date\n"+repeated("%d,2026-12-02"))
}

func TestAClosingTimeAtMidnightUTCIsARealTime(t *testing.T) {
	s := testSchema(t, "columns: {stay: {type: integer, min: 0, max: 9, days_between: [date, left]}}")
	times, dates := "id,date,left\n", "id,date,left\n"
	for hour := 14; hour <= 24; hour++ {
		times += repeated(fmt.Sprintf("%d%%d,2026-12-0%dT%02d:00:00Z,2026-12-0%[2]dT%02[3]d:00:00Z", hour, 4+hour/24, hour%24))
		dates += repeated(fmt.Sprint(hour, "%d,2026-12-04,2026-12-04"))
	}
	expectTwin(t, s, write(t, times), Options{}, dates)
}

func TestAnAfternoonsAppointmentsAreRealTimes(t *testing.T) {
	for _, minutes := range []int{60, 30, 15} {
		times, dates := "id,date\n", "id,date\n"
		for patient := range 240 {
			slot := patient * minutes % 180
			times += fmt.Sprintf("%d,2026-12-04T%d:%02d:00-05:00\n", patient, 13+slot/60, slot%60)
			dates += fmt.Sprintf("%d,2026-12-04\n", patient)
		}
		expectTwin(t, testSchema(t, ""), write(t, times), Options{}, dates)
	}
}

// British Columbia has stayed at UTC-7 since 2026, which older machines' rules don't know.
func TestZoneRulesComeFromTheProgram(t *testing.T) {
	s := testSchema(t, "")
	s.Day.Zone = "America/Vancouver"
	expectTwin(t, s, write(t, "id,date\n1,2026-12-02T07:05:00Z\n"), Options{}, "id,date\n1,2026-12-02\n")
}

func TestAPlaceholderDateIsNoAgeWhateverTheBounds(t *testing.T) {
	const age = "columns: {age: {type: integer, min: 0, max: 300, nullable: true, years_between: [born, date]%s}}"
	unknown := "id,date,born\n" + repeated("%d,2026-12-01,")
	for _, born := range []string{"1900-01-01", "1899-12-30", "1900", "1753-01-01", "1900-01-01T00:00:00Z"} {
		s, path := testSchema(t, fmt.Sprintf(age, "")), write(t, "id,date,born\n"+repeated("%d,2026-12-01,"+born))
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, "a code for no value")
		expectTwin(t, s, path, Options{AllowBadValues: true}, unknown)
		expectTwin(t, testSchema(t, fmt.Sprintf(age, ", missing: [1900-01-01, 1899-12-30, 1753-01-01]")), path, Options{}, unknown)
	}
}
