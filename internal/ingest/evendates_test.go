package ingest

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/day"
)

// numberedDates returns a file with so many rows on each of some days of December.
func numberedDates(rows int, spell func(number int) string, days ...int) string {
	var file strings.Builder
	file.WriteString("id,date\n")
	for _, of := range days {
		for patient := range rows {
			fmt.Fprintf(&file, "%d,%s\n", patient+1, spell(20261200+of))
		}
	}
	return file.String()
}

func inDecember(first, last int) Options {
	return Options{Days: day.Range{First: day.Date(2026, 12, first), Last: day.Date(2026, 12, last)}}
}

func TestCSVWhoseDatesWereFloatsOf32BitsStopsTheLoad(t *testing.T) {
	s := testSchema(t, "")
	for _, format := range []string{"%.1f", "%.0f"} {
		rounded := func(number int) string { return fmt.Sprintf(format, float32(number)) }
		exact := func(number int) string { return fmt.Sprintf(format, float64(number)) }
		for _, try := range []struct{ rows, first, last int }{{1, 2, 22}, {5, 2, 8}, {5, 7, 14}, {5, 3, 3}, {5, 5, 5}} {
			var days []int
			for of := try.first; of <= try.last; of++ {
				days = append(days, of)
			}
			options := inDecember(try.first, try.last)
			_, _, err := readDays(s, write(t, numberedDates(try.rows, rounded, days...)), options)
			expectError(t, err, "32-bit float")
			if _, _, err := readDays(s, write(t, numberedDates(try.rows, exact, days...)), options); err != nil {
				t.Errorf("%+v: %v", try, err)
			}
		}
	}
}

func TestSoundFilesOfEvenDaysLoad(t *testing.T) {
	s, plain := testSchema(t, ""), func(number int) string { return fmt.Sprintf("%d.0", number) }
	born := testSchema(t, "columns: {born: {type: date, min: 1920-01-01, max: 2026-12-31}}")
	masked, rounded := "id,date,born\n", "id,date,born\n"
	for n := range 60 {
		masked += fmt.Sprintf("%d,2026-12-01,%d\n", n+1, 19400116+10000*n+100*(n%12))
		rounded += fmt.Sprintf("%d,2026-12-01,%.0f\n", n+1, float32(19400102+10000*n+n%25))
	}
	_, _, err := readDays(born, write(t, rounded), Options{Days: december})
	expectError(t, err, "32-bit float")
	if _, _, err := readDays(born, write(t, masked), Options{Days: december}); err != nil {
		t.Errorf("birthdays on the 16th: %v", err)
	}
	parts := writeFolder(t, map[string]string{"3.csv": numberedDates(30, plain, 3), "4.csv": numberedDates(30, plain, 4)})
	for name, try := range map[string]struct {
		path    string
		options Options
	}{
		"Monday, Wednesday and Friday": {write(t, numberedDates(30, plain, 14, 16, 18)), inDecember(14, 20)},
		"a few rows":                   {write(t, numberedDates(1, plain, 2, 4, 6, 8)), inDecember(2, 8)},
		"a closed Sunday":              {write(t, numberedDates(30, plain, 12)), inDecember(12, 13)},
		"a file for each day":          {parts, inDecember(3, 3)},
	} {
		if _, _, err := readDays(s, try.path, try.options); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDueDatesOnAlternateDaysLoad(t *testing.T) {
	s := testSchema(t, "columns: {due: {type: date, min: 2026-01-01, max: 2026-12-31}}")
	for _, doses := range []int{4, 5, 12} {
		sound, rounded := "id,date,due\n", "id,date,due\n"
		for n := range 120 {
			sound += fmt.Sprintf("%d,20261202,%d\n", n+1, 20261204+2*(n%doses))
			rounded += fmt.Sprintf("%d,20261202,%.0f\n", n+1, float32(20261204+n%(2*doses)))
		}
		if _, _, err := readDays(s, write(t, sound), inDecember(2, 2)); err != nil {
			t.Errorf("%d doses: %v", doses, err)
		}
		_, _, err := readDays(s, write(t, rounded), inDecember(2, 2))
		expectError(t, err, "32-bit float")
	}
}

func TestKnownAFewDatesThatWereFloatsOf32BitsLoadADayOff(t *testing.T) {
	rounded := func(number int) string { return fmt.Sprintf("%.0f", float32(number)) }
	if _, _, err := readDays(testSchema(t, ""), write(t, numberedDates(30, rounded, 14, 15, 18)), inDecember(14, 20)); err != nil {
		t.Fatal("the bug has gone, so take it out of the README's known issues: ", err)
	}
	t.Skip("KNOWN BUG: the rows of 20261215 load on", rounded(20261215))
}
