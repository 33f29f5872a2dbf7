package omopsynth

import (
	"math"
	"math/bits"

	"ration/internal/day"
)

// The study compares new users of a target drug with new users of a comparator. Older and sicker patients get the target more
// often, and have more outcomes, so a crude comparison is biased against it. Age, sex and the diseases are the only confounders.
const (
	Diseases = 38
	Outcomes = 10
	// WashoutDays is the least observation before a member's first fill. Each of their diseases is recorded within those days.
	WashoutDays = 365
)

// HazardRatios has the target's effect on each outcome, given a member's covariates. It lasts whatever they take later.
var HazardRatios = [Outcomes]float64{0.75, 1, 1.5, 0.5, 1, 2, 0.9, 1.2, 1, 0.75}

// yearlyRates are those of the outcomes for an average member who takes the comparator.
var yearlyRates = [Outcomes]float64{0.024, 0.024, 0.016, 0.04, 0.008, 0.004, 0.06, 0.012, 0.1, 0.002}

const (
	yearlyDeaths     = 0.012 // likewise, and whatever the drug
	yearlyDepartures = 0.125 // whatever the covariates
	meanAge          = 60
)

// A model gives log odds or a log hazard ratio, which is about 0 for the average member.
type model struct {
	Intercept float64           `json:"intercept"`
	PerDecade float64           `json:"per_decade_over_60"`
	Female    float64           `json:"female"`
	Diseases  [Diseases]float64 `json:"diseases"`
}

var (
	// prevalences go from a half down to a fiftieth.
	prevalences = eachDisease(func(disease int) float64 { return 0.5 * math.Pow(0.04, float64(disease)/(Diseases-1)) })
	// Six diseases are strong confounders, and sixteen are weak ones.
	confounding = eachDisease(func(disease int) float64 {
		if disease%4 == 3 && disease < 24 {
			return 0.45
		}
		return 0.12 * float64(max(0, 1-disease%2-disease/32))
	})
	propensityModel, riskModel = newModel(0.35, 0.2), newModel(0.4, 0.25)
)

func eachDisease(value func(disease int) float64) (all [Diseases]float64) {
	for disease := range all {
		all[disease] = value(disease)
	}
	return all
}

func newModel(perDecade, female float64) model {
	m := model{Intercept: -female / 2, PerDecade: perDecade, Female: female, Diseases: confounding}
	for disease, effect := range m.Diseases {
		m.Intercept -= effect * prevalences[disease]
	}
	return m
}

func (m *model) of(member *Member) float64 {
	sum := m.Intercept + m.PerDecade*float64(member.Age-meanAge)/10
	if member.IsFemale {
		sum += m.Female
	}
	for rest := member.Diseases; rest != 0; rest &= rest - 1 {
		sum += m.Diseases[bits.TrailingZeros64(rest)]
	}
	return sum
}

// Frailty makes diseases come together and with age. It takes one of so many levels, a tenth of a deviation apart.
const frailtyLevels = 101

// diseaseChances has, for each level, the chance of each disease in units of 2^-32.
var diseaseChances = func() (chances [frailtyLevels][Diseases]uint32) {
	for level := range chances {
		for disease, prevalence := range prevalences {
			loading := 0.1 + 0.5*float64(disease*17%Diseases)/(Diseases-1)
			odds := prevalence / (1 - prevalence) * math.Exp(loading*float64(level-frailtyLevels/2)/10)
			chances[level][disease] = uint32(odds / (1 + odds) * (1 << 32))
		}
	}
	return chances
}()

// diseases returns a set of them, for somebody of an age.
func (r random) diseases(age int) (set uint64) {
	frailty := 0.06*float64(age-meanAge) + r.NormFloat64()
	chances := &diseaseChances[min(max(0, int(math.Round(10*frailty))+frailtyLevels/2), frailtyLevels-1)]
	for disease := 0; disease < Diseases; disease += 2 {
		draw := r.stream.Uint64()
		// A draw below its chance makes the difference negative.
		set |= (draw>>32-uint64(chances[disease]))>>63<<disease | (draw%(1<<32)-uint64(chances[disease+1]))>>63<<(disease+1)
	}
	return set
}

