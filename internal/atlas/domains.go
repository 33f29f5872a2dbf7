package atlas

import "slices"

// A domain is a kind of criterion, and the table that it reads.
type domain struct {
	table string
	// start is a column. An event ends on the first of its ends that is not NULL.
	start string
	ends  []end
	// concept is what CodesetId tests, and what a distinct count counts unless it says otherwise.
	concept    string
	attributes []attribute
	// isPeriod says that the criterion has no CodesetId, and may have a UserDefinedPeriod.
	isPeriod bool
}

// An end is a column of dates, or a number of days after the start. That number is a column, or else 1.
type end struct {
	column  string
	isAdded bool
}

var nextDay = end{isAdded: true}

// An attribute is a field of a criterion that tests one value.
type attribute struct {
	field string
	test  test
	// value is a column, or one of the constants below.
	value string
}

type test uint8

const (
	wholeRange test = iota
	decimalRange
	dateRange
	textPattern
	conceptList  // or a concept set, in the field's twin whose name ends in CS
	typeList     // the same, and the twin whose name ends in Exclude inverts the list
	conceptSetID // the field has the ID of a concept set
	ratioRange   // of value_as_number to the column
	abnormal
	unavailable // the value names a table that belongs to no patient, which a dataset can't have
)

// Values that are not a column of the criterion's own table.
const (
	startDate  = "the start"
	endDate    = "the end"
	length     = "the days from the start to the end"
	ageAtStart = "the age at the start"
	ageAtEnd   = "the age at the end"
	gender     = "person.gender_concept_id"
	race       = "person.race_concept_id"
	ethnicity  = "person.ethnicity_concept_id"
	visitType  = "visit_occurrence.visit_concept_id"
)

var (
	starts       = []attribute{{"OccurrenceStartDate", dateRange, startDate}}
	ends         = []attribute{{"OccurrenceEndDate", dateRange, endDate}}
	ofPerson     = []attribute{{"Age", wholeRange, ageAtStart}, {"Gender", conceptList, gender}}
	ofProvider   = []attribute{{"ProviderSpecialty", unavailable, "provider"}}
	ofCareSite   = []attribute{{"PlaceOfService", unavailable, "care_site"}, {"PlaceOfServiceLocation", unavailable, "location"}}
	ofClinical   = slices.Concat(starts, ofPerson, ofProvider, []attribute{{"VisitType", conceptList, visitType}})
	ofAges       = []attribute{{"AgeAtStart", wholeRange, ageAtStart}, {"AgeAtEnd", wholeRange, ageAtEnd}, {"Gender", conceptList, gender}}
	ofEra        = with(ofAges, attribute{"EraStartDate", dateRange, startDate}, attribute{"EraEndDate", dateRange, endDate}, attribute{"EraLength", wholeRange, length})
	ofPeriod     = with(ofAges, attribute{"PeriodStartDate", dateRange, startDate}, attribute{"PeriodEndDate", dateRange, endDate}, attribute{"PeriodLength", wholeRange, length})
	ofResult     = []attribute{{"ValueAsNumber", decimalRange, "value_as_number"}, {"ValueAsConcept", conceptList, "value_as_concept_id"}, {"Unit", conceptList, "unit_concept_id"}}
	demographics = slices.Concat(starts, ends, ofPerson, []attribute{{"Race", conceptList, race}, {"Ethnicity", conceptList, ethnicity}})
)

func with(list []attribute, more ...attribute) []attribute { return slices.Concat(list, more) }

