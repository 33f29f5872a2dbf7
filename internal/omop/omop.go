// Package omop lists the tables and columns of the OMOP Common Data Model, versions 5.3 and 5.4, that studies test.
// It leaves out free text, times of day, and whatever names a provider, a site or a place.
package omop

import "strings"

// Person is the column that names the patient in every table.
const Person = "person_id"

// A Kind says what a column holds.
type Kind uint8

// The kinds.
const (
	ID      Kind = iota // of one of the patient's rows, in this table or another
	Concept             // from the vocabulary
	Date
	Count   // a whole number, such as the days that a fill lasts
	Measure // a number of any size, in a unit that another column gives
	Year
	Month
	DayOfMonth
)

// A Column is any but a table's person and its day.
type Column struct {
	Name string
	Kind Kind
}

// A Table has events if it has a Day, spans if it has a Start and an End, and otherwise one row for each person.
type Table struct {
	Name       string
	Day        string
	Start, End string // which are among Columns too
	// Key names one of a person's rows.
	Key     string
	Columns []Column
}

// Tables is in the order of loading. Where a patient has more days than the limit, those of earlier tables are kept first.
var Tables = []Table{
	{Name: "person", Columns: append(columns("gender_concept_id race_concept_id ethnicity_concept_id"),
		Column{"year_of_birth", Year}, Column{"month_of_birth", Month}, Column{"day_of_birth", DayOfMonth})},
	spans("observation_period", "period_type_concept_id"),
	spans("payer_plan_period", `payer_concept_id payer_source_concept_id plan_concept_id plan_source_concept_id
		sponsor_concept_id sponsor_source_concept_id stop_reason_concept_id stop_reason_source_concept_id`),
	{Name: "death", Day: "death_date", Key: "death_type_concept_id", Columns: columns("death_type_concept_id cause_concept_id cause_source_concept_id")},
	events("visit_occurrence", "visit_start_date", "visit_end_date", coded("visit"), transfers, "preceding_visit_occurrence_id"),
	events("visit_detail", "visit_detail_start_date", "visit_detail_end_date", coded("visit_detail"), transfers, "visit_occurrence_id"),
	events("condition_occurrence", "condition_start_date", "condition_end_date", coded("condition"), "condition_status_concept_id", visits),
	events("drug_exposure", "drug_exposure_start_date", "drug_exposure_end_date", coded("drug"), "route_concept_id refills quantity days_supply", visits),
	events("procedure_occurrence", "procedure_date", "procedure_end_date", coded("procedure"), "modifier_concept_id quantity", visits),
	events("device_exposure", "device_exposure_start_date", "device_exposure_end_date", coded("device"), "unit_concept_id quantity", visits),
	events("measurement", "measurement_date", coded("measurement"),
		"operator_concept_id value_as_number value_as_concept_id unit_concept_id range_low range_high", visits),
	events("observation", "observation_date", coded("observation"), "value_as_number value_as_concept_id qualifier_concept_id unit_concept_id", visits),
	events("specimen", "specimen_date", "specimen_concept_id specimen_type_concept_id quantity unit_concept_id anatomic_site_concept_id disease_status_concept_id"),
	events("condition_era", "condition_era_start_date", "condition_era_end_date condition_concept_id condition_occurrence_count"),
	events("drug_era", "drug_era_start_date", "drug_era_end_date drug_concept_id drug_exposure_count gap_days"),
	events("dose_era", "dose_era_start_date", "dose_era_end_date drug_concept_id unit_concept_id dose_value"),
}

// DomainOf returns the domain_id that the model demands of a column's concepts, if that domain has few. Otherwise it returns nothing.
func DomainOf(column string) string {
	if strings.HasSuffix(column, "_type_concept_id") {
		return "Type Concept"
	}
	return domains[strings.TrimSuffix(column, "_concept_id")]
}

var domains = map[string]string{
	"gender": "Gender", "race": "Race", "ethnicity": "Ethnicity", "visit": "Visit", "visit_detail": "Visit",
	"admitted_from": "Visit", "discharged_to": "Visit", "admitting_source": "Visit", "discharge_to": "Visit",
	"unit": "Unit", "route": "Route", "condition_status": "Condition Status", "operator": "Meas Value Operator", "payer": "Payer",
}

const (
	visits = "visit_occurrence_id visit_detail_id"
	// transfers has the names of version 5.4, and then those of 5.3.
	transfers = "admitted_from_concept_id discharged_to_concept_id admitting_source_concept_id discharge_to_concept_id"
)

func coded(domain string) string {
	return domain + "_concept_id " + domain + "_type_concept_id " + domain + "_source_concept_id"
}

func events(name, day string, others ...string) Table {
	return Table{Name: name, Day: day, Key: name + "_id", Columns: columns(name + "_id " + strings.Join(others, " "))}
}

func spans(name, others string) Table {
	start, end := name+"_start_date", name+"_end_date"
	table := events(name, "", start, end, others)
	table.Start, table.End = start, end
	return table
}

// columns takes names with space between them. The model's names show their kinds.
func columns(names string) (all []Column) {
	for name := range strings.FieldsSeq(names) {
		kind := Measure
		switch {
		case strings.HasSuffix(name, "_concept_id"):
			kind = Concept
		case strings.HasSuffix(name, "_id"):
			kind = ID
		case strings.HasSuffix(name, "_date"):
			kind = Date
		case strings.HasSuffix(name, "_count") || strings.Contains(name, "days") || name == "refills":
			kind = Count
		}
		all = append(all, Column{name, kind})
	}
	return all
}
