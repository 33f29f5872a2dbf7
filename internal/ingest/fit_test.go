package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestADraftKeepsOrdinaryData(t *testing.T) {
	start := day.Date(2025, 1, 1)
	for want, visitsOf := range map[string]func(patient int, add func(day, cost int)){
		"rows_per_day: 16, days_per_year: 52, burst: 14, patient_share: 0.5}": func(patient int, add func(day, cost int)) { // panels on each day of a stay
			for row := range 12 * (1 + patient%10) {
				add(patient+row/12, 10)
			}
		},
		"rows_per_day: 1, days_per_year: 183, patient_share: 0.5}": func(_ int, add func(day, cost int)) { // dialysis
			for visit := range 156 {
				add(visit/3*7+visit%3*2, 10)
			}
		},
		"min: -500, max: 500000,": func(patient int, add func(day, cost int)) { // a few large bills, and refunds
			for month := range 12 {
				add(30*month, 900)
			}
			if patient <= 5 {
				add(15, 312_345)
			} else if patient < 50 {
				add(15, -345)
			}
		},
		"rows_per_day: 1, days_per_year: 24, patient_share: 0.5}\nday: {column: date, zone: UTC}\nfiles: {end_with_newline: true, midnight: ask, days_ahead: 0}\ncolumns:\n  cost: {type: decimal, min: 0, max: 50000,": func(patient int, add func(day, cost int)) {
			add(0, 999_999)                                  // a code for no value
			for row := 0; patient == 1 && row < 900; row++ { // one patient moves nothing
				add(row/9, 7_654_321)
			}
		},
	} {
		file := []byte("patient_id,date,cost\n")
		for patient := 1; patient <= 200; patient++ {
			visitsOf(patient, func(of, cost int) { file = fmt.Appendf(file, "%d,%s,%d\n", patient, start+day.Day(of), cost) })
		}
		text, err := Draft(t.Context(), []string{write(t, string(file))}, DraftOptions{Unfitted: func(why error) { t.Error(why) }})
		if err == nil {
			_, err = schema.Parse(text)
		}
		if err != nil || !strings.Contains(regexp.MustCompile(`(?m)^#.*\n`).ReplaceAllString(string(text), ""), want) {
			t.Errorf("got %v, want %s in:\n%s", err, want, text)
		}
	}
}

func TestAMeasurementIsDraftedOnlyIfItHoldsNumbers(t *testing.T) {
	file := []byte("patient_id,date,value,result\n")
	for patient := 1; patient <= 140; patient++ {
		file = fmt.Appendf(file, "%d,2025-01-01,%[1]d.5,negative\n", patient)
	}
	text, err := Draft(t.Context(), []string{write(t, string(file))}, DraftOptions{})
	for _, want := range []string{"\n  value: {type: decimal, min: 0, max: 200,", "\n  # result: {type: category"} {
		if err != nil || !strings.Contains(string(text), want) {
			t.Errorf("got %v, want %s in:\n%s", err, want, text)
		}
	}
}

func TestADraftProposesTheLimitsThatKeepSlabsShort(t *testing.T) {
	folder, start := t.TempDir(), day.Date(2025, 1, 1)
	files := map[string][]byte{"visits": []byte("patient_id,date\n"), "labs": []byte("patient_id,date\n")}
	for patient := 1; patient <= leastFittedPatients; patient++ {
		for visit := range 40 {
			row := fmt.Appendf(nil, "%d,%v\n", patient, start+day.Day(9*visit))
			files["visits"] = append(files["visits"], row...)
			if visit%20 == 0 || visit == 39 {
				files["labs"] = append(files["labs"], strings.Repeat(string(row), 16)...)
			}
		}
	}
	var paths []string
	for _, name := range []string{"visits", "labs"} {
		paths = append(paths, filepath.Join(folder, name+".csv"))
		if err := os.WriteFile(paths[len(paths)-1], files[name], 0o600); err != nil {
			t.Fatal(err)
		}
	}
	text, err := Draft(t.Context(), paths, DraftOptions{})
	if err != nil {
		t.Fatal(err)
	}
	drafted, err := schema.ParseDataset(text)
	if err != nil || drafted.Tables[0].RowLimits != (schema.RowLimits{SlotsPerDay: 8}) || drafted.Tables[1].RowLimits != (schema.RowLimits{RowsPerYear: 200}) {
		t.Errorf("got %v for:\n%s", err, text)
	}
}
