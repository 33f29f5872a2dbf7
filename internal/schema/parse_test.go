package schema

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const example = `name: Visits
cap: {epsilon: 10, delta: 1.0e-7}
unit: {column: patient_id, rows_per_day: 2}
day: {column: visit_date, zone: America/New_York}
patients: {key: Id}
columns:
  zip: {type: category, values: [02155, NO, 1.50, null], source: patients.ZIP}
  age: {type: integer, min: 0, max: 110, years_between: [patients.BIRTHDATE, visit_date]}
  cost: {type: decimal, min: -0.5, max: 5e4, places: 2, nullable: true}
  readmitted: {type: boolean}
`

func TestParse(t *testing.T) {
	s, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	want := []Column{
		{Name: "zip", Type: Category, Values: []string{"02155", "NO", "1.50", "null"}, Source: "patients.ZIP"},
		{Name: "age", Type: Integer, Max: 110, YearsBetween: []string{"patients.BIRTHDATE", "visit_date"}},
		{Name: "cost", Type: Decimal, Min: -50, Max: 5_000_000, Places: 2, Nullable: true},
		{Name: "readmitted", Type: Boolean},
	}
	if !reflect.DeepEqual(s.Columns, want) || s.Name != "visits" || s.Unlock != Paced || s.Unit.RowsPerDay != 2 || s.Index("COST") != 2 {
		t.Errorf("got %+v", s)
	}
	stored, err := json.Marshal(s)
	var restored Schema
	if err != nil || json.Unmarshal(stored, &restored) != nil || !reflect.DeepEqual(&restored, s) || restored.Validate() != nil {
		t.Errorf("%s came back from JSON as %+v (%v)", stored, restored, err)
	}
}

func TestParseExplainsMistakes(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"rows_per_day: 2", "rows_per_dya: 2", `line 3: unit has no setting "rows_per_dya"`},
		{"rows_per_day: 2", "rows_per_day: 0", "from 1 to 1000"},
		{"cap: {epsilon: 10, delta: 1.0e-7}\n", "", "needs cap"},
		{", delta: 1.0e-7", "", "line 2: write the cap as"},
		{"epsilon: 10", "eps: 10", `cap has no setting "eps"`},
		{"epsilon: 10", "rho: 1, epsilon: 10", "write the cap as"},
		{"epsilon: 10", "epsilon: NaN", "epsilon must be above 0"},
		{"America/New_York", "Local", "name a zone"},
		{"America/New_York", "UTC, format: MM/DD/YY", "format"},
		{"patients: {key: Id}\n", "", "patients: {key: Id}"},
		{"min: 0, ", "", "line 8: column age needs min and max"},
		{"min: 0, ", "min: 111, ", "min is above max"},
		{"min: -0.5", "min: -0.555", "more than 2 digits"},
		{"max: 5e4", "max: 5e8", "more than 4000000000 values"},
		{"max: 5e4", "max: 1e99", "more than 12 digits"},
		{"max: 5e4", "max: .inf", "not a number"},
		{"places: 2, ", "", "needs places"},
		{"NO,", "02155,", "listed twice"},
		{"NO,", `"",`, "nullable: true"},
		{"values: [02155, NO, 1.50, null]", "values_file: codes.txt", "can't be read from here"},
		{"readmitted:", "AGE:", "declared twice"},
		{"readmitted:", "patient_id:", "declared twice"},
		{"readmitted:", "was readmitted:", "goes in source"},
		{"type: boolean", "type: text", "line 10: column readmitted: type is"},
		{", visit_date]", "]", "name two date columns"},
		{example, "", "empty"},
	} {
		if _, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q for %q: got %v, want %q", c.new, c.old, err, c.want)
		}
	}
}

func TestReadFileInlinesCodeLists(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"s.yaml":    strings.Replace(example, "values: [02155, NO, 1.50, null]", "values_file: codes.txt", 1),
		"codes.txt": "\ufeff007\r\n\r\n 08 \r\nA, B",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := ReadFile(filepath.Join(dir, "s.yaml"), nil)
	if err != nil || !slices.Equal(s.Tables[0].Columns[0].Values, []string{"007", "08", "A, B"}) {
		t.Errorf("got %+v, %v", s, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text)); err == nil && s.Validate() != nil {
			t.Errorf("accepted an invalid schema: %v", s.Validate())
		}
	})
}
