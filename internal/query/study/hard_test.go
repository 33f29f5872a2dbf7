package study_test

import (
	"flag"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

var hardCohorts = flag.Int("hard-cohorts", 20, "how many cohorts of each hard kind are drawn at each cost")

var useOld = flag.Bool("release-0.6.0", false, "try the methods of that release, which fail")

// A hardCohort is a kind of cohort that invites a confident wrong answer.
type hardCohort struct {
	name, statistic string
	// patient draws one, with a value for each column.
	patient  func(d dice) []float64
	columns  []studytest.Column
	settings map[string][]float64
	truths   []truth
}

// A truth is the value of one cell. An interval holds an infinite one if it is open on that side, and anything only if it is open on both.
type truth struct {
	row    int
	column string
	value  float64
	// boundedFrom is the rho from which most intervals must have two ends, or 0.
	boundedFrom float64
}

var anything, infinite = math.NaN(), math.Inf(1)

func (want truth) isIn(c study.Cell) bool {
	if want.column == "log_rank_p" { // the arms are alike
		return c.Value.IsNull() || c.Value.Float() > 0.05
	} else if math.IsNaN(want.value) {
		return math.IsInf(c.High, 1) && (math.IsInf(c.Low, -1) || c.Low == 0)
	}
	return c.Low <= want.value && want.value <= c.High
}

type dice struct{ *rand.Rand }

func is(test bool) float64 {
	if test {
		return 1
	}
	return 0
}

func (d dice) chance(p float64) float64       { return is(d.Float64() < p) }
func (d dice) odds(logOdds float64) float64   { return d.chance(1 / (1 + math.Exp(-logOdds))) }
func (d dice) about(mean, by float64) float64 { return math.Round(mean + by*d.NormFloat64()) }

// followed returns the days of up to a year to an event with a yearly rate, and whether it came.
func (d dice) followed(rate float64) []float64 {
	days := math.Ceil(365.25 * d.ExpFloat64() / rate)
	return []float64{min(days, 365), is(days <= 365)}
}

func (h hardCohort) draw(patients int, random *rand.Rand) studytest.Call {
	columns := slices.Clone(h.columns)
	for range patients {
		for i, value := range h.patient(dice{random}) {
			columns[i].Values = append(columns[i].Values, min(max(int64(value), columns[i].Low), columns[i].High))
		}
	}
	return studytest.Call{Name: h.statistic, Columns: columns, Settings: h.settings, Is060: *useOld}
}

func (h hardCohort) check(t *testing.T) {
	t.Parallel()
	const patients = 20_000
	costs, random := []float64{0.005, 0.05, 0.5, 20, infinite}, rand.New(rand.NewPCG(9, uint64(crc32.ChecksumIEEE([]byte(h.name)))))
	held, bounded := map[[2]int]float64{}, map[[2]int]float64{}
	// Of 20 intervals of 95%, too few hold in one cell of 400. Such a kind gets five times the cohorts, and must pass the higher bar
	// of that number, which leaves about one cell in 20,000. The seeds are fixed.
	var cohorts, least float64
	isShort := func(count float64) bool { return count/cohorts < least }
	for wanted := float64(*hardCohorts); cohorts < wanted; {
		call := h.draw(patients, random)
		for cost, rho := range costs {
			result := call.Run(rho, random, nil)
			checkCells(t, h.statistic, result)
			for i, want := range h.truths {
				got := result.At(want.row, want.column)
				held[[2]int{i, cost}] += is(want.isIn(got))
				bounded[[2]int{i, cost}] += is(!math.IsInf(got.High-got.Low, 0))
			}
		}
		cohorts++
		if least = 0.94 - 3.5*math.Sqrt(0.05*0.95/cohorts); cohorts == float64(*hardCohorts) && slices.ContainsFunc(slices.Collect(maps.Values(held)), isShort) {
			wanted *= 5
		}
	}
	for i, want := range h.truths {
		var shares [][2]int
		isRight := true
		for cost, rho := range costs {
			held, bounded := held[[2]int{i, cost}]/cohorts, bounded[[2]int{i, cost}]/cohorts
			shares = append(shares, [2]int{int(100 * held), int(100 * bounded)})
			isRight = isRight && held >= least && (want.boundedFrom == 0 || rho < want.boundedFrom || bounded >= 0.7)
		}
		report := t.Logf
		if !isRight {
			report = t.Errorf
		}
		report("%s of row %d is %.3g: at each cost, so many in 100 held and were bounded: %v (right: %t)", want.column, want.row, want.value, shares, isRight)
	}
}

func TestIntervalsHoldOnHardCohorts(t *testing.T) {
	t.Parallel()
	for _, h := range slices.Concat(hardFits(), hardEffects(), hardDescriptions()) {
		t.Run(h.name, h.check)
	}
}

func columns(list ...studytest.Column) []studytest.Column { return list }
func testAs(argument, name string) studytest.Column       { return studytest.Test(name, nil).As(argument) }
func numberAs(argument, name string, low, high int64) studytest.Column {
	return studytest.Number(name, low, high, nil).As(argument)
}

var (
	ageColumn, sodiumColumn = numberAs("covariates", "age", 0, 120), numberAs("covariates", "sodium", 0, 999)
	drugColumn, sickColumn  = testAs("covariates", "drug"), testAs("covariates", "sick")
	outcomeColumn           = testAs("outcome", "outcome")
	daysColumn, eventColumn = numberAs("time", "days", 0, 365), testAs("event", "event")
)

func coefficient(row int, value, boundedFrom float64) truth {
	return truth{row, "coefficient", value, boundedFrom}
}

func hardFits() []hardCohort {
	logistic := func(name string, covariates []studytest.Column, patient func(d dice) []float64, truths ...truth) hardCohort {
		return hardCohort{name, "logistic_regression", patient, append(covariates, outcomeColumn), nil, truths}
	}
	poisson := func(name string, covariates []studytest.Column, patient func(d dice) []float64, truths ...truth) hardCohort {
		return hardCohort{name, "poisson_regression", patient, append(covariates, daysColumn, outcomeColumn), nil, truths}
	}
	linear := func(name string, covariates []studytest.Column, patient func(d dice) []float64, truths ...truth) hardCohort {
		return hardCohort{name, "linear_regression", patient, append(covariates, numberAs("outcome", "pressure", 0, 300)), nil, truths}
	}
	sodium := func(outcome func(d dice, sodium, drug float64) []float64) func(d dice) []float64 {
		return func(d dice) []float64 {
			sodium := d.about(137, 3)
			drug := d.odds(0.3 * (sodium - 137))
			return append([]float64{sodium, drug}, outcome(d, sodium-137, drug)...)
		}
	}
	ageAndTest := func(share float64, outcome func(d dice, age, test float64) []float64) func(d dice) []float64 {
		return func(d dice) []float64 {
			age, test := d.about(60, 13), d.chance(share)
			return append([]float64{age, test}, outcome(d, age-60, test)...)
		}
	}
	just := func(x float64) []float64 { return []float64{x} }
	narrow, usual := columns(sodiumColumn, drugColumn), columns(ageColumn, drugColumn)
	band := studytest.Text("band", []string{"a", "b", "c", "d"}, nil).As("covariates")
	return []hardCohort{
		logistic("narrow number", narrow, sodium(func(d dice, x, _ float64) []float64 { return just(d.odds(0.25*x - 1)) }),
			coefficient(1, 0.25, 0.05), coefficient(2, 0, 0.05), coefficient(0, -1-0.25*137, 0.05)),
		poisson("narrow number of a rate", narrow, sodium(func(d dice, x, _ float64) []float64 { return d.followed(0.1 * math.Exp(0.15*x)) }),
			coefficient(1, 0.15, 0.5), coefficient(2, 0, 0.5)),
		linear("narrow number of a line", narrow, sodium(func(d dice, x, _ float64) []float64 { return just(d.about(130+3*x, 14)) }),
			coefficient(1, 3, 0.05), coefficient(2, 0, 0.05)),
		logistic("narrower number", columns(numberAs("covariates", "sodium", -900, 1100), drugColumn), func(d dice) []float64 {
			x, drug := d.about(137, 1), d.chance(0.5)
			return []float64{x, drug, d.odds(0.8*(x-137) + 0.5*drug - 1)}
		}, coefficient(1, 0.8, 0.5), coefficient(2, 0.5, 0.5)),
		logistic("strong number", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.odds(0.15*age + drug - 2)) }),
			coefficient(1, 0.15, 0.05), coefficient(2, 1, 0.05), coefficient(0, -11, 0.05)),
		logistic("very strong number", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.odds(0.4*age + drug)) }),
			coefficient(1, 0.4, 0), coefficient(2, 1, 0), coefficient(0, -24, 0)),
		logistic("stronger number", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.odds(0.25*age + drug)) }),
			coefficient(1, 0.25, 0.5), coefficient(2, 1, 0.5)),
		logistic("strong test", usual, ageAndTest(0.1, func(d dice, age, drug float64) []float64 { return just(d.odds(0.03*age + 4*drug - 3)) }),
			coefficient(1, 0.03, 0.5), coefficient(2, 4, 0.5), coefficient(0, -4.8, 0.5)),
		poisson("strong test of a rate", usual, ageAndTest(0.05, func(d dice, age, drug float64) []float64 { return d.followed(0.03 * math.Exp(0.03*age+3*drug)) }),
			coefficient(1, 0.03, 0.5), coefficient(2, 3, 0.5)),
		poisson("strong number of a rate", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return d.followed(0.03 * math.Exp(0.09*age+0.5*drug)) }),
			coefficient(1, 0.09, 0.5), coefficient(2, 0.5, 0.5)),
		logistic("a test is the outcome", usual, ageAndTest(0.4, func(_ dice, _, drug float64) []float64 { return just(drug) }),
			coefficient(1, anything, 0), coefficient(2, infinite, 0), coefficient(0, -infinite, 0)),
		logistic("a rare test is the outcome", usual, ageAndTest(0.02, func(_ dice, _, drug float64) []float64 { return just(drug) }),
			coefficient(1, anything, 0), coefficient(2, infinite, 0), coefficient(0, -infinite, 0)),
		logistic("a number decides the outcome", usual, ageAndTest(0.4, func(_ dice, age, _ float64) []float64 { return just(is(age > 5)) }),
			coefficient(1, infinite, 0), coefficient(2, anything, 0), coefficient(0, -infinite, 0)),
		logistic("two terms decide the outcome", usual, ageAndTest(0.4, func(_ dice, age, drug float64) []float64 { return just(is(age+10*drug > 20)) }),
			coefficient(1, infinite, 0), coefficient(2, infinite, 0)),
		logistic("a rare test rules the outcome out", usual, ageAndTest(0.02, func(d dice, age, drug float64) []float64 { return just(d.odds(0.03*age-2) * (1 - drug)) }),
			coefficient(1, 0.03, 0.05), coefficient(2, -infinite, 0)),
		logistic("a rare test rules the outcome in", usual, ageAndTest(0.005, func(d dice, age, drug float64) []float64 { return just(max(d.odds(0.03*age-2), drug)) }),
			coefficient(1, 0.03, 0.05), coefficient(2, infinite, 0)),
		logistic("a count rules the outcome out", columns(ageColumn, numberAs("covariates", "doses", 0, 5)), func(d dice) []float64 {
			age, doses := d.about(60, 13), d.chance(0.1)*float64(1+d.IntN(5))
			return []float64{age, doses, d.odds(0.03*(age-60)-1) * is(doses == 0)}
		}, coefficient(1, 0.03, 0.5), coefficient(2, -infinite, 0)),
		logistic("the first level has no outcome", columns(ageColumn, band), func(d dice) []float64 {
			age, band := d.about(60, 13), d.chance(0.95)*float64(1+d.IntN(3))
			return []float64{age, band, d.odds(0.03*(age-60)-1) * is(band > 0)}
		}, coefficient(1, 0.03, 0.05), coefficient(2, infinite, 0), coefficient(0, -infinite, 0)),
		logistic("the first level is small", columns(ageColumn, band), func(d dice) []float64 {
			age, band := d.about(60, 13), d.chance(0.95)*float64(1+d.IntN(3))
			return []float64{age, band, d.odds(0.03*(age-60) - 2 + is(band > 0))}
		}, coefficient(1, 0.03, 0.05), coefficient(2, 1, 0.5)),
		poisson("an arm has no event", usual, ageAndTest(0.3, func(d dice, age, drug float64) []float64 { return d.followed(0.1 * math.Exp(0.03*age) * (1 - drug)) }),
			coefficient(1, 0.03, 0.5), coefficient(2, -infinite, 0)),
		poisson("the first arm has no event", usual, ageAndTest(0.7, func(d dice, age, drug float64) []float64 { return d.followed(0.1 * math.Exp(0.03*age) * drug) }),
			coefficient(1, 0.03, 0.5), coefficient(2, infinite, 0), coefficient(0, -infinite, 0)),
		poisson("nobody has an event", usual, ageAndTest(0.5, func(d dice, _, _ float64) []float64 { return d.followed(0) }),
			coefficient(1, anything, 0), coefficient(2, anything, 0), coefficient(0, -infinite, 0)),
		logistic("everyone has the outcome", usual, ageAndTest(0.5, func(dice, float64, float64) []float64 { return just(1) }),
			coefficient(1, anything, 0), coefficient(2, anything, 0), coefficient(0, infinite, 0)),
		logistic("rare outcome", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.odds(0.04*age + drug - 6.5)) }),
			coefficient(1, 0.04, 20), coefficient(2, 1, 20), coefficient(0, -8.9, 20)),
		poisson("rare event", usual, ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return d.followed(0.004 * math.Exp(0.04*age-drug)) }),
			coefficient(1, 0.04, 20), coefficient(2, -1, 20)),
		logistic("tiny arm", usual, ageAndTest(0.004, func(d dice, age, drug float64) []float64 { return just(d.odds(0.03*age + 2*drug - 2)) }),
			coefficient(1, 0.03, 0.05), coefficient(2, 2, 20)),
		linear("tiny arm of a line", usual, ageAndTest(0.004, func(d dice, age, drug float64) []float64 { return just(d.about(130+0.5*age+40*drug, 14)) }),
			coefficient(1, 0.5, 0.05), coefficient(2, 40, 20)),
		logistic("empty arm", usual, ageAndTest(0, func(d dice, age, _ float64) []float64 { return just(d.odds(0.03*age - 1)) }),
			coefficient(1, 0.03, 0.05), coefficient(2, anything, 0)),
		logistic("constant test", usual, ageAndTest(1, func(d dice, age, _ float64) []float64 { return just(d.odds(0.03*age - 1)) }),
			coefficient(1, 0.03, 0.05), coefficient(2, anything, 0), coefficient(0, anything, 0)),
		logistic("constant number", usual, func(d dice) []float64 {
			drug := d.chance(0.5)
			return []float64{65, drug, d.odds(drug - 1)}
		}, coefficient(1, anything, 0), coefficient(2, 1, 0.5), coefficient(0, anything, 0)),
		logistic("repeated test", columns(ageColumn, drugColumn, sickColumn), ageAndTest(0.4, func(d dice, age, drug float64) []float64 { return []float64{drug, d.odds(0.03*age + drug - 1)} }),
			coefficient(1, 0.03, 0.05), coefficient(2, anything, 0), coefficient(3, anything, 0)),
		logistic("the difference of two numbers matters", columns(ageColumn, drugColumn, numberAs("covariates", "age_at_onset", 0, 120)), func(d dice) []float64 {
			age, years := d.about(60, 13), d.about(3, 1)
			drug := d.odds(years - 3)
			return []float64{age, drug, age - years, d.odds(0.5*years - 2)}
		}, coefficient(1, 0.5, infinite), coefficient(2, 0, infinite), coefficient(3, -0.5, infinite)),
		logistic("a number and its square", columns(ageColumn, numberAs("covariates", "squared", 0, 14400)), func(d dice) []float64 {
			age := min(max(d.about(60, 13), 0), 120)
			return []float64{age, age * age, d.odds(0.002*(age-50)*(age-50) - 2)}
		}, coefficient(1, -0.2, 20), coefficient(2, 0.002, 20)),
		logistic("a cost fills little of its range", columns(numberAs("covariates", "cost", 0, 50_000), drugColumn), func(d dice) []float64 {
			cost := math.Round(33 * math.Exp(0.9*d.NormFloat64()))
			return []float64{cost, d.odds(cost/50 - 1), d.odds(0.004*cost - 1)}
		}, coefficient(1, 0.004, 0.05), coefficient(2, 0, 0.05)),
		logistic("skewed number", columns(numberAs("covariates", "visits", 0, 200), drugColumn), func(d dice) []float64 {
			visits, drug := min(200, math.Floor(3*math.Exp(1.3*d.NormFloat64()))), d.chance(0.5)
			return []float64{visits, drug, d.odds(0.05*visits + 0.5*drug - 2)}
		}, coefficient(1, 0.05, 0.05), coefficient(2, 0.5, 0.05)),
		linear("clamped number", columns(numberAs("covariates", "age", 55, 65), drugColumn), ageAndTest(0.5, func(d dice, age, drug float64) []float64 {
			return just(d.about(130+2*min(max(age, -5), 5)+5*drug, 14))
		}), coefficient(1, 2, 0.05), coefficient(2, 5, 0.05)),
		{"narrow outcome", "linear_regression", ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.about(137+0.1*age+drug, 2)) }),
			append(usual, numberAs("outcome", "sodium", 0, 999)), nil, []truth{coefficient(1, 0.1, 0.005), coefficient(2, 1, 0.005)}},
		{"outcome within a step", "linear_regression", ageAndTest(0.5, func(d dice, _, drug float64) []float64 { return just(d.about(20+10*drug, 2)) }),
			append(usual, numberAs("outcome", "cost", 0, 9_999_999)), nil, []truth{coefficient(2, 10, 0.005)}},
		{"counts far under their cap", "poisson_regression", ageAndTest(0.5, func(d dice, age, drug float64) []float64 { return just(d.chance(0.05 * math.Exp(0.02*age+drug))) }),
			append(usual, numberAs("outcome", "visits", 0, 1000)), nil, []truth{coefficient(0, math.Log(0.05)-1.2, infinite), coefficient(1, 0.02, infinite), coefficient(2, 1, infinite)}},
		{"counts that vary much", "poisson_regression", ageAndTest(0.3, func(d dice, age, drug float64) []float64 {
			return just(math.Floor(d.Float64() + math.Exp(0.02*age+drug)*d.ExpFloat64()))
		}), append(usual, numberAs("outcome", "visits", 0, 100)), nil, []truth{coefficient(1, 0.02, 0.5), coefficient(2, 1, 0.5)}},
	}
}

