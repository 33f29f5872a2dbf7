package atlas_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/vocabularytest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func jsonOf(definition object) string { return string(must(json.Marshal(definition))) }

const concepts = vocabularytest.Made(60)

var (
	tenYears = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	// Events lie on so few days that windows often hold some. A year ends among them.
	firstEvent, eventDays = int(day.Date(2025, 12, 10)), 45
)

// A table is what the tests know of one kind of criterion.
type table struct {
	name, prefix, start, end string
	needsEnd                 bool // or else an event with no end lasts its days of supply, or one day
	typeField, sourceField   string
	columns, attributes      string // beyond those that follow from the prefix
}

func (t table) concept() string { return t.prefix + "_concept_id" }

const clinical = "OccurrenceStartDate Age Gender GenderCS VisitType "

var tables = map[string]table{
	"ConditionOccurrence": {
		"condition_occurrence", "condition", "condition_start_date", "condition_end_date", false, "ConditionType", "ConditionSourceConcept",
		"visit_occurrence_id", clinical + "OccurrenceEndDate",
	},
	"DrugExposure": {
		"drug_exposure", "drug", "drug_exposure_start_date", "drug_exposure_end_date", false, "DrugType", "DrugSourceConcept",
		"visit_occurrence_id days_supply", clinical + "DaysSupply",
	},
	"Measurement": {
		"measurement", "measurement", "measurement_date", "", false, "MeasurementType", "MeasurementSourceConcept",
		"visit_occurrence_id value_as_number range_low range_high unit_concept_id value_as_concept_id", clinical + "ValueAsNumber RangeHighRatio Unit Abnormal",
	},
	"VisitOccurrence": {
		"visit_occurrence", "visit", "visit_start_date", "visit_end_date", true, "VisitType", "VisitSourceConcept",
		"visit_occurrence_id", "OccurrenceEndDate VisitLength Age",
	},
	"DrugEra":           {"drug_era", "drug", "drug_era_start_date", "drug_era_end_date", true, "", "", "drug_exposure_count", "EraStartDate EraEndDate EraLength OccurrenceCount AgeAtEnd"},
	"Death":             {"death", "cause", "death_date", "", false, "", "DeathSourceConcept", "", "OccurrenceStartDate Gender"},
	"ObservationPeriod": {"observation_period", "period_type", "observation_period_start_date", "observation_period_end_date", true, "", "", "", "PeriodStartDate PeriodLength AgeAtStart"},
}

var kinds = slices.Sorted(maps.Keys(tables))

// cdm has the real cap, and the limits of a large hospital.
var cdm = func() *schema.Dataset {
	text := `
name: cdm
cap: {epsilon: 10, delta: 1.0e-7}
unit: {column: person_id, days_per_year: 104, burst: 45, patient_share: 0.5}
vocabulary: {concept: unread.csv}
tables:
  person:
    one_row_per: patient
    columns: {gender_concept_id: {type: concept}, race_concept_id: {type: concept}, year_of_birth: {type: integer, min: 1900, max: 2099}}
`
	for _, kind := range kinds {
		t := tables[kind]
		columns := strings.Fields(fmt.Sprintf("%s %s %s_source_concept_id %[3]s_type_concept_id %s", t.end, t.concept(), t.prefix, t.columns))
		if kind == "ObservationPeriod" {
			text += fmt.Sprintf("  %s:\n    span: {start: %s, end: %s, overlap: false}\n    rows_per_year: 3\n    columns:\n", t.name, t.start, t.end)
			columns = append(columns, t.start)
		} else {
			text += fmt.Sprintf("  %s:\n    day: {column: %s}\n    rows_per_day: %d\n    columns:\n", t.name, t.start, map[bool]int{false: 8, true: 64}[kind == "Measurement"])
		}
		for _, name := range columns {
			text += fmt.Sprintf("      %s: {type: %s}\n", name, typeOf(name))
		}
	}
	dataset := must(schema.ParseDataset([]byte(text)))
	dataset.Vocabulary = concepts.Declared()
	for _, table := range dataset.Tables {
		table.ReservesShapes = true
	}
	return dataset
}()

func typeOf(column string) string {
	switch {
	case strings.HasSuffix(column, "concept_id"):
		return "concept"
	case strings.HasSuffix(column, "_id"):
		return "id"
	case strings.HasSuffix(column, "_date"):
		return "date, min: 1900-01-01, max: 2099-12-31, nullable: true"
	case strings.HasPrefix(column, "range") || column == "value_as_number":
		return "decimal, min: 0, max: 1000, places: 1, nullable: true"
	}
	return "integer, min: 0, max: 1000, nullable: true"
}

// A maker draws persons and definitions.
type maker struct{ *rand.Rand }

func oneOf[T any](m maker, choices ...T) T { return choices[m.IntN(len(choices))] }

func several[T any](count int, draw func() T) []T {
	list := make([]T, count)
	for i := range list {
		list[i] = draw()
	}
	return list
}

func (m maker) odds(one int) bool { return m.IntN(one) == 0 }

func (m maker) day() int { return firstEvent + m.IntN(eventDays) }

