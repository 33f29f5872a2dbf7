package schema

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

const (
	health = `name: health
cap: {epsilon: 10, delta: 1.0e-7}
unit: {column: patient_id, days_per_year: 100, burst: 14}
tables:
  visits: {day: {column: visit_date}, rows_per_day: 2, key: visit, columns: {code: {type: category, values: [B, D]}, visit: {type: id}}}
  labs: {day: {column: lab_date}, rows_per_day: 16, unit: {source: MRN}, columns: {due: {type: date, min: 2020-01-01, max: 2020-12-31}}}
lookups:
  codes: {file: codes.csv, columns: {code: text, chronic: boolean, weight: integer}}
`
	codes = "code,chronic,weight\nB,true,1\nD,,20\n"
)

func parseHealth(file string, replacements ...string) (*Dataset, error) {
	return ParseWith([]byte(strings.NewReplacer(replacements...).Replace(health)), func(string) ([]byte, error) { return []byte(file), nil })
}

func mustParseHealth(t *testing.T, file string, replacements ...string) *Dataset {
	t.Helper()
	d, err := parseHealth(file, replacements...)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func outline(d *Dataset) (text string) {
	for table, column := range d.Columns() {
		text += fmt.Sprintf("%d:%s/%d%v ", table.Position, d.NameOf(table, column), table.ColumnNumber(table.Index(column.Name)), column.Values)
	}
	return text + fmt.Sprint(d.Unit.RowsPerDay)
}

func TestSeveralTablesSurviveTheirJSON(t *testing.T) {
	sent, _ := json.Marshal(mustParseHealth(t, codes).Pack())
	d := new(Dataset)
	if err := json.Unmarshal(sent, d); err != nil || d.ValidateNew() != nil {
		t.Fatal(err, d.ValidateNew())
	}
	labs := d.Table("LABS")
	if got, want := outline(d), "0:visits.code/1[B D] 0:visits.visit/2[] 1:labs.due/3[] 18"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if last := string(labs.Columns[0].AppendText(nil, 365)); last != "2020-12-31" || labs.Unit.Source != "MRN" || labs.Unit.Burst != 14 || labs.Cap != d.Cap {
		t.Errorf("labs ends on %s, and is %+v", last, labs)
	}
}

func TestMistakesInSeveralTables(t *testing.T) {
	for want, c := range map[string][]string{
		"has no column code":              {"chronic,weight\n"},
		`row 2: weight is "2.5"`:          {"code,chronic,weight\nB,true,1\nD,,2.5\n"},
		"must be text in UTF-8":           {"code,chronic,weight\n\xe9,true,1\n"},
		"have their own rows_per_day":     {codes, "burst: 14", "rows_per_day: 1"},
		"table labs needs rows_per_day":   {codes, "rows_per_day: 16,", ""},
		`with tables has no setting "day`: {codes, "lookups:", "day: {column: x}\nlookups:"},
		"table visits is declared twice":  {codes, "labs:", "Visits:"},
		"labs names two tables":           {codes, "  codes:", "  labs:"},
		"has type: id":                    {codes, "key: visit", "key: code"},
		"is not a date":                   {codes, "2020-12-31", "2020"},
		"write text, integer":             {codes, "code: text", "code: string"},
	} {
		if _, err := parseHealth(c[0], c[1:]...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAnUpdateMovesNoValueColumnOrTable(t *testing.T) {
	stored := mustParseHealth(t, codes)
	before := outline(stored)
	file := mustParseHealth(t, codes+"A,false,3\n", "[B, D]", "[A, C, D]", "columns: {code: {", "columns: {new: {type: boolean, nullable: true}, code: {",
		"tables:\n", "tables:\n  drugs: {day: {column: d}, rows_per_day: 4, columns: {given: {type: boolean}}}\n")
	updated, err := stored.Updated(file)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := outline(updated), "0:visits.code/1[B D A C] 0:visits.visit/2[] 0:visits.new/4[] 1:labs.due/3[] 2:drugs.given/5[] 22"; got != want || outline(stored) != before {
		t.Errorf("got %s, want %s", got, want)
	}
	want := []string{
		`Added "A" and 1 more to the values of visits.code.`, "Added the column visits.new, which is NULL in the stored rows.",
		"Added the table drugs.", "Replaced the lookup codes.",
	}
	if got := updated.ChangesSince(stored); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	again, err := updated.Updated(file)
	first, _ := json.Marshal(updated)
	if second, _ := json.Marshal(again); err != nil || string(first) != string(second) {
		t.Errorf("the same file changes it again: %v\n%s\n%s", err, first, second)
	}
}

func TestAnUpdateKeepsWhatChargesRestOn(t *testing.T) {
	for _, change := range [][]string{
		{"epsilon: 10", "epsilon: 11"}, {"burst: 14", "burst: 15"}, {"days_per_year: 100", "days_per_year: 99"}, {"rows_per_day: 2", "rows_per_day: 3"},
		{"lab_date", "lab_date, zone: Asia/Tokyo"}, {"labs:", "results:"}, {"due:", "done:"}, {"2020-12-31", "2021-12-31"}, {"key: visit,", ""},
		{"visit: {type: id}", "visit: {type: id}, new: {type: boolean}"}, {"burst: 14", "burst: 14, id_form: <uuid>"},
	} {
		if _, err := mustParseHealth(t, codes).Updated(mustParseHealth(t, codes, change...)); err == nil {
			t.Errorf("%q was accepted", change)
		}
	}
}

func TestAnUpdateMovesNoTableToAnotherZone(t *testing.T) {
	t.Parallel()
	const declared = `{name: health, cap: {rho: 1}, unit: {column: id, days_per_year: 24}, tables: {%s
		visits: {day: {column: date, zone: America/New_York}, rows_per_day: 1}, people: {one_row_per: patient}}}`
	before, err := ParseDataset(fmt.Appendf(nil, declared, ""))
	file, fileErr := ParseDataset(fmt.Appendf(nil, declared, "claims: {day: {column: date}, rows_per_day: 1},"))
	if err != nil || fileErr != nil {
		t.Fatal(err, fileErr)
	}
	if after, err := before.Updated(file); err != nil || after.Table("people").Day.Zone != "America/New_York" {
		t.Errorf("got %+v, %v", after, err)
	}
}

func TestAnUpdateCannotSplitAValueByCase(t *testing.T) {
	for values, refused := range map[string]bool{
		"[b, d], ignore_case: true": true, "[B, D, b], ignore_case: true": false, "[D, e], ignore_case: true": false, "[b, d]": false,
	} {
		d := mustParseHealth(t, codes)
		d.Unit.IDRules = OneFormIDRules
		if _, err := d.Updated(mustParseHealth(t, codes, "[B, D]", values)); (err != nil) != refused {
			t.Errorf("%s: got %v", values, err)
		}
	}
}

func TestALookupMayHaveVersionsBesideANumberedCategory(t *testing.T) {
	d, err := parseHealth("code,chronic,weight\n1.0,,1\n2.0,,2\n", "[B, D]", `["1", "2"]`)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = mustParseHealth(t, codes).Updated(d); err != nil || d.ValidateNew() != nil {
		t.Errorf("an update gets %v, and a new dataset %v", err, d.ValidateNew())
	}
}
