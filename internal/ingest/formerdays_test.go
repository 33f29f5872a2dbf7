package ingest

import (
	"fmt"
	"testing"

	"ration/internal/schema"
)

func TestOnlyNewZoneRulesGiveALateEveningAFormerDay(t *testing.T) {
	// British Columbia has stayed on summer time since November 2026.
	for zone, want := range map[string]string{"America/Vancouver": "[[{2026-12-01 2026-12-01}]]", "America/Los_Angeles": "[]", "America/Denver": "[]"} {
		s := testSchema(t, smallNumber)
		s.Day.Zone = zone
		options := Options{Days: december, EarlierReadings: []schema.DayReading{{Header: "date", OldZoneRules: true}}}
		days, err := Read(t.Context(), s, testKey, write(t, "id,date,x\n1,2026-12-02T07:30:00Z,5\n2,2026-12-05T17:30:00Z,5\n"), options)
		if err != nil {
			t.Fatal(err)
		}
		var got []any
		for _, former := range days.FormerDays() {
			got = append(got, former.Days)
		}
		if days.Close(); fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", zone, got, want)
		}
	}
}

func TestAFormerHeaderMayNameAnything(t *testing.T) {
	type row struct {
		ID   string   `parquet:"id"`
		Date string   `parquet:"date"`
		Old  []string `parquet:"old,list"`
	}
	s, options := testSchema(t, "columns: {}"), Options{EarlierReadings: []schema.DayReading{{Header: "old"}}}
	for _, path := range []string{write(t, "id,date,old,old\n1,2026-12-01,,\n"), writeParquet(t, []row{{"1", "2026-12-01", nil}})} {
		expectTwin(t, s, path, options, "id,date\n1,2026-12-01\n")
	}
}
