package study_test

import (
	"math"
	"math/rand/v2"

	"ration/internal/cohort"
)

// A world is a made-up population that is awkward in several ways at once. Its effects are logarithms of ratios.
type world struct {
	Patients int
	// Treated, Sick and Risk are about the shares that have the drug, a disease, and the outcome within the Horizon.
	Treated, Sick, Risk    float64
	ByDrug, BySick, ByAge  float64
	Confounding            float64
	Hazard, Censoring      string
	Horizon, DeclaredDays  int64
	Sites, DeclaredSites   int
	Missing, AlreadyHadIt  float64
	Spread, SpreadOfArm    float64
	IsSkewed, CountsEvents bool
	DeclaredAmount         int64
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newWorld(random *rand.Rand) world {
	w := world{
		Patients: oneOf(random, 10_000, 20_000, 20_000, 40_000),
		Treated:  oneOf(random, 0.01, 0.03, 0.1, 0.3, 0.5, 0.5, 0.9), Sick: oneOf(random, 0.007, 0.03, 0.2), Risk: oneOf(random, 0.005, 0.02, 0.1, 0.3, 0.8),
		ByDrug: oneOf(random, 0, 0, -0.7, 0.7, 2), BySick: oneOf(random, 0.5, 2, 4), ByAge: oneOf(random, 0, 0.4, 0.8), Confounding: oneOf(random, 0.3, 1),
		Hazard:    oneOf(random, "constant", "falling", "frail"),
		Censoring: oneOf(random, "none", "even", "heavy", "supplies of 30", "supplies of 28", "day 0"),
		Horizon:   oneOf[int64](random, 30, 90, 365, 730, 1095),
		Sites:     oneOf(random, 1, 3, 3), Missing: oneOf(random, 0, 0.1), AlreadyHadIt: oneOf(random, 0, 0, 1.0),
		Spread: oneOf(random, 3.0, 14), SpreadOfArm: oneOf(random, 1, 4, 0.25), IsSkewed: oneOf(random, false, false, true), CountsEvents: oneOf(random, false, false, true),
		DeclaredAmount: oneOf[int64](random, 600, 2000),
	}
	w.DeclaredDays, w.DeclaredSites = min(w.Horizon*oneOf[int64](random, 1, 1, 2, 20), 1825), max(2, w.Sites*oneOf(random, 1, 1, 4))
	return w
}

// A person's first fields are what a statistic sees.
type person struct {
	age, sick, site, drug, days, event, outcome, count, amount int64

	trueAge    int64
	propensity float64
	failsOn    int64 // whether or not that was seen
}

func logit(p float64) float64 { return math.Log(p / (1 - p)) }

const usualAmount, amountByEffect = 200, 8

func (w world) dailyHazard() float64 { return -math.Log(1-w.Risk) / float64(w.Horizon) }

func (w world) person(d dice) (p person) {
	p.trueAge, p.sick, p.site = int64(min(max(d.about(60, 13), 20), 99)), int64(d.chance(w.Sick)), d.Int64N(int64(w.Sites))
	if p.age = p.trueAge; d.Float64() < w.Missing {
		p.age = cohort.Null
	}
	older := float64(p.trueAge-60) / 13
	p.propensity = 1 / (1 + math.Exp(-logit(w.Treated)-w.Confounding*(0.6*older+3*float64(p.sick))))
	p.drug = int64(d.chance(p.propensity))
	effect := w.ByDrug*float64(p.drug) + w.BySick*float64(p.sick) + w.ByAge*older
	p.outcome = int64(d.odds(logit(w.Risk) + effect))
	residual := d.NormFloat64()
	if w.IsSkewed {
		residual = d.ExpFloat64() - 1
	}
	p.amount = int64(math.Floor(d.Float64() + usualAmount + amountByEffect*effect + w.Spread*math.Pow(w.SpreadOfArm, float64(p.drug))*residual))
	p.amount = min(max(p.amount, 0), w.DeclaredAmount)

	hazard, wait := w.dailyHazard()*math.Exp(effect), d.ExpFloat64()
	switch w.Hazard {
	case "falling":
		wait = wait * wait / (hazard * hazard * float64(w.Horizon))
	case "frail":
		wait /= hazard * oneOf(d.Rand, 12, 12, 0.01, 0.01, 0.01)
	default: // each day's chance is exactly the hazard
		wait /= -math.Log1p(-min(hazard, 1))
	}
	p.failsOn = max(1, int64(math.Ceil(min(wait, 1e6))))
	leaves := w.leaves(d, p.drug)
	p.days, p.event = min(p.failsOn, leaves), int64(is(p.failsOn <= leaves))
	if w.CountsEvents {
		p.days, p.count = leaves, min(1000, int64(d.Float64()+d.ExpFloat64()*hazard*float64(leaves)))
	}
	// Such patients are older, and more often treated. They must be left out of every pass.
	if w.AlreadyHadIt > 0 && d.odds(older-2) == 1 {
		p.days, p.event, p.drug = -1, 1, int64(d.chance(0.9))
	}
	return p
}

func (w world) leaves(d dice, drug int64) int64 {
	supplies := 1 + int64(d.ExpFloat64()/math.Ln2)
	switch {
	case w.Censoring == "even":
		return 1 + d.Int64N(w.Horizon)
	case w.Censoring == "heavy":
		return min(w.Horizon, 1+int64(d.ExpFloat64()*float64(w.Horizon)/4))
	case w.Censoring == "supplies of 30" && drug == 1:
		return min(w.Horizon, 30*supplies)
	case w.Censoring == "supplies of 28" && drug == 1:
		return min(w.Horizon, 28*supplies)
	case w.Censoring == "day 0" && d.IntN(3) == 0:
		return 0
	}
	return w.Horizon
}

func (w world) people(count int, random *rand.Rand) []person {
	people := make([]person, count)
	for i := range people {
		people[i] = w.person(dice{random})
	}
	return people
}