// A Member is a new user of one of the two drugs, as the database shows them.
type Member struct {
	PersonID int64
	Index    day.Day // of their first fill of either drug
	Age      int     // the year of Index, less that of their birth
	IsFemale bool
	Diseases uint64 // bit d is set if disease d is recorded before Index

	TakesTarget bool
	Propensity  float64 // the chance that they would
	// Risk multiplies the rates of all outcomes, and of death.
	Risk float64

	// FollowUp counts the days from Index to the end of its observation period.
	FollowUp int
	Dies     bool // on that last day
	// OutcomeDays counts the days from Index to the next event of each outcome. It is 0 if there is none within FollowUp.
	OutcomeDays [Outcomes]int
}

// Hazard returns the rate a year at which the member would have an outcome under one of the drugs.
func (m *Member) Hazard(outcome int, takesTarget bool) float64 {
	if takesTarget {
		return m.Risk * yearlyRates[outcome] * HazardRatios[outcome]
	}
	return m.Risk * yearlyRates[outcome]
}

func (m *Member) draw(r random, seed uint64, number int, days day.Range) {
	r.start(seed, number, forStudy)
	*m = Member{PersonID: personID(number), Index: r.dayIn(day.Range{First: days.First + WashoutDays, Last: days.Last - 1})}
	m.Age, m.IsFemale = min(max(30, int(math.Round(meanAge+13*r.NormFloat64()))), 90), r.chance(0.5)
	m.Diseases = r.diseases(m.Age)
	m.Propensity, m.Risk = 1/(1+math.Exp(-propensityModel.of(m))), math.Exp(riskModel.of(m))
	m.TakesTarget = r.chance(m.Propensity)
	leaves, dies := min(days.Last-m.Index, r.wait(yearlyDepartures)), r.wait(m.Risk*yearlyDeaths)
	m.FollowUp, m.Dies = int(min(leaves, dies)), dies <= leaves
	for outcome := range m.OutcomeDays {
		if after := int(r.wait(m.Hazard(outcome, m.TakesTarget))); after <= m.FollowUp {
			m.OutcomeDays[outcome] = after
		}
	}
}

func personID(number int) int64 { return int64(number) + 1 }

// Truth says what a study of a database should find. Each concept stands for itself and its descendants.
type Truth struct {
	Design     string          `json:"design"`
	Target     int64           `json:"target_concept_id"`
	Comparator int64           `json:"comparator_concept_id"`
	Diseases   [Diseases]int64 `json:"disease_concept_ids"`
	// Users counts the members of all parts who take the comparator, and then the target. So do an outcome's counts.
	Users    [2]int                 `json:"users"`
	Outcomes [Outcomes]OutcomeTruth `json:"outcomes"`

	Propensity model `json:"log_odds_of_target"`
	Risk       model `json:"log_hazard_ratio_of_covariates"`
}

// OutcomeTruth is the planted effect on one outcome, and what the members show of it.
type OutcomeTruth struct {
	Concept     int64   `json:"concept_id"`
	HazardRatio float64 `json:"hazard_ratio"`
	YearlyRate  float64 `json:"base_rate_a_year"`
	Events      [2]int  `json:"events"`
	DaysAtRisk  [2]int  `json:"days_at_risk"`
}

const design = "A member's index is their first fill of either drug, at least 365 days into an observation period. " +
	"Age is the year of the index less the year of birth, and a disease counts if it is recorded before the index. " +
	"Follow-up runs from the day after the index to the outcome or the end of that period. " +
	"Each hazard ratio is that of the target against the comparator, given age, sex and the diseases."

// Truth draws the members of all parts.
func (d *Database) Truth() Truth {
	truth := Truth{Design: design, Target: studyDrug(true).id(), Comparator: studyDrug(false).id(), Propensity: propensityModel, Risk: riskModel}
	for disease := range truth.Diseases {
		truth.Diseases[disease] = diseaseFamily(disease).id()
	}
	for outcome := range truth.Outcomes {
		truth.Outcomes[outcome] = OutcomeTruth{Concept: outcomeFamily(outcome).id(), HazardRatio: HazardRatios[outcome], YearlyRate: yearlyRates[outcome]}
	}
	var member Member
	for random, number := newRandom(), 0; number < d.spec.Patients; number++ {
		if !d.isMember(number) {
			continue
		}
		arm := 0
		if member.draw(random, d.spec.Seed, number, d.spec.Days); member.TakesTarget {
			arm = 1
		}
		truth.Users[arm]++
		for outcome, days := range member.OutcomeDays {
			found := &truth.Outcomes[outcome]
			if days == 0 {
				days = member.FollowUp
			} else {
				found.Events[arm]++
			}
			found.DaysAtRisk[arm] += days
		}
	}
	return truth
}