func hardEffects() []hardCohort {
	// The drug does nothing.
	effect := func(name string, number studytest.Column, mean, by, sickShare float64, drug func(d dice, x, sick float64) float64, rate func(x, sick, drug float64) float64, want, boundedFrom float64) hardCohort {
		return hardCohort{name, "adjusted_effect", func(d dice) []float64 {
			value, sick := d.about(mean, by), d.chance(sickShare)
			x := (value - mean) / by
			drug := drug(d, x, sick)
			return append([]float64{value, sick, drug}, d.followed(rate(x, sick, drug))...)
		}, columns(number, sickColumn, testAs("treatment", "drug"), daysColumn, eventColumn), nil, []truth{{0, "rate_ratio", want, boundedFrom}}}
	}
	confounded := func(d dice, x, sick float64) float64 { return d.odds(0.7*x + sick) }
	risk := func(x, sick, _ float64) float64 { return 0.1 * math.Exp(0.6*x+sick) }
	return []hardCohort{
		effect("effect beside a narrow number", sodiumColumn, 137, 3, 0.2, confounded, risk, 1, 0.05),
		effect("effect with poor overlap", ageColumn, 60, 13, 0.2, func(d dice, x, sick float64) float64 { return d.odds(2.5*x + sick) }, risk, 1, 0.5),
		effect("effect with very poor overlap", ageColumn, 60, 13, 0.2, func(d dice, x, sick float64) float64 { return d.odds(6*x + sick) }, risk, 1, 0),
		effect("a test decides the drug", ageColumn, 60, 13, 0.4, func(_ dice, _, sick float64) float64 { return sick }, risk, anything, 0),
		effect("a number decides the drug", ageColumn, 60, 13, 0.4, func(_ dice, x, _ float64) float64 { return is(x > 0.3) }, risk, anything, 0),
		effect("all the sick get the drug", ageColumn, 60, 13, 0.2, func(d dice, x, sick float64) float64 { return max(sick, d.odds(0.5*x-1)) }, risk, 1, 0.05),
		effect("few get the drug", ageColumn, 60, 13, 0.2, func(d dice, x, sick float64) float64 { return d.odds(0.7*x + sick - 5) }, risk, 1, 20),
		effect("nobody gets the drug", ageColumn, 60, 13, 0.2, func(dice, float64, float64) float64 { return 0 }, risk, anything, 0),
		effect("the treated have no event", ageColumn, 60, 13, 0.2, confounded, func(x, sick, drug float64) float64 { return risk(x, sick, 0) * (1 - drug) }, 0, 0.05),
		effect("the untreated have no event", ageColumn, 60, 13, 0.2, confounded, func(x, sick, drug float64) float64 { return risk(x, sick, 0) * drug }, infinite, 0),
	}
}