// concept draws a parent, a child or a retired concept, and kind one of a few that lists name.
func (m maker) concept() int {
	return concepts.ID(oneOf(m, 1, 2, 3, 17, 18, 19, 20, 21, 33, 36, 43, 50))
}

func (m maker) kind() int { return concepts.ID(1 + m.IntN(3)) }

func (m maker) person() person {
	p := person{}
	if !m.odds(20) {
		p["person"] = []row{{"gender_concept_id": m.kind(), "race_concept_id": m.kind(), "year_of_birth": 2020 + m.IntN(6)}}
	}
	for start, left := firstEvent-oneOf(m, 400, 20, 0, -5), oneOf(m, 0, 1, 1, 1, 2, 2, 3); left > 0; left-- {
		end := max(start, firstEvent) + m.IntN(eventDays) + oneOf(m, 0, 30)/left
		p["observation_period"] = append(p["observation_period"], row{"observation_period_start_date": start, "observation_period_end_date": end, "period_type_concept_id": m.kind()})
		start = end + 1 + m.IntN(3)
	}
	for _, kind := range slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return kind == "ObservationPeriod" }) {
		t := tables[kind]
		for visit := range map[bool]int{false: m.IntN(8), true: m.IntN(2)}[kind == "Death"] {
			r := row{t.start: m.day(), t.concept(): m.concept(), t.prefix + "_source_concept_id": m.concept(), t.prefix + "_type_concept_id": m.kind()}
			if visit > 0 && m.odds(4) {
				r[t.start] = p[t.name][visit-1][t.start]
			}
			if t.end != "" && !m.odds(4) {
				r[t.end] = r[t.start] + oneOf(m, 0, 1, 2, 5, 12)
			}
			for column := range strings.FieldsSeq(t.columns) {
				switch {
				case column == "visit_occurrence_id" && kind == "VisitOccurrence":
					r[column], r[t.concept()] = 1+visit, m.kind()
				case m.odds(5):
				case strings.HasSuffix(column, "concept_id"):
					r[column] = m.kind()
				case strings.HasPrefix(typeOf(column), "decimal"):
					r[column] = 5 * m.IntN(9)
				default:
					r[column] = 1 + m.IntN(4)
				}
			}
			p[t.name] = append(p[t.name], r)
		}
	}
	return p
}

// store adds a person's rows as loading would.
func store(rows cohort.Memory, number uint32, p person) {
	for position, t := range cdm.Tables {
		for _, r := range p[t.Name] {
			stored := cohort.Row{Patient: number, Day: day.Day(r[t.Day.Column])}
			for _, column := range t.Columns {
				code := column.Null()
				if value, known := r[column.Name]; known {
					code = uint32(int64(value) - column.Min)
				}
				stored.Codes = append(stored.Codes, code)
			}
			if !t.HasSpans() {
				rows[position] = append(rows[position], stored)
				continue
			}
			for stored.Day = day.Day(r[t.Day.Span.Start]).NewYear(0); int(stored.Day) <= r[t.Day.Span.End]; stored.Day = stored.Day.NewYear(1) {
				rows[position] = append(rows[position], stored)
			}
		}
	}
}

const conceptSets = 3

func (m maker) definition() object {
	limit := func() object { return object{"Type": oneOf(m, "All", "All", "All", "First", "Last")} }
	d := object{
		"PrimaryCriteria": object{
			"CriteriaList":         several(oneOf(m, 1, 1, 2, 3), func() object { return m.criterion(1) }),
			"ObservationWindow":    object{"PriorDays": oneOf(m, 0, 0, 10), "PostDays": oneOf(m, 0, 0, 7)},
			"PrimaryCriteriaLimit": limit(),
		},
		"QualifiedLimit": limit(), "ExpressionLimit": limit(),
		"InclusionRules":    several(oneOf(m, 0, 1, 1, 2), func() object { return object{"name": "it's\na rule", "expression": m.group(1)} }),
		"CensoringCriteria": several(oneOf(m, 0, 0, 1, 2), func() object { return m.criterion(0) }),
		"CollapseSettings":  object{"CollapseType": "ERA", "EraPad": oneOf(m, 0, 1, 5)},
		"EndStrategy": oneOf(m, nil,
			object{"DateOffset": object{"DateField": oneOf(m, "StartDate", "EndDate"), "Offset": oneOf(m, 0, 0, 3, -1)}},
			object{"DateOffset": object{"DateField": "EndDate", "Offset": 1}},
			object{"CustomEra": object{"DrugCodesetId": m.IntN(conceptSets), "GapDays": m.IntN(5), "Offset": m.IntN(4), "DaysSupplyOverride": oneOf[any](m, nil, nil, 6)}}),
	}
	var sets []object
	for id := range conceptSets {
		items := []object{{"concept": object{"CONCEPT_ID": concepts.ID(oneOf(m, 0, 0, 1, 2))}, "includeDescendants": true, "includeMapped": m.odds(2)}}
		items = append(items, several(m.IntN(3), func() object {
			return object{"concept": object{"CONCEPT_ID": m.concept()}, "includeDescendants": m.odds(4), "includeMapped": m.odds(2), "isExcluded": m.odds(2)}
		})...)
		sets = append(sets, object{"id": id, "name": "*/ a set --", "expression": object{"items": items}})
	}
	if d["ConceptSets"] = sets; m.odds(4) {
		d["AdditionalCriteria"] = m.group(1)
	}
	if m.odds(5) {
		d["CensorWindow"] = object{"StartDate": dateText(firstEvent + 8), "EndDate": dateText(firstEvent + eventDays - 8)}
	}
	return d
}

