package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// Each table alone would fit a burst of 3, but together they have six days in a row.
func TestADraftOfSeveralFilesPoolsTheirDays(t *testing.T) {
	visits, labs := "patient_id,visit_date,visit_id\n", "MRN,lab_date,visit_id,value\n"
	for patient := range 50 {
		for d := range day.Day(3) {
			visits += fmt.Sprintf("%d,%s,%d\n", patient, day.Date(2026, 3, 1)+d, d)
			for value := range 7 {
				labs += fmt.Sprintf("%d,%s,%d,%d\n", patient, day.Date(2026, 3, 4)+d, d, value)
			}
		}
	}
	paths := []string{filepath.Join(t.TempDir(), "visits.csv"), filepath.Join(t.TempDir(), "labs.csv")}
	for i, text := range []string{visits, labs} {
		if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	text, err := Draft(t.Context(), paths, DraftOptions{})
	if err != nil {
		t.Fatal(err)
	}
	d, err := schema.ParseDataset(text)
	if err != nil {
		t.Fatalf("%v in\n%s", err, text)
	}
	if v, l := d.Table("visits"), d.Table("labs"); d.Unit.Burst < 6 || v.Unit.RowsPerDay != 1 || l.Unit.RowsPerDay != 8 || l.Unit.Source != "MRN" ||
		l.Columns[l.Index("visit_id")].Type != schema.ID {
		t.Errorf("the draft is\n%s", text)
	}
}
