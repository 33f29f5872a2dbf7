//go:build unix

package query

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// The sample questions come from public query libraries and quality measures.
const samplesSchema = `
name: records
cap: {rho: 1000000}
unit: {column: patient_id, days_per_year: 12}
tables:
  patients:
    one_row_per: patient
    columns: {birth_date: {type: date, min: 1920-01-01, max: 2025-12-31}, sex: {type: category, values: [F, M]}, practice: TEXT, death_cause: TEXT}
  enrollment: {span: {start: start_date, end: end_date}, rows_per_year: 2, columns: {start_date: DATE, end_date: {type: date, min: 2025-06-01, max: 2038-06-01}}}
  visits:
    day: {column: day}
    rows_per_day: 2
    columns:
      visit_id: {type: id}
      end_day: DATE
      visit_type: {type: category, values: [inpatient, emergency, office]}
      facility: TEXT
      complaint: {type: category, values: [dry cough, fever, rash], nullable: true}
      report_lag_hours: {type: integer, min: 0, max: 100}
  diagnoses: {day: {column: day}, rows_per_day: 3, columns: {visit_id: {type: id}, code: TEXT, on_admission: {type: boolean}}}
  drugs:
    day: {column: day}
    rows_per_day: 2
    columns: {code: TEXT, record_type: {type: category, values: [dispensed, ordered, given]}, status: TEXT, setting: TEXT, days_supply: {type: integer, min: 0, max: 90}, stop_reason: TEXT}
  procedures:
    day: {column: day}
    rows_per_day: 2
    columns: {visit_id: {type: id}, kind: {type: category, values: [procedure, note, device]}, code: TEXT, status: {type: category, values: [completed, planned, stopped]}}
  results:
    day: {column: day}
    rows_per_day: 3
    columns:
      visit_id: {type: id}
      kind: {type: category, values: [lab, observation, other]}
      code: TEXT
      record_type: TEXT
      value: {type: decimal, min: 0, max: 500, places: 1, nullable: true}
      finding: TEXT
      provider_id: {type: integer, min: 1, max: 2500}
lookups:
  vocabulary: {file: vocabulary, columns: {code: text, name: text, chapter: text}}
  code_sets: {file: code_sets, columns: {set_name: text, code: text}}
  contraindications: {file: contraindications, columns: {drug_code: text, dx_code: text}}
`

func TestTheSampleQuestionsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	text := string(must(os.ReadFile("testdata/questions.jsonl")))
	var queries []string
	for line := range strings.Lines(text) {
		var question struct{ SQL string }
		_ = json.Unmarshal([]byte(line), &question)
		// Two questions read the table of patients alone. They are asked of members, as their refusal advises.
		queries = append(queries, regexp.MustCompile(`FROM patients (GROUP|WHERE)`).ReplaceAllString(question.SQL, "FROM (SELECT * FROM patients WHERE patient_id IN (SELECT patient_id FROM enrollment)) p $1"))
	}
	queries = append(queries, strings.Split(strings.TrimSuffix(string(must(os.ReadFile("testdata/measures.sql"))), ";\n"), ";\n")...)
	files := map[string]string{
		"vocabulary": "code,name,chapter\na,one,I\nb,two,I\nc,three,II\nd,three,II\n", "contraindications": "drug_code,dx_code\na,b\na,d\ne,b\n", "code_sets": "set_name,code\n",
	}
	for i, name := range regexp.MustCompile(`set_name = '(\w+)'`).FindAllStringSubmatch(text, -1) {
		if !strings.Contains(files["code_sets"], "\n"+name[1]+",") {
			files["code_sets"] += fmt.Sprintf("%s,%c\n%[1]s,%[3]c\n", name[1], "abc"[i%3], "de"[i%2])
		}
	}
	declared := strings.NewReplacer("TEXT", "{type: category, values: [a, b, c, d, e], nullable: true}", "DATE", "{type: date, min: 2025-06-01, max: 2027-06-01}").Replace(samplesSchema)
	dataset := must(schema.ParseWith([]byte(declared), func(name string) ([]byte, error) { return []byte(files[name]), nil }))
	year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	requireAnswers(t, dataset, year, withMembers(randomPatients(dataset, year, 150, 1), dataset, year, 180), queries)
}

func requireAnswers(t *testing.T, dataset *schema.Dataset, days day.Range, rows cohort.Memory, queries []string) {
	for i, refusal := range compareWithPostgres(t, dataset, days, rows, queries) {
		if refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}

var threeYearsFromJanuary = day.Range{First: threeYears.First.NewYear(0), Last: threeYears.Last}

// healthRows returns those of some synthetic patients who are within the limits, however their days fall.
func healthRows(health *schema.Dataset, patients int) cohort.Memory {
	generator, rows := must(synth.NewHealth(synth.HealthSpec{Days: threeYears, Patients: patients, Seed: 1})), make(cohort.Memory, len(health.Tables))
	numbers, counts, days := map[uint64]uint32{}, map[[3]int]int{}, map[uint32][]day.Day{}
	for batch := range generator.Batches() {
		for table, made := range generator.Batch(batch) {
			for i, id := range made.Patients {
				if numbers[id] == 0 {
					numbers[id] = uint32(len(numbers) + 1)
				}
				row := cohort.Row{Patient: numbers[id], Day: made.Days[i]}
				for _, codes := range made.Codes {
					row.Codes = append(row.Codes, codes[i])
				}
				if !slices.Contains(days[row.Patient], row.Day) && len(days[row.Patient]) < health.Unit.Burst {
					days[row.Patient] = append(days[row.Patient], row.Day)
				}
				place := [3]int{table, int(row.Patient), int(row.Day)}
				if counts[place]++; counts[place] <= health.Tables[table].Unit.RowsPerDay && slices.Contains(days[row.Patient], row.Day) {
					rows[table] = append(rows[table], row)
				}
			}
		}
	}
	return withMembers(rows, health, threeYearsFromJanuary, uint32(len(numbers)*5/4))
}

// withMembers adds rows to a dataset's tables of patients and of spans.
func withMembers(rows cohort.Memory, dataset *schema.Dataset, days day.Range, patients uint32) cohort.Memory {
	random := rand.New(rand.NewPCG(1, 5))
	for _, table := range dataset.Tables {
		for patient := uint32(0); patient < patients && !table.HasEvents(); patient++ {
			addMember(rows, table, days, patient, random)
		}
	}
	return rows
}

func examplesIn(page string) (queries []string) {
	for _, example := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/"+page)), -1) {
		queries = append(queries, string(example[1]))
	}
	return queries
}

func TestCohortsOfTheHealthDatasetAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	health, queries := synth.WholeHealthSchema(), examplesIn("cohorts.md")
	if len(queries) != 15 {
		t.Errorf("the manual has %d analyses", len(queries))
	}
	spellings := strings.Split(strings.TrimSuffix(string(must(os.ReadFile("testdata/spellings.sql"))), ";\n"), ";\n")
	requireAnswers(t, health, threeYearsFromJanuary, healthRows(health, 600), append(queries, spellings...))
}

func TestNoAnalysisOfTheManualIsTooSlowOverTenYears(t *testing.T) {
	t.Parallel()
	health, tenYears := synth.WholeHealthSchema(), day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	for _, sql := range examplesIn("cohorts.md") {
		if _, err := Prepare(must(Parse(sql)), health, tenYears, privacy.Ask{Rho: "0.001"}); err != nil {
			t.Errorf("%v: %s", err, sql)
		}
	}
}
