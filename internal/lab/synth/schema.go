package synth

import (
	"fmt"
	"strings"

	"ration/internal/schema"
)

// The positions of the columns in the visits schema.
const (
	age = iota
	sex
	region
	facility
	visitType
	diagnosis
	payer
	lengthOfStay
	waitMinutes
	cost
	readmitted
	columnCount
)

const (
	regions        = 12
	facilities     = 200
	codesPerLetter = 20
	diagnoses      = 26 * codesPerLetter
)

// DaysPerYear is the usual limit on a patient's days.
const DaysPerYear = 24

// SchemaFile returns the schema file that matches the generated visits.
// With 0 days a year, its cap is for one patient-day.
func SchemaFile(daysPerYear int) []byte {
	protection := "protect: day"
	if daysPerYear != 0 {
		protection = fmt.Sprint("days_per_year: ", daysPerYear)
	}
	return fmt.Appendf(nil, `name: visits
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
unit: {column: patient_id, rows_per_day: 1, %s}
day: {column: visit_date, zone: UTC}
columns:
  age: {type: integer, min: 0, max: 110}
  sex: {type: category, values: [F, M, X]}
  region:
    type: category
    values: [%s]
  facility:
    type: category
    values: [%s]
  visit_type: {type: category, values: [emergency, inpatient, outpatient, urgent_care, telehealth, wellness]}
  diagnosis:
    type: category
    values: [%s]
  payer: {type: category, values: [medicare, medicaid, commercial, self_pay, military, other]}
  length_of_stay: {type: integer, min: 0, max: 60}
  wait_minutes: {type: integer, min: 0, max: 600}
  cost: {type: decimal, min: 0, max: 50000, places: 2}
  readmitted: {type: boolean}
`,
		protection,
		list(regions, func(i int) string { return fmt.Sprintf("R%02d", i+1) }),
		list(facilities, func(i int) string { return fmt.Sprintf("F%03d", i+1) }),
		list(diagnoses, func(i int) string { return fmt.Sprintf("%c%02d", 'A'+i/codesPerLetter, i%codesPerLetter) }))
}

// list lays out the items of a YAML list, twenty to a line.
func list(count int, item func(int) string) string {
	var text strings.Builder
	for i := range count {
		switch {
		case i == 0:
		case i%20 == 0:
			text.WriteString(",\n             ")
		default:
			text.WriteString(", ")
		}
		text.WriteString(item(i))
	}
	return text.String()
}

// Schema returns the schema that protects a day and so keeps every row. The caller may change it.
func Schema() *schema.Schema {
	visits, err := schema.Parse(SchemaFile(0))
	if err != nil {
		panic(err)
	}
	return visits
}
