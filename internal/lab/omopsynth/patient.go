package omopsynth

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"ration/internal/day"
)

const (
	personTable = iota
	periodTable
	deathTable
	visitTable
	conditionTable
	drugTable
	procedureTable
	deviceTable
	measurementTable
	observationTable
	conditionEraTable
	drugEraTable
)

var patientTables = []layout{
	personTable: {"person", columns("person_id gender_concept_id year_of_birth month_of_birth day_of_birth race_concept_id ethnicity_concept_id")},
	periodTable: numbered("observation_period", "observation_period_start_date observation_period_end_date period_type_concept_id"),
	deathTable:  {"death", columns("person_id death_date death_type_concept_id cause_concept_id")},
	visitTable:  numbered("visit_occurrence", "visit_concept_id visit_start_date visit_end_date visit_type_concept_id visit_source_concept_id"),

	conditionTable: clinical("condition_occurrence", "condition", "condition_start_date", "condition_end_date"),
	drugTable:      clinical("drug_exposure", "drug", "drug_exposure_start_date", "drug_exposure_end_date days_supply quantity refills"),
	procedureTable: clinical("procedure_occurrence", "procedure", "procedure_date", ""),
	deviceTable:    clinical("device_exposure", "device", "device_exposure_start_date", "device_exposure_end_date"),

	measurementTable: clinical("measurement", "measurement", "measurement_date", "value_as_number unit_concept_id range_low range_high value_as_concept_id"),
	observationTable: clinical("observation", "observation", "observation_date", "value_as_number value_as_concept_id"),

	conditionEraTable: numbered("condition_era", "condition_concept_id condition_era_start_date condition_era_end_date condition_occurrence_count"),
	drugEraTable:      numbered("drug_era", "drug_concept_id drug_era_start_date drug_era_end_date drug_exposure_count"),
}

// numbered returns a table whose rows start with their own ID and the person's.
func numbered(name, others string) layout {
	return layout{name, columns(name + "_id person_id " + others)}
}

// clinical returns a table whose rows start as patient.record fills them in.
func clinical(name, prefix, date, others string) layout {
	return numbered(name, prefix+"_concept_id "+date+" "+prefix+"_type_concept_id "+prefix+"_source_concept_id visit_occurrence_id "+others)
}

// A patient generates one patient's rows after another.
type patient struct {
	*Database
	random
	rows tables

	id       int64
	lastID   int64       // of a row
	periods  []day.Range // in order, within the database's days and the patient's life
	diseases uint64
	// forEras has each condition, and each fill by its ingredient.
	forEras [2][]exposure
}

type exposure struct {
	concept int64
	days    day.Range
}

func newPatient(of *Database) *patient {
	return &patient{Database: of, random: newRandom(), rows: newTables(patientTables)}
}

// idsPerPatient keeps the IDs of two patients' rows apart. It is a prime, so that they don't look rounded.
const idsPerPatient = 1_000_003

func (p *patient) nextID() int64 {
	p.lastID++
	return p.lastID
}

func (p *patient) generate(number int) {
	p.id, p.lastID, p.periods = personID(number), int64(number)*idsPerPatient, p.periods[:0]
	if p.isMember(number) {
		var member Member
		member.draw(p.random, p.spec.Seed, number, p.spec.Days)
		p.start(p.spec.Seed, number, forLife)
		p.liveAs(&member)
	} else {
		p.start(p.spec.Seed, number, forLife)
		p.live()
	}
	p.start(p.spec.Seed, number, forCare)
	p.getCare()
	p.addEras(conditionEraTable, &p.forEras[conditions])
	p.addEras(drugEraTable, &p.forEras[drugs])
}