var domains = map[string]*domain{
	"ConditionOccurrence": {
		table: "condition_occurrence", start: "condition_start_date", ends: []end{{column: "condition_end_date"}, nextDay}, concept: "condition_concept_id",
		attributes: slices.Concat(ofClinical, ends, []attribute{
			{"ConditionType", typeList, "condition_type_concept_id"},
			{"ConditionStatus", conceptList, "condition_status_concept_id"},
			{"StopReason", textPattern, "stop_reason"},
			{"ConditionSourceConcept", conceptSetID, "condition_source_concept_id"},
		}),
	},
	"DrugExposure": {
		table: "drug_exposure", start: "drug_exposure_start_date", ends: []end{{column: "drug_exposure_end_date"}, {"days_supply", true}, nextDay}, concept: "drug_concept_id",
		attributes: slices.Concat(ofClinical, ends, []attribute{
			{"DrugType", typeList, "drug_type_concept_id"},
			{"StopReason", textPattern, "stop_reason"},
			{"Refills", wholeRange, "refills"},
			{"Quantity", decimalRange, "quantity"},
			{"DaysSupply", wholeRange, "days_supply"},
			{"RouteConcept", conceptList, "route_concept_id"},
			{"EffectiveDrugDose", decimalRange, "effective_drug_dose"},
			{"DoseUnit", conceptList, "dose_unit_concept_id"},
			{"LotNumber", textPattern, "lot_number"},
			{"DrugSourceConcept", conceptSetID, "drug_source_concept_id"},
		}),
	},
	"ProcedureOccurrence": {
		table: "procedure_occurrence", start: "procedure_date", ends: []end{nextDay}, concept: "procedure_concept_id",
		attributes: slices.Concat(ofClinical, []attribute{
			{"ProcedureType", typeList, "procedure_type_concept_id"},
			{"Modifier", conceptList, "modifier_concept_id"},
			{"Quantity", wholeRange, "quantity"},
			{"ProcedureSourceConcept", conceptSetID, "procedure_source_concept_id"},
		}),
	},
	"DeviceExposure": {
		table: "device_exposure", start: "device_exposure_start_date", ends: []end{{column: "device_exposure_end_date"}, nextDay}, concept: "device_concept_id",
		attributes: slices.Concat(ofClinical, ends, []attribute{
			{"DeviceType", typeList, "device_type_concept_id"},
			{"UniqueDeviceId", textPattern, "unique_device_id"},
			{"Quantity", wholeRange, "quantity"},
			{"DeviceSourceConcept", conceptSetID, "device_source_concept_id"},
		}),
	},
	"Measurement": {
		table: "measurement", start: "measurement_date", ends: []end{nextDay}, concept: "measurement_concept_id",
		attributes: slices.Concat(ofClinical, ofResult, []attribute{
			{"MeasurementType", typeList, "measurement_type_concept_id"},
			{"Operator", conceptList, "operator_concept_id"},
			{"RangeLow", decimalRange, "range_low"},
			{"RangeHigh", decimalRange, "range_high"},
			{"RangeLowRatio", ratioRange, "range_low"},
			{"RangeHighRatio", ratioRange, "range_high"},
			{"Abnormal", abnormal, "value_as_number"},
			{"MeasurementSourceConcept", conceptSetID, "measurement_source_concept_id"},
		}),
	},
	"Observation": {
		table: "observation", start: "observation_date", ends: []end{nextDay}, concept: "observation_concept_id",
		attributes: slices.Concat(ofClinical, ofResult, []attribute{
			{"ObservationType", typeList, "observation_type_concept_id"},
			{"ValueAsString", textPattern, "value_as_string"},
			{"Qualifier", conceptList, "qualifier_concept_id"},
			{"ObservationSourceConcept", conceptSetID, "observation_source_concept_id"},
		}),
	},
	"Specimen": {
		table: "specimen", start: "specimen_date", ends: []end{nextDay}, concept: "specimen_concept_id",
		attributes: slices.Concat(starts, ofPerson, []attribute{
			{"SpecimenType", typeList, "specimen_type_concept_id"},
			{"Quantity", decimalRange, "quantity"},
			{"Unit", conceptList, "unit_concept_id"},
			{"AnatomicSite", conceptList, "anatomic_site_concept_id"},
			{"DiseaseStatus", conceptList, "disease_status_concept_id"},
			{"SourceId", textPattern, "specimen_source_id"},
			{"SpecimenSourceConcept", conceptSetID, "specimen_source_concept_id"},
		}),
	},
	"Death": {
		table: "death", start: "death_date", ends: []end{nextDay}, concept: "cause_concept_id",
		attributes: slices.Concat(starts, ofPerson, []attribute{
			{"DeathType", typeList, "death_type_concept_id"},
			{"DeathSourceConcept", conceptSetID, "cause_source_concept_id"},
		}),
	},
	"VisitOccurrence": {
		table: "visit_occurrence", start: "visit_start_date", ends: []end{{column: "visit_end_date"}}, concept: "visit_concept_id",
		attributes: slices.Concat(starts, ends, ofPerson, ofProvider, ofCareSite, []attribute{
			{"VisitType", typeList, "visit_type_concept_id"},
			{"VisitLength", wholeRange, length},
			{"VisitSourceConcept", conceptSetID, "visit_source_concept_id"},
		}),
	},
	"VisitDetail": {
		table: "visit_detail", start: "visit_detail_start_date", ends: []end{{column: "visit_detail_end_date"}}, concept: "visit_detail_concept_id",
		attributes: slices.Concat(ofPerson, ofProvider, ofCareSite, []attribute{
			{"VisitDetailStartDate", dateRange, startDate},
			{"VisitDetailEndDate", dateRange, endDate},
			{"VisitDetailType", typeList, "visit_detail_type_concept_id"},
			{"VisitDetailLength", wholeRange, length},
			{"VisitDetailSourceConcept", conceptSetID, "visit_detail_source_concept_id"},
		}),
	},
	"ConditionEra": {
		table: "condition_era", start: "condition_era_start_date", ends: []end{{column: "condition_era_end_date"}}, concept: "condition_concept_id",
		attributes: with(ofEra, attribute{"OccurrenceCount", wholeRange, "condition_occurrence_count"}),
	},
	"DrugEra": {
		table: "drug_era", start: "drug_era_start_date", ends: []end{{column: "drug_era_end_date"}}, concept: "drug_concept_id",
		attributes: with(ofEra, attribute{"OccurrenceCount", wholeRange, "drug_exposure_count"}, attribute{"GapDays", wholeRange, "gap_days"}),
	},
	"DoseEra": {
		table: "dose_era", start: "dose_era_start_date", ends: []end{{column: "dose_era_end_date"}}, concept: "drug_concept_id",
		attributes: with(ofEra, attribute{"Unit", conceptList, "unit_concept_id"}, attribute{"DoseValue", decimalRange, "dose_value"}),
	},
	"ObservationPeriod": {
		table: "observation_period", start: "observation_period_start_date", ends: []end{{column: "observation_period_end_date"}}, concept: "period_type_concept_id", isPeriod: true,
		attributes: with(ofPeriod, attribute{"PeriodType", conceptList, "period_type_concept_id"}),
	},
	"PayerPlanPeriod": {
		table: "payer_plan_period", start: "payer_plan_period_start_date", ends: []end{{column: "payer_plan_period_end_date"}}, concept: "payer_concept_id", isPeriod: true,
		attributes: slices.Concat(ofPeriod, []attribute{
			{"PayerConcept", conceptSetID, "payer_concept_id"},
			{"PlanConcept", conceptSetID, "plan_concept_id"},
			{"SponsorConcept", conceptSetID, "sponsor_concept_id"},
			{"StopReasonConcept", conceptSetID, "stop_reason_concept_id"},
			{"PayerSourceConcept", conceptSetID, "payer_source_concept_id"},
			{"PlanSourceConcept", conceptSetID, "plan_source_concept_id"},
			{"SponsorSourceConcept", conceptSetID, "sponsor_source_concept_id"},
			{"StopReasonSourceConcept", conceptSetID, "stop_reason_source_concept_id"},
		}),
	},
}