func hardDescriptions() []hardCohort {
	arm := testAs("by", "arm")
	table := func(name string, column studytest.Column, value func(d dice, arm float64) float64, truths ...truth) hardCohort {
		return hardCohort{name, "table_one", func(d dice) []float64 {
			arm := d.chance(0.5)
			return []float64{arm, value(d, arm)}
		}, columns(arm, column), nil, truths}
	}
	followed := func(name, statistic string, share, first, second float64, truths ...truth) hardCohort {
		h := hardCohort{name, statistic, func(d dice) []float64 {
			arm := d.chance(share)
			return append(d.followed(first+arm*(second-first)), arm)
		}, columns(daysColumn, eventColumn, arm), nil, truths}
		if statistic == "kaplan_meier" {
			h.settings = map[string][]float64{"every": {73}}
		}
		return h
	}
	riskAt := func(rate, days float64) float64 { return 1 - math.Exp(-rate*days/365.25) }
	return []hardCohort{
		table("shares far apart", sickColumn, func(d dice, arm float64) float64 { return d.chance(0.1 + 0.8*arm) }, truth{3, "smd", 0.8 / 0.3, 0.005}),
		table("a test is the arm", sickColumn, func(_ dice, arm float64) float64 { return arm }, truth{3, "smd", infinite, 0}, truth{2, "value", 0, 0.005}, truth{3, "value", 1, 0.005}),
		table("rare shares", sickColumn, func(d dice, arm float64) float64 { return d.chance(0.002 * arm) }, truth{3, "smd", 0.002 / math.Sqrt(0.000998), 0.005}, truth{3, "value", 0.002, 0.005}),
		table("mean of a narrow number", sodiumColumn, func(d dice, arm float64) float64 { return d.about(137+3*arm, 3) },
			truth{3, "smd", 3 / 3.0139, infinite}, truth{3, "value", 140, 0.005}, truth{3, "sd", 3.0139, 0.005}),
		table("means far apart", ageColumn, func(d dice, arm float64) float64 { return d.about(30+60*arm, 10) }, truth{3, "smd", 5.9975, 0.05}),
		table("mean of a skewed number", sodiumColumn, func(d dice, arm float64) float64 { return math.Round((30 + 10*arm) * d.ExpFloat64()) },
			truth{3, "smd", 10 / math.Sqrt(1250), 0.5}, truth{3, "value", 40, 0.005}, truth{3, "sd", 40, 0.005}),
		followed("rate of a rare event", "incidence_rate", 0.5, 0.003, 0.001, truth{1, "rate", 1, 0.005}, truth{1, "rate_ratio", 1.0 / 3, 0.5}),
		followed("rate of a tiny arm", "incidence_rate", 0.005, 0.1, 0.5, truth{1, "rate", 500, 0.05}, truth{1, "rate_ratio", 5, 0.05}),
		followed("rate of an empty arm", "incidence_rate", 0, 0.1, 0.5, truth{1, "rate", anything, 0}, truth{1, "rate_ratio", anything, 0}),
		followed("rate against no event", "incidence_rate", 0.5, 0, 0.01, truth{0, "rate", 0, 0.005}, truth{1, "rate_ratio", infinite, 0}),
		followed("curve of the censored", "kaplan_meier", 0.5, 0, 0.001, truth{4, "survival", 1, 0.005}, truth{9, "risk", riskAt(0.001, 365), 0.005}),
		followed("curve of a tiny arm", "kaplan_meier", 0.006, 0.1, 1, truth{5, "risk", riskAt(1, 73), 0.05}, truth{9, "risk", riskAt(1, 365), 0.5}),
		followed("log-rank test of a tiny arm", "kaplan_meier", 0.01, 0.5, 0.5, truth{row: 9, column: "log_rank_p"}),
		followed("log-rank test of a rare event", "kaplan_meier", 0.1, 0.004, 0.004, truth{row: 9, column: "log_rank_p"}),
		followed("log-rank test of curves that end at 0", "kaplan_meier", 0.1, 6, 6, truth{row: 9, column: "log_rank_p"}),
		followed("curve that ends at 0", "kaplan_meier", 0.5, 6, 9, truth{4, "risk", riskAt(6, 365), 0.5}, truth{8, "risk", riskAt(9, 292), 0.5}),
		{"a small stratum has much weight", "incidence_rate", func(d dice) []float64 {
			old := d.chance(0.002)
			return append(d.followed(0.01+0.03*old), old)
		}, columns(daysColumn, eventColumn, testAs("strata", "old")), map[string][]float64{"weights": {1, 1}}, []truth{{1, "rate", 25, 0.5}}},
	}
}