// live adds the life of a patient who is not in the study.
func (p *patient) live() {
	const oldestAtFirst, mostYears = 85, 105
	days := p.spec.Days
	born := p.dayIn(day.Range{First: days.First - oldestAtFirst*365, Last: days.Last})
	lived := day.Range{First: max(born, days.First)}
	// Gompertz's law, given that they are alive at first.
	const growth, yearlyAtBirth = 0.09, 0.00004
	age := float64(lived.First-born) / daysInYear
	dies := born + 1 + day.Day(daysInYear*min(mostYears, math.Log(math.Exp(growth*age)+growth*p.ExpFloat64()/yearlyAtBirth)/growth))
	lived.Last = min(max(dies, lived.First), days.Last)
	first := lived.First
	if p.chance(0.3) {
		first = p.dayIn(lived)
	}
	for first <= lived.Last {
		period := day.Range{First: first, Last: min(first+p.wait(yearlyDepartures), lived.Last)}
		p.periods, first = append(p.periods, period), period.Last+31+p.wait(1)
	}
	p.diseases = p.random.diseases(int(lived.First+lived.Last-2*born) / 2 / 365)
	p.addPerson(born, p.chance(0.5), lived.Last, dies <= days.Last)
	// Some take a study's drug too soon after they are first observed, and so are no new users.
	if first := p.periods[0]; p.chance(0.03) && age >= 18 {
		p.addFills(studyDrug(p.chance(0.5)), p.dayIn(day.Range{First: first.First, Last: min(first.Last, first.First+WashoutDays-1)}), first.Last, null)
	}
	for outcome, rate := range yearlyRates {
		if on := lived.First + p.wait(rate/4); p.observes(on) {
			p.addOutcome(outcome, on, on)
		}
	}
}

// liveAs adds the rows that make a patient a member of the study.
func (p *patient) liveAs(m *Member) {
	days, year := p.spec.Days, m.Index.NewYear(-m.Age)
	born, last := year+day.Day(p.IntN(365)), m.Index+day.Day(m.FollowUp)
	earliest := max(born, days.First)
	own := day.Range{First: max(earliest, m.Index-WashoutDays+1-p.wait(yearlyDepartures)), Last: last}
	if before := own.First - 31 - p.wait(1); before >= earliest {
		p.periods = append(p.periods, day.Range{First: earliest, Last: before})
	}
	p.periods = append(p.periods, own)
	if back := last + 31 + p.wait(1); !m.Dies && back <= days.Last {
		p.periods = append(p.periods, day.Range{First: back, Last: min(days.Last, back+p.wait(yearlyDepartures), born+100*365)})
		p.periods = slices.DeleteFunc(p.periods, func(period day.Range) bool { return period.Len() == 0 })
	}
	p.diseases = m.Diseases
	p.addPerson(born, m.IsFemale, last, m.Dies)
	washout := day.Range{First: m.Index - WashoutDays, Last: m.Index - 1}
	var on day.Day
	var visit int64
	for rest, count := m.Diseases, 0; rest != 0; rest, count = rest&(rest-1), count+1 {
		if count%4 == 0 {
			on = p.dayIn(washout)
			visit = p.addVisit(outpatient, on, on)
		}
		p.addCondition(p.leaf(diseaseFamily(bits.TrailingZeros64(rest))), on, visit)
	}
	if p.chance(0.1) { // an earlier event changes no later risk
		on := p.dayIn(washout)
		p.addOutcome(p.IntN(Outcomes), on, on)
	}
	stopped := p.addFills(studyDrug(m.TakesTarget), m.Index, last, p.addVisit(outpatient, m.Index, m.Index))
	if p.chance(0.1) && stopped <= last {
		p.addFills(studyDrug(!m.TakesTarget), stopped, last, null)
	}
	for outcome, after := range m.OutcomeDays {
		for on := m.Index + day.Day(after); after > 0 && on <= last; on += p.wait(m.Hazard(outcome, m.TakesTarget)) {
			p.addOutcome(outcome, on, last)
		}
	}
}

func (p *patient) observes(on day.Day) bool {
	return slices.ContainsFunc(p.periods, func(period day.Range) bool { return period.Contains(on) })
}

