package schema

import (
	"encoding/json"
	"strings"
	"testing"

	"ration/internal/day"
)

const rowLimitsHead = "name: labs\ncap: {epsilon: 10, delta: 1.0e-7}\n"

func TestRowLimitsSurviveTheCatalog(t *testing.T) {
	const limits = "rows_per_day: 8, rows_per_year: 100, rows_per_patient: 250, slots_per_day: 12"
	for _, text := range []string{
		"unit: {column: patient, days_per_year: 100, burst: 14, " + limits + "}\nday: {column: seen}",
		"unit: {column: patient, days_per_year: 100, burst: 14}\ntables: {results: {day: {column: seen}, " + limits + "}}",
	} {
		parsed, err := ParseDataset([]byte(rowLimitsHead + text))
		if err != nil {
			t.Fatal(err)
		}
		var stored Dataset
		if encoded, err := json.Marshal(parsed); err != nil || json.Unmarshal(encoded, &stored) != nil || stored.Tables[0].RowLimits != parsed.Tables[0].RowLimits || stored.Tables[0].RowLimits == (RowLimits{}) {
			t.Fatalf("%s was stored as %+v: %v", encoded, stored, err)
		}
		for days, want := range map[day.Day]int{1: 8, 365: 100, 366: 200, 3650: 250} {
			if got := stored.Tables[0].MostRows(day.Range{First: 1, Last: days}); got != want {
				t.Errorf("%d days have room for %d rows, want %d", days, got, want)
			}
		}
		parsed.Tables[0].RowsPerYear++
		if _, err := stored.Updated(parsed); err == nil {
			t.Error("an update changed rows_per_year")
		}
	}
}

func TestRowLimitsThatAreRefused(t *testing.T) {
	for unit, want := range map[string]string{
		"protect: day, rows_per_year: 9":      "give the unit days_per_year",
		"protect: day, rows_per_patient: 9":   "give the unit days_per_year",
		"days_per_year: 24, rows_per_year: 0": "at least 1",
		"days_per_year: 24, slots_per_day: 3": "at least rows_per_day",
	} {
		_, err := ParseDataset([]byte(rowLimitsHead + "day: {column: seen}\nunit: {column: patient, rows_per_day: 4, " + unit + "}"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", unit, err, want)
		}
	}
}
