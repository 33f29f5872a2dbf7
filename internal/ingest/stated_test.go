package ingest

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/day"
)

func TestAStatedCountFindsEveryCutThatLosesARow(t *testing.T) {
	s, text := testSchema(t, "columns: {}"), "Visits\ndate,id\n"
	for patient := range 12 {
		text += fmt.Sprintf("2026-%d-01,%d\n", 11+patient%2, 95+patient) + "\n"[:patient%2]
	}
	options := Options{Days: december, StatedRows: new(int64(12))}
	if _, _, err := readDays(s, write(t, text), options); err != nil {
		t.Fatal(err)
	}
	for end := range strings.LastIndex(text, ",") {
		if _, _, err := readDays(s, write(t, text[:end]), options); err == nil {
			t.Errorf("%q loads", text[:end])
		}
	}
	_, _, err := readDays(s, write(t, text+"2026-12-01,7\n"), options)
	expectError(t, err, "it has 13 rows, and --rows says 12")
}

func TestAStatedCountHasEachSpanOnce(t *testing.T) {
	_, s, path := drafted(t, "coverage", "member_id,eff_date,term_date\n1,2019-03-01,\n2,2010-01-01,2010-02-01\n")
	rows, err := Read(t.Context(), s, testKey, path, Options{Days: day.Range{First: day.Date(2020, 1, 1), Last: december.Last}, StatedRows: new(int64(2))})
	if err != nil {
		t.Fatal(err)
	}
	rows.Close()
}