func (p *patient) addPerson(born day.Day, isFemale bool, last day.Day, dies bool) {
	year, month, date := born.Time().Date()
	gender := int64(male)
	if isFemale {
		gender = female
	}
	p.rows[personTable].add(p.id, gender, int64(year), int64(month), int64(date), []int64{8527, 8516, 8515, 0}[p.zipf(4)], []int64{38003564, 38003563, 0}[p.zipf(3)])
	for _, period := range p.periods {
		p.rows[periodTable].add(p.nextID(), p.id, int64(period.First), int64(period.Last), fromRecord)
	}
	if dies {
		p.rows[deathTable].add(p.id, int64(last), fromRecord, p.vocabulary.ordinary(p.random, conditions).id())
	}
}

func (p *patient) addVisit(kind int64, first, last day.Day) (id int64) {
	p.rows[visitTable].add(p.nextID(), p.id, kind, int64(first), int64(last), fromRecord, 0)
	return p.lastID
}

// record adds a row to a clinical table, with the cells of its other columns.
func (p *patient) record(table int, c concept, on day.Day, visit int64, others ...int64) {
	p.rows[table].add(p.nextID(), p.id, c.id(), int64(on), fromRecord, c.sourceID(), visit)
	p.rows[table].add(others...)
}

func (p *patient) addCondition(c concept, on day.Day, visit int64) {
	end, days := int64(null), day.Range{First: on, Last: on + 1} // as an era takes it
	if p.chance(0.4) {
		days.Last = on + day.Day(p.IntN(21))
		end = int64(days.Last)
	}
	p.record(conditionTable, c, on, visit, end)
	p.forEras[conditions] = append(p.forEras[conditions], exposure{c.id(), days})
}

func (p *patient) addOutcome(outcome int, on, last day.Day) {
	p.addCondition(p.leaf(outcomeFamily(outcome)), on, p.addVisit(inpatient, on, min(last, on+day.Day(p.IntN(7)))))
}

// addFills adds a course of a drug, most of whose fills come before the last has run out. It returns the day after it.
func (p *patient) addFills(ingredient concept, on, last day.Day, visit int64) (after day.Day) {
	form, supply, goesOn := p.leaf(ingredient), []day.Day{30, 30, 90}[p.IntN(3)], 0.8
	if ingredient.family >= studyFamilies[drugs] && p.chance(0.7) {
		supply, goesOn = day.Day(5+p.IntN(10)), 0
	}
	for {
		p.record(drugTable, form, on, visit, int64(on+supply-1), int64(supply), 100*int64(supply)*int64(1+form.slot%3), 0)
		p.forEras[drugs] = append(p.forEras[drugs], exposure{form.at(headSlot).id(), day.Range{First: on, Last: on + supply - 1}})
		next := on + supply - day.Day(p.IntN(8))
		if p.chance(0.2) {
			next += day.Day(p.IntN(60))
		}
		if !p.chance(goesOn) || next > last {
			return on + supply
		}
		on, visit = next, null
	}
}

// addEras joins the exposures to one concept that are at most 30 days apart, and empties the list.
func (p *patient) addEras(table int, list *[]exposure) {
	const longestGap = 30
	all := *list
	slices.SortFunc(all, func(a, b exposure) int {
		return cmp.Or(cmp.Compare(a.concept, b.concept), cmp.Compare(a.days.First, b.days.First))
	})
	for start, end := 0, 0; start < len(all); start = end {
		era := all[start]
		for ; end < len(all) && all[end].concept == era.concept && all[end].days.First <= era.days.Last+longestGap; end++ {
			era.days.Last = max(era.days.Last, all[end].days.Last)
		}
		p.rows[table].add(p.nextID(), p.id, era.concept, int64(era.days.First), int64(era.days.Last), int64(end-start))
	}
	*list = all[:0]
}
