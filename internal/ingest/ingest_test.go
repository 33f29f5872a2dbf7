package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

var (
	testKey  = []byte("0123456789abcdef")
	december = day.Range{First: day.Date(2026, 12, 1), Last: day.Date(2026, 12, 31)}
)

func testSchema(t *testing.T, rest string) *schema.Schema {
	s, err := schema.Parse([]byte("name: t\ncap: {rho: 1}\nunit: {column: id, rows_per_day: 2, protect: day}\nday: {column: date, zone: America/New_York}\n" + rest))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func write(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readDays(s *schema.Schema, path string, options Options) ([]column.Rows, Report, error) {
	days, err := Read(context.Background(), s, testKey, path, options)
	if err != nil {
		return nil, Report{}, err
	}
	defer days.Close()
	if s.Unit.ProtectsPatient() {
		if err := days.TryLimits(context.Background()); err != nil {
			return nil, Report{}, err
		}
	}
	var all []column.Rows
	for of := options.Days.First; of <= options.Days.Last; of++ {
		rows, err := days.Rows(of)
		if err != nil {
			return nil, Report{}, err
		}
		sorted := column.Rows{Codes: make([][]uint32, len(rows.Codes))} // the workers' order varies
		for _, row := range sortRows(rows, compareRows(rows)) {
			sorted.Patients = append(sorted.Patients, row.patient)
			for c, codes := range rows.Codes {
				sorted.Codes[c] = append(sorted.Codes[c], codes[row.number])
			}
		}
		all = append(all, sorted)
	}
	return all, days.Report(), days.CheckCrowding()
}

// spell lists rows as "day of the range:value,value", sorted.
func spell(s *schema.Schema, days []column.Rows) string {
	var rows []string
	for d, ofDay := range days {
		for row := range ofDay.Patients {
			var values []string
			for c, codes := range ofDay.Codes {
				values = append(values, string(s.Columns[c].AppendText(nil, codes[row])))
			}
			rows = append(rows, fmt.Sprintf("%d:%s", d+1, strings.Join(values, ",")))
		}
	}
	slices.Sort(rows)
	return strings.Join(rows, " ")
}

func spellFindings(report Report) string {
	var findings []string
	for _, finding := range report.Findings {
		text := finding.Column + "/" + problems[finding.Problem].code
		for _, example := range finding.Examples {
			text += fmt.Sprint("@", example.Line)
		}
		findings = append(findings, text)
	}
	return strings.Join(findings, " ")
}

func TestOnlyTheNullsOfAColumnThatIsNotNullableMayBeHidden(t *testing.T) {
	s := testSchema(t, "columns: {age: {type: integer, min: 0, max: 110, nullable: true}, ok: {type: boolean}}")
	_, report, err := readDays(s, write(t, "id,date,age,ok\n1,2026-12-01,,Y\n2,2026-12-01,40,\n"), Options{Days: december})
	if err != nil || spellFindings(report) != "age/empty@2 ok/empty@3" || report.Findings[0].MayBeHidden() || !report.Findings[1].MayBeHidden() {
		t.Errorf("got %+v, %v", report.Findings, err)
	}
}

func TestTheRuleForBadValues(t *testing.T) {
	s := testSchema(t, "columns: {age: {type: integer, min: 0, max: 110}, zip: {type: category, values: [02155, NA]}, ok: {type: boolean}}")
	days, report, err := readDays(s, write(t, `id,date,age,zip,ok
-1,2026-12-01,40.5,02155,Y
2,2026-12-02,-3,2155,0
3,2026-12-03,1e999,NA,maybe
4,2026-12-04,NaN,,
5,2026-12-06T03:00:00Z,inf,02155,TRUE
6,2026-11-30,999,x,x
7,2026-12-32,1,02155,1
NULL,2026-12-07,1,02155,1
9,2026-12-09,1,,`), Options{Days: december, AllowBadValues: true})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := spell(s, days), "1:41,02155,true 2:0,,false 3:110,NA, 4:,, 5:,02155,true 9:1,,"; got != want {
		t.Errorf("got rows %s, want %s", got, want)
	}
	want := "date/no_day@8 age/empty@5 age/unreadable@6 age/above_max@4 age/missing_code@3 zip/empty@5@10 zip/undeclared@3 ok/empty@5@10 ok/unreadable@4 /no_patient@9 /no_line_end@10"
	if got := spellFindings(report); got != want || report.Rows != 9 || report.Kept != 6 || report.OtherDays != 1 || report.Dropped != 2 {
		t.Errorf("got %s in %+v, want %s", got, report, want)
	}
}

func TestRespelledCategories(t *testing.T) {
	s := testSchema(t, "columns: {code: {type: category, values: [J10, 8507, mg, Mg], ignore_case: true, other: null}}")
	days, report, err := readDays(s, write(t, "id,date,code\n1,20261201,j10\n1,20261202,8507.0\n1,20261203,Mg\n1,20261204,MG\n1,20261205,J10.0\n"), Options{Days: december})
	if got, want := spell(s, days)+" "+spellFindings(report), "1:J10 2:8507 3:Mg 4: 5: code/other@5@6 code/respelled@2@3"; err != nil || got != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}

func TestFilesThatStopALoad(t *testing.T) {
	s := testSchema(t, "columns: {town: {type: category, values: [Zürich]}}")
	for want, rows := range map[string]string{
		"line 3: date is \"01/12/2026\", and day, month": "1,2026-12-01,\n2,01/12/2026,\n",
		`line 2: id is "1.23457E+15"`:                    "1.23457E+15,2026-12-01,\n",
		"save the file as UTF-8":                         "1,2026-12-01,Z\xfcrich\n",
		`2 of 2 rows, such as line 2 with "46357"`:       "1,46357,\n2,46358,\n",
	} {
		if _, _, err := readDays(s, write(t, "id,date,town\n"+rows), Options{Days: december}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	days, _, err := readDays(s, write(t, "id,date,town\n2,03/12/2026,Zürich"), Options{Days: december, DateFormat: "DD/MM/YYYY"})
	if got := spell(s, days); err != nil || got != "3:Zürich" {
		t.Errorf("with a format: got %s, %v", got, err)
	}
}

func TestAnInterruptedReadFails(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	options := Options{Days: december, Progress: func(_, _ int64) { cancel() }}
	if _, err := Read(ctx, testSchema(t, ""), testKey, write(t, "id,date\n1,2026-12-01\n"), options); err == nil {
		t.Error("the read succeeded")
	}
}

func TestEveryFormatAndOrderGivesTheGeneratedRows(t *testing.T) {
	visits, dir := synth.Schema(), t.TempDir()
	visits.Unit.DaysPerYear, visits.Unit.Burst = schema.YearDays, 1
	generator, err := synth.New(synth.Spec{From: day.Date(1969, 12, 20), Days: 40, Rows: 400_000, Seed: 5})
	if err != nil {
		t.Fatal(err)
	}
	paths := []string{filepath.Join(dir, "v.csv"), filepath.Join(dir, "v.csv.gz"), filepath.Join(dir, "v.parquet")}
	for _, path := range paths {
		if err := generator.WriteFile(path, nil); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	lines := slices.Collect(strings.Lines(string(text)))
	rand.Shuffle(len(lines)-1, func(i, j int) { lines[i+1], lines[j+1] = lines[j+1], lines[i+1] })

	var want, first []column.Rows
	for of := generator.Days().First; of <= generator.Days().Last; of++ {
		want = append(want, generator.Day(of))
	}
	for _, path := range append(paths, write(t, strings.Join(lines, ""))) {
		got, report, err := readDays(visits, path, Options{Days: generator.Days()})
		if err != nil || report.Kept != 400_000 || len(report.Findings) > 0 {
			t.Fatalf("%s: got %+v, %v", path, report, err)
		}
		if first == nil {
			first = got
		} else if !reflect.DeepEqual(got, first) {
			t.Errorf("%s gives other rows than %s", path, paths[0])
		}
	}
	if spell(visits, first) != spell(visits, want) {
		t.Error("the rows differ from those generated")
	}
}

func FuzzRead(f *testing.F) {
	f.Add("id,date,n,c\n1,2026-12-01T10:00:00+01:00,\"1,234.5\",a\n")
	f.Add("title\r\nID;DATE;N;C\r\n\"a\"\"b\";01-Dec-2026 4:17 PM UTC;(1e3);A\r\n")
	f.Fuzz(func(t *testing.T, content string) {
		s := testSchema(t, "columns: {n: {type: decimal, min: -5, max: 5, places: 1}, c: {type: category, values: [a]}}")
		path := write(t, content)
		if text, err := Draft(t.Context(), []string{path}, DraftOptions{}); err == nil && len(text) == 0 {
			t.Error("an empty draft")
		}
		days, report, err := readDays(s, path, Options{Days: december})
		if err != nil {
			return
		}
		for _, rows := range days {
			if _, _, err := CheckUploaded(s, rows); err != nil {
				t.Fatal(err)
			}
			report.Kept -= int64(len(rows.Patients))
		}
		if report.Kept != 0 || report.Dropped < 0 {
			t.Errorf("the report doesn't add up: %+v", report)
		}
	})
}
