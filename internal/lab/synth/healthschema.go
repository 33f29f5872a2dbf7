package synth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"ration/internal/schema"
)

// The positions of the health dataset's tables.
const (
	visitsTable = iota
	prescriptionsTable
	labsTable
	healthTables
)

// A diagnosis such as E11.05 is in the disease E11 and the chapter E. A drug such as M123.04 is in
// the class M123. A panel is a run of tests.
const (
	healthRegions, healthFacilities = 60, 1500
	diseases, codesPerDisease       = 2000, 37
	drugClasses, drugsPerClass      = 1000, 11
	tests, testsPerPanel            = 2000, 14
)

// HealthSchemaFile is the name of the schema file that WriteHealthSchema writes.
const HealthSchemaFile = "health.yaml"

const healthSchemaText = `name: health
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
unit: {column: patient_id, days_per_year: 100, burst: 14}
tables:
  visits:
    day: {column: visit_date}
    rows_per_day: 2
    slots_per_day: 6
    columns:
      facility: {type: category, values_file: facilities.txt}
      region: {type: category, values_file: regions.txt}
      sex: {type: category, values: [F, M, X]}
      age: {type: integer, min: 0, max: 110}
      visit_type: {type: category, values: [emergency, inpatient, outpatient, urgent_care, telehealth, wellness]}
      cost: {type: decimal, min: 0, max: 50000, places: 2}
      diagnosis: {type: category, values_file: diagnoses.txt}
  prescriptions:
    day: {column: fill_date}
    rows_per_day: 2
    slots_per_day: 6
    columns:
      drug: {type: category, values_file: drugs.txt}
      days_supply: {type: integer, min: 0, max: 120}
  labs:
    day: {column: lab_date}
    rows_per_day: 16
    rows_per_year: 500
    columns:
      test: {type: category, values_file: tests.txt}
      value: {type: decimal, min: 0, max: 999, places: 2}
lookups:
  codes: {file: codes.csv, columns: {code: text, chapter: text, is_chronic: boolean}}
`

// Disease returns the start of the codes of a disease, such as E11. Rank 0 is the most common of 2,000.
func Disease(rank int) string { return diagnosisName(int(diseaseOfRank(rank)) * codesPerDisease)[:3] }

// DrugClass returns the start of the codes of the drugs for the disease of a rank, such as M123.
func DrugClass(rank int) string { return drugName(int(firstDrugFor(diseaseOfRank(rank))))[:4] }

// LabTest returns a test that a stay for the disease of a rank brings.
func LabTest(rank int) string { return testName(int(firstTestFor(diseaseOfRank(rank)))) }

// diseaseOfRank scatters the common diseases over the chapters. Its factor is coprime to their number.
func diseaseOfRank(rank int) uint32      { return uint32(rank*739+411) % diseases }
func isChronic(disease uint32) bool      { return disease%4 == 3 }
func firstDrugFor(disease uint32) uint32 { return disease % drugClasses * drugsPerClass }
func firstTestFor(disease uint32) uint32 { return disease % (tests / testsPerPanel) * testsPerPanel }

func diagnosisName(code int) string {
	disease := code / codesPerDisease
	return fmt.Sprintf("%c%02d.%02d", 'A'+disease/100, disease%100, code%codesPerDisease)
}

func drugName(code int) string {
	return fmt.Sprintf("M%03d.%02d", code/drugsPerClass, code%drugsPerClass)
}
func testName(code int) string { return fmt.Sprintf("T%04d", code) }

var healthFiles = sync.OnceValue(func() map[string][]byte {
	lines := func(text []byte, count int, line func(int) string) []byte {
		for i := range count {
			text = append(append(text, line(i)...), '\n')
		}
		return text
	}
	return map[string][]byte{
		HealthSchemaFile: []byte(wholeHealthSchemaText),
		"facilities.txt": lines(nil, healthFacilities, func(i int) string { return fmt.Sprintf("F%04d", i+1) }),
		"regions.txt":    lines(nil, healthRegions, func(i int) string { return fmt.Sprintf("R%02d", i+1) }),
		"diagnoses.txt":  lines(nil, diseases*codesPerDisease, diagnosisName),
		"drugs.txt":      lines(nil, drugClasses*drugsPerClass, drugName),
		"tests.txt":      lines(nil, tests, testName),
		"codes.csv": lines([]byte("code,chapter,is_chronic\n"), diseases*codesPerDisease, func(code int) string {
			return fmt.Sprintf("%s,%.1[1]s,%t", diagnosisName(code), isChronic(uint32(code/codesPerDisease)))
		}),
	}
})

// WriteHealthSchema writes HealthSchemaFile into a folder, with the code lists and the lookup that it names.
func WriteHealthSchema(folder string) (err error) {
	for name, text := range healthFiles() {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, name), text, 0o666))
	}
	return err
}

// HealthSchema returns the schema of the health dataset's tables of events. The caller may change it.
func HealthSchema() *schema.Dataset { return parseHealth(healthSchemaText) }

func parseHealth(text string) *schema.Dataset {
	declared, err := schema.ParseWith([]byte(text), func(name string) ([]byte, error) { return healthFiles()[name], nil })
	if err != nil {
		panic(err)
	}
	return declared
}

var healthSchema = sync.OnceValue(HealthSchema)
