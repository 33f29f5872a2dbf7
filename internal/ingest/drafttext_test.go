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

func TestADraftKnowsFilesOfPatientsAndOfCoverage(t *testing.T) {
	files := map[string]string{
		"patients.csv":      "Id,BIRTHDATE,DEATHDATE,GENDER\n1,1970-05-01,,F\n",
		"encounters.csv":    "PATIENT,START,STOP\n1,2026-03-01,2026-03-02\n",
		"coverage.csv":      "member_id,eff_date,term_date,plan\n1,2019-03-01,9999-12-31,HMO\n",
		"member_months.csv": "member_id,year_month\n1,202603\n",
	}
	var paths []string
	for name, text := range files {
		paths = append(paths, filepath.Join(t.TempDir(), name))
		if err := os.WriteFile(paths[len(paths)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	text, err := Draft(t.Context(), paths, DraftOptions{})
	if err != nil {
		t.Fatal(err)
	}
	d, err := schema.ParseDataset(text)
	if err != nil || !d.Table("patients").IsUndated() || d.Table("patients").Index("deathdate") < 0 || !d.Table("encounters").HasEvents() ||
		d.Table("coverage").Day.Span.End != "term_date" || d.Table("member_months").Unit.RowsPerDay != 12 {
		t.Fatalf("%v in\n%s", err, text)
	}
	for i, path := range paths {
		options := Options{Days: day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}}
		if d.Tables[i].IsUndated() {
			options.Days = day.UndatedRange
		}
		rows, err := Read(t.Context(), d.Tables[i], make([]byte, 16), path, options)
		if err != nil {
			t.Fatal(err)
		}
		if rows.Close(); rows.Report().Kept != 1 {
			t.Errorf("%s gives %+v", path, rows.Report())
		}
	}
}
