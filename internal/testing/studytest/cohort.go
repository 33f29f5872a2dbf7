package studytest

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// A Cohort is new users of two drugs, followed for up to Days. Older and sicker patients get the second more often, and have the outcome
// more often too. That drug multiplies the outcome's hazard by HazardRatio.
type Cohort struct {
	// Covariates are age, sex and 38 diseases, from common to rare.
	Covariates                    []Column
	Arm, Band, Time, Event, Death Column
	// Pressure is a number that rises with the same covariates, and is 4 lower under the second drug.
	Pressure Column
}

// What is planted in a Cohort.
const (
	Days        = 1095
	HazardRatio = 0.75
	diseases    = 38

	meanAge, yearlyHazard                            = 60, 0.024
	usualPressure, pressureByRisk, pressureUnderDrug = 135, 10, -4
)

// effectsOf returns the log odds ratio of a covariate for the second drug, and its log hazard ratio for the outcome. That of age is for a year.
func effectsOf(covariate int) (onArm, onOutcome float64) {
	switch disease := covariate - 2; {
	case covariate == 0:
		return 0.035, 0.04
	case covariate == 1:
		return 0.2, 0.25
	case disease%4 == 3 && disease < 24:
		return 0.45, 0.45
	case disease%2 == 0:
		return 0.12, 0.12
	}
	return 0, 0
}

// NewCohort draws some patients.
func NewCohort(patients int, random *rand.Rand) Cohort {
	const yearlyDeaths, meanYearsFollowed = 0.02, 8
	list := func() []int64 { return make([]int64, patients) }
	c := Cohort{
		Covariates: []Column{Number("age", 20, 100, list()), Test("male", list())},
		Arm:        Test("arm", list()), Band: Text("band", []string{"1 young", "2 middle", "3 old"}, list()),
		Time: Number("days", 0, Days, list()), Event: Test("event", list()), Death: Test("death", list()), Pressure: Number("pressure", 80, 200, list()),
	}
	for disease := range diseases {
		c.Covariates = append(c.Covariates, Test(fmt.Sprint("disease_", disease), list()))
	}
	var means, onArm, onOutcome, odds [2 + diseases]float64
	for i := range means {
		onArm[i], onOutcome[i] = effectsOf(i)
		means[i], odds[i] = meanOf(i), meanOf(i)/(1-meanOf(i))
	}
	draw := func(odds float64) int64 { return truth(random.Float64()*(1+odds) < odds) }
	for p := range patients {
		age := min(max(math.Round(meanAge+13*random.NormFloat64()), 20), 100)
		c.Covariates[0].Values[p], c.Covariates[1].Values[p], c.Band.Values[p] = int64(age), draw(1), truth(age >= 55)+truth(age >= 70)
		frailty := math.Exp(0.35 * (0.06*(age-meanAge) + random.NormFloat64()))
		var toArm, toOutcome float64
		for i, mean := range means {
			value := &c.Covariates[i].Values[p]
			if i >= 2 {
				*value = draw(frailty * odds[i])
			}
			toArm, toOutcome = toArm+onArm[i]*(float64(*value)-mean), toOutcome+onOutcome[i]*(float64(*value)-mean)
		}
		c.Arm.Values[p] = draw(math.Exp(toArm))
		c.Pressure.Values[p] = int64(min(max(math.Round(usualPressure+pressureByRisk*toOutcome+pressureUnderDrug*float64(c.Arm.Values[p])+14*random.NormFloat64()), 80), 200))
		outcome := random.ExpFloat64() / (yearlyHazard * math.Exp(toOutcome) * []float64{1, HazardRatio}[c.Arm.Values[p]])
		death, leaving := random.ExpFloat64()/yearlyDeaths, min(Days/365.25, meanYearsFollowed*random.ExpFloat64())
		end := min(outcome, death, leaving)
		c.Time.Values[p], c.Event.Values[p], c.Death.Values[p] = min(Days, int64(math.Ceil(end*365.25))), truth(end == outcome), truth(end == death)
	}
	return c
}

func truth(is bool) int64 {
	if is {
		return 1
	}
	return 0
}

// Calls returns each statistic of the cohort.
func (c Cohort) Calls() []Call {
	adjusted := func(name string, columns ...Column) Call {
		for _, covariate := range c.Covariates {
			columns = append(columns, covariate.As("covariates"))
		}
		return Call{Name: name, Columns: columns}
	}
	by, time, event := c.Arm.As("by"), c.Time.As("time"), c.Event.As("event")
	return []Call{
		adjusted("table_one", by),
		{Name: "incidence_rate", Columns: []Column{by, time, event, c.Band.As("strata")}, Settings: map[string][]float64{"weights": {5, 3, 2}}},
		{Name: "kaplan_meier", Columns: []Column{by, time, event, c.Death.As("competing")}, Settings: map[string][]float64{"every": {90}}},
		adjusted("adjusted_effect", c.Arm.As("treatment"), time, event),
		adjusted("logistic_regression", c.Arm.As("outcome")),
		adjusted("poisson_regression", c.Event.As("outcome"), time, c.Arm.As("covariates")),
		adjusted("linear_regression", c.Pressure.As("outcome"), c.Arm.As("covariates")),
	}
}

// meanOf returns the value of a covariate at which it adds nothing to a patient's risks. It is near the mean.
func meanOf(covariate int) float64 {
	if covariate == 0 {
		return meanAge
	}
	return 0.5 * math.Pow(0.04, float64(max(0, covariate-2))/(diseases-1))
}

// planted returns the true value of a cell that shows a part of the made-up model. A row's term is its first text.
func (c Cohort) planted(statistic, column, term string) (value float64, isPlanted bool) {
	if column != "coefficient" {
		return HazardRatio, statistic == "adjusted_effect" && column == "rate_ratio"
	}
	var onArm, onOutcome float64
	for i, covariate := range c.Covariates {
		times := float64(truth(term == covariate.Name)) - float64(truth(term == "intercept"))*meanOf(i)
		toArm, toOutcome := effectsOf(i)
		onArm, onOutcome = onArm+times*toArm, onOutcome+times*toOutcome
	}
	switch statistic {
	case "logistic_regression":
		return onArm, true
	case "poisson_regression":
		return onOutcome + map[string]float64{"intercept": math.Log(yearlyHazard), c.Arm.Name: math.Log(HazardRatio)}[term], true
	}
	return pressureByRisk*onOutcome + map[string]float64{"intercept": usualPressure, c.Arm.Name: pressureUnderDrug}[term], true
}
