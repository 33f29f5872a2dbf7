package ingest

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/schema"
)

// draftOMOP drafts a schema for some files, and returns it with the notes.
func draftOMOP(t *testing.T, files map[string]string) (text, notes string, _ error) {
	folder := t.TempDir()
	for name, content := range files {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil || os.WriteFile(path, []byte(content), 0o600) != nil {
			t.Fatal(path, err)
		}
	}
	drafted, err := DraftOMOP(t.Context(), []string{folder}, DraftOptions{Note: func(note string) { notes += note + "\n" }})
	if err == nil {
		_, err = schema.ParseDataset(drafted)
	}
	return string(drafted), notes, err
}

func TestAnOMOPDraftHasWhatTheFolderHas(t *testing.T) {
	text, notes, err := draftOMOP(t, map[string]string{
		"PERSON.CSV":                   "PERSON_ID\tYEAR_OF_BIRTH\tPERSON_SOURCE_VALUE\n1\t1970\tJones\n",
		"Visit_Occurrence/part-0.csv":  "visit_occurrence_id,person_id,visit_start_datetime,discharge_to_concept_id\n1,1,2026-01-01 10:00:00,0\n",
		"Visit_Occurrence/part-1.csv":  "visit_occurrence_id,person_id,visit_start_datetime,discharge_to_concept_id\n1,2,2026-01-01 10:00:00,0\n",
		"drug_era.csv":                 "drug_era_id,person_id,drug_era_start_date\n7,1,20260101\n7.0,1,20260301\n",
		"observation_period.tsv":       "observation_period_id\tperson_id\tobservation_period_start_date\tobservation_period_end_date\n",
		"death.csv":                    "",
		"CONCEPT.csv":                  "concept_id\n",
		"person.csv.bak":               "x",
		"condition_occurrence_old.csv": "x",
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, wanted := range []string{
		"\nname: omop\ncap: {epsilon: 10, delta: 1.0e-7}\nunlock: paced\n", "days_per_year: 104, burst: 14, patient_share: 0.5", "vocabulary:\n  concept: CONCEPT.csv\ntables:",
		`day: {column: visit_start_date, source: "visit_start_datetime"}`, "discharge_to_concept_id: {type: concept",
		"key: [person_id, visit_occurrence_id]", "key: observation_period_id", "year_of_birth: {type: integer",
	} {
		if !strings.Contains(text, wanted) {
			t.Errorf("no %q in\n%s", wanted, text)
		}
	}
	for _, unwanted := range []string{"death", "source_value", "condition", "gender", "drug_era_id]", "key: drug_era_id"} {
		if strings.Contains(text, unwanted) {
			t.Errorf("%q in\n%s", unwanted, text)
		}
	}
	if !strings.Contains(notes, "death.csv has not even a header") {
		t.Errorf("noted %q", notes)
	}
}

func TestAnOMOPDraftDoesNotGuessWhichFileIsATable(t *testing.T) {
	for advice, names := range map[string][]string{
		"has both":                      {"person.csv", "PERSON.csv.gz"},
		"put all of them in the folder": {"person.csv", "drug_exposure_1.csv", "drug_exposure_2.csv"},
		"name the folder that has them": {"patients.csv"},
	} {
		files := map[string]string{}
		for _, name := range names {
			files[name] = "person_id\n1\n"
		}
		if _, _, err := draftOMOP(t, files); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("want %q, got %v", advice, err)
		}
	}
}

func TestAnOMOPDraftWidensOnlyForFivePatients(t *testing.T) {
	first := day.Date(2020, 1, 1)
	draft := func(unusual int) (text, notes string) {
		measurements, periods := "person_id,measurement_date,value_as_number\n", "person_id,observation_period_start_date,observation_period_end_date\n"
		for patient := range 100 {
			measurements += fmt.Sprintf("%d,%s,5.5\n", patient, first)
		}
		for patient := range unusual {
			for i := range 140 {
				measurements += strings.Repeat(fmt.Sprintf("%d,%s,15000000\n", patient, first+day.Day(i*7/3)), 9)
			}
			periods += fmt.Sprintf("%[1]d,2001-01-01,\n%[1]d,2010-01-01,2020-01-01\n%[1]d,2020-12-01,2020-12-31\n", patient)
		}
		text, notes, err := draftOMOP(t, map[string]string{"measurement.csv": measurements, "observation_period.csv": periods})
		if err != nil {
			t.Fatal(err)
		}
		return text, notes
	}
	usual, _ := draft(0)
	if text, notes := draft(4); text != usual || !strings.Contains(notes, "drop much of some year of measurement") || !strings.Contains(notes, "5040 values beyond") {
		t.Errorf("four patients gave\n%s\n%s\nand none\n%s", text, notes, usual)
	}
	text, _ := draft(5)
	for _, wanted := range []string{"days_per_year: 183,", "rows_per_day: 16\n    rows_per_year: 2000\n", "rows_per_year: 4\n", "max: 20000000, places: 2"} {
		if !strings.Contains(text, wanted) {
			t.Errorf("no %q in\n%s", wanted, text)
		}
	}
}

func TestALiteralNumberStaysOnItsSideOfEveryThreshold(t *testing.T) {
	random, column := rand.New(rand.NewPCG(1, 1)), &schema.Column{Type: schema.Decimal, Min: -1e9, Max: 1e9, Places: 3, Literal: true}
	digits := func(count int) (text string) {
		for range count {
			text += string("0009915"[random.IntN(7)])
		}
		return text
	}
	for range 20_000 {
		text := []string{"", "-"}[random.IntN(2)] + digits(1+random.IntN(2)) + "." + digits(1+random.IntN(8)) + []string{"", "", "e-3", "e1"}[random.IntN(4)]
		exact, _ := new(big.Rat).SetString(text)
		code, problem := new(numberReader).code(&field{column: column}, []byte(text), 1)
		stored := column.Min + int64(code)
		if isChanged := exact.Cmp(big.NewRat(stored, 1000)) != 0; isChanged != (problem == Rounded) {
			t.Fatalf("%s became %d, with the problem %q", text, stored, problem)
		}
		for threshold := stored&^1 - 2; threshold <= stored+2; threshold += 2 {
			if at := big.NewRat(threshold, 1000); exact.Cmp(at) != big.NewRat(stored, 1000).Cmp(at) {
				t.Fatalf("%s became %d, which is on another side of %d", text, stored, threshold)
			}
		}
	}
	for text, want := range map[string]int64{
		"5.0999999999999996": 5100, "9.949999999999999": 9950, "5.099999999999999645e+00": 5100, "6.400000095367432": 6401, "9.9999999999999999e-05": 1,
		"0.30000000000000004": 301, "7.000000000000001": 7001, "6.999999999999999": 6999, "7.00000000000000000001": 7001,
	} {
		if code, _ := new(numberReader).code(&field{column: column}, []byte(text), 1); column.Min+int64(code) != want {
			t.Errorf("%s became %d", text, column.Min+int64(code))
		}
	}
}

func TestALiteralColumnTakesADatabasesValuesAsTheyAre(t *testing.T) {
	s := testSchema(t, `columns:
  quantity: {type: decimal, min: 0, max: 5000, places: 3, literal: true}
  ends: {type: date, min: 1900-01-01, max: 9999-12-31, literal: true}`)
	rows, report, err := readDays(s, write(t, "id,date,quantity,ends\n1,2026-12-01,30.000,9999-12-31\n2,2026-12-02,1.005,1900-01-01\n"), Options{Days: december})
	if got, want := spell(s, rows), "1:30.000,9999-12-31 2:1.005,1900-01-01"; err != nil || got != want || len(report.Findings) > 0 {
		t.Errorf("got %v, %+v, %v", got, report.Findings, err)
	}
	if _, _, err := readDays(s, write(t, "id;date;quantity;ends\n1;2026-12-01;1.200;\n2;2026-12-01;0,5;\n"), Options{Days: december}); err == nil || !strings.Contains(err.Error(), "--decimal-mark") {
		t.Errorf("1.200 beside 0,5: %v", err)
	}
}

func TestAnOMOPDraftGivesADomainThatTheRowsBearOut(t *testing.T) {
	for strays, wantsDomain := range map[int]bool{0: true, 4: true, 5: false} {
		people := "person_id,gender_concept_id,race_concept_id\n100,8507,0\n101,77,8527\n"
		for patient := range strays {
			people += fmt.Sprintf("%d,8527,8527\n", patient)
		}
		text, notes, err := draftOMOP(t, map[string]string{
			"person.csv": people, "death.csv": "person_id,death_date,cause_concept_id\n",
			"concept.csv": "concept_id,concept_name,domain_id\n8507,MALE,Gender\n8527,White,Race\n0,None,Metadata\n",
		})
		if err != nil || strings.Contains(text, "gender_concept_id: {type: concept, domain: Gender,") != wantsDomain || strings.Contains(notes, "not of the domain Gender") != (strays == 4) ||
			!strings.Contains(text, "race_concept_id: {type: concept, domain: Race,") || !strings.Contains(text, "cause_concept_id: {type: concept, nullable") {
			t.Errorf("%d patients with a race for a gender gave %v\n%s\n%s", strays, err, text, notes)
		}
	}
}

func TestAnOMOPDraftBoundsWhatItsLimitsDropTogether(t *testing.T) {
	var histories []History
	add := func(patients, days, gap, rows int) {
		for patient := range patients {
			var history History
			for n := range days * rows {
				history.add(day.Date(2025, 1, 1+patient%10+gap*(n/rows)))
			}
			histories = append(histories, history)
		}
	}
	add(9000, 4, 61, 1)
	add(20, 1, 0, 17) // each of these three kinds of patient loses just under 0.5% of the rows to one limit
	add(20, 24, 1, 1)
	add(20, 70, 5, 3)
	s := &survey{}
	s.highestHash.Store(math.MaxUint64)
	for patient, history := range histories {
		for i, of := range history.Days {
			s.sampled = append(s.sampled, slices.Repeat([]sampledRow{{patient: uint64(patient), start: of}}, history.Rows[i])...)
		}
	}
	s.Day = "start"
	unit, kept := fitOMOP([]*survey{s}, func(string) {}), 0
	for _, history := range histories {
		passes := bucket.AdmitDays(nil, unit, math.MaxUint64, day.Date(2025, 1, 1), history.Days)
		for i, rows := range history.keptRows(nil, s.rowsPerDay, s.limits) {
			if passes[i] {
				kept += rows
			}
		}
	}
	if dropped := len(s.sampled) - kept; float64(dropped) > draftLoss*float64(len(s.sampled)) {
		t.Errorf("%v and %v drop %d of %d rows", unit, s.limits, dropped, len(s.sampled))
	}
}

func TestAnOMOPDraftLoadsItsOwnVisitIDs(t *testing.T) {
	for want, visitOf := range map[string]func(patient, row int) string{
		"{type: id, nullable":                    func(patient, row int) string { return fmt.Sprint(3*(patient-1) + row) },
		`{type: id, missing: ["0"], nullable`:    func(patient, row int) string { return fmt.Sprint(min(1, row) * (3*patient + row)) },
		`{type: id, missing: ["-1.0"], nullable`: func(patient, row int) string { return fmt.Sprintf("%d.0", min(1, row)*(3*patient+row)-1) },
		"{type: id, shared: true, nullable":      func(_, row int) string { return fmt.Sprint(row + 1) },
		"{type: id, shared: true,":               func(_, row int) string { return fmt.Sprint(row) },
	} {
		conditions := "condition_occurrence_id,person_id,condition_start_date,visit_occurrence_id\n"
		for row := range 150 {
			conditions += fmt.Sprintf("%d,%d,2026-12-0%d,%s\n", row+1, 1+row/3, 1+row%3, visitOf(1+row/3, row%3))
		}
		text, _, err := draftOMOP(t, map[string]string{"person.csv": "person_id,year_of_birth\n1,1970\n", "condition_occurrence.csv": conditions})
		if err != nil || !strings.Contains(text, "visit_occurrence_id: "+want) {
			t.Fatalf("got %v, and no %s in\n%s", err, want, text)
		}
		drafted, _ := schema.ParseDataset([]byte(text))
		if _, _, err := readDays(drafted.Table("condition_occurrence"), write(t, conditions), Options{Days: december}); err != nil {
			t.Errorf("%s: %v", want, err)
		}
	}
}

func TestAnOMOPDraftKeepsAVisitIDThatTheVisitsHave(t *testing.T) {
	for _, test := range []struct {
		firstVisit, firstNamed, visitsEach int
		isMissing                          bool
	}{{0, 0, 3, false}, {0, 0, 1, false}, {1, 0, 3, true}} {
		visits := "visit_occurrence_id,person_id,visit_start_date,visit_end_date\n"
		conditions := "condition_occurrence_id,person_id,condition_start_date,visit_occurrence_id\n"
		for row := range 150 {
			patient, nth := 1+row/test.visitsEach, row%test.visitsEach
			visits += fmt.Sprintf("%d,%d,2026-12-01,2026-12-01\n", test.firstVisit+nth, patient)
			conditions += fmt.Sprintf("%d,%d,2026-12-01,%d\n", row+1, patient, test.firstNamed+nth)
		}
		text, _, err := draftOMOP(t, map[string]string{
			"person.csv": "person_id,year_of_birth\n1,1970\n", "visit_occurrence.csv": visits, "condition_occurrence.csv": conditions,
		})
		if err != nil || strings.Contains(text, `missing: ["0"]`) != test.isMissing {
			t.Fatalf("%+v: got %v, and\n%s", test, err, text)
		}
		drafted, _ := schema.ParseDataset([]byte(text))
		for table, rows := range map[string]string{"visit_occurrence": visits, "condition_occurrence": conditions} {
			if _, _, err := readDays(drafted.Table(table), write(t, rows), Options{Days: december}); err != nil {
				t.Errorf("%+v, %s: %v", test, table, err)
			}
		}
	}
}