func (m maker) criterion(depth int) object {
	kind := oneOf(m, append(kinds, "ConditionOccurrence", "ConditionOccurrence", "DrugExposure")...)
	t, o := tables[kind], object{}
	switch {
	case kind == "ObservationPeriod" && depth == 0 && m.odds(2):
		from := m.day()
		o["UserDefinedPeriod"] = object{"StartDate": dateText(from), "EndDate": dateText(from + m.IntN(5))}
	case kind != "ObservationPeriod" && !m.odds(4):
		o["CodesetId"] = m.IntN(conceptSets)
	}
	if t.sourceField != "" && m.odds(8) {
		o[t.sourceField] = m.IntN(conceptSets)
	}
	if t.typeField != "" && m.odds(8) {
		o[t.typeField], o[t.typeField+"Exclude"] = m.attribute("Unit"), m.odds(2)
	}
	if name := oneOf(m, strings.Fields(t.attributes)...); m.odds(2) {
		o[name] = m.attribute(name)
	}
	if kind != "Death" && m.odds(7) {
		o["First"] = true
	}
	if kind != "ObservationPeriod" && m.odds(8) {
		o["DateAdjustment"] = object{"StartOffset": m.IntN(5) - 2, "EndOffset": m.IntN(5), "EndWith": oneOf(m, "START_DATE", "END_DATE")}
	}
	if depth > 0 && m.odds(5) {
		o["CorrelatedCriteria"] = m.group(depth - 1)
	}
	return object{kind: o}
}

func (m maker) attribute(name string) any {
	operator := oneOf(m, "lt", "lte", "eq", "!eq", "gt", "gte", "bt", "!bt")
	switch name {
	case "Gender", "Race", "VisitType", "Unit":
		return several(2, func() object { return object{"CONCEPT_ID": m.kind(), "CONCEPT_NAME": "A kind"} })
	case "GenderCS":
		if m.odds(3) {
			return object{"IsExclusion": m.odds(2)}
		}
		return object{"CodesetId": m.IntN(conceptSets), "IsExclusion": m.odds(4)}
	case "Abnormal":
		return true
	}
	if from := m.day(); strings.HasSuffix(name, "Date") {
		return object{"Op": operator, "Value": dateText(from), "Extent": dateText(from + 20)}
	}
	return object{"Op": operator, "Value": 1 + m.IntN(2), "Extent": 3}
}

func (m maker) group(depth int) object {
	g := object{"Type": oneOf(m, "ALL", "ANY", "ANY", "AT_LEAST", "AT_MOST"), "Count": oneOf(m, 0, 1, 1, 1, 2)}
	g["CriteriaList"] = several(oneOf(m, 1, 1, 2), func() object { return m.correlated(depth) })
	if name := oneOf(m, "Age", "Gender", "Race", "OccurrenceStartDate", "OccurrenceEndDate"); m.odds(4) {
		g["DemographicCriteriaList"] = []object{{name: m.attribute(name)}}
	}
	if depth > 0 && m.odds(5) {
		g["Groups"] = []object{oneOf(m, m.group(depth-1), m.group(depth-1), object{"Type": "ANY"})}
	}
	return g
}

func (m maker) correlated(depth int) object {
	window := func() object {
		end := func(side int) object {
			return oneOf(m, object{"Coeff": side}, object{"Coeff": side, "Days": 0}, object{"Coeff": side, "Days": 5 + m.IntN(15)}, object{"Coeff": oneOf(m, side, -side), "Days": m.IntN(4)})
		}
		return object{"Start": end(-1), "End": end(1), "UseIndexEnd": m.odds(8), "UseEventEnd": oneOf[any](m, nil, nil, nil, nil, nil, false, false, true)}
	}
	occurrence := object{"Type": oneOf(m, 0, 1, 2, 2, 2), "Count": oneOf(m, 0, 0, 1, 1, 1, 1, 2, 3)}
	rule := object{"Criteria": m.criterion(depth), "StartWindow": window(), "Occurrence": occurrence, "IgnoreObservationPeriod": m.odds(3)}
	if m.odds(4) {
		occurrence["IsDistinct"], occurrence["CountColumn"] = true, oneOf[any](m, nil, "DOMAIN_CONCEPT", "START_DATE")
		if child(rule, "Criteria")["ConditionOccurrence"] != nil && m.odds(2) {
			occurrence["CountColumn"] = "VISIT_ID"
		}
	}
	if m.odds(6) {
		rule["EndWindow"] = window()
	}
	if m.odds(12) {
		rule["RestrictVisit"] = true
	}
	return rule
}
