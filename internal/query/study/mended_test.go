package study_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

// A mendedCase is a kind of cohort whose intervals release 0.6.0 or a mend of it got wrong at some cost. The flag -release-0.6.0 shows the former.
type mendedCase struct {
	hardCohort
	patients, cohorts int
	rho               float64
}

// until returns the days to an event with a yearly rate or to some day, and whether it came.
func (d dice) until(rate, longest float64) []float64 {
	days := math.Ceil(365.25 * d.ExpFloat64() / rate)
	return []float64{min(days, longest), is(days <= longest)}
}

func (m mendedCase) check(t *testing.T) {
	t.Parallel()
	random, records := rand.New(rand.NewPCG(9, 9)), make([]record, len(m.truths))
	for range m.cohorts {
		result := m.draw(m.patients, random).Run(m.rho, random, nil)
		for i, want := range m.truths {
			got := result.At(want.row, want.column)
			records[i].all.count(want.isIn(got))
			records[i].bounded.count(!math.IsInf(got.High-got.Low, 0))
		}
	}
	for i, r := range records {
		if want := m.truths[i]; r.all.isBelowBy(2, 0.94) || want.boundedFrom > 0 && r.bounded.isBelowBy(2, 0.95) { // each cohort gives one cell
			t.Errorf("%s of row %d: %v held, and %v were bounded", want.column, want.row, r.all, r.bounded)
		}
	}
}

func TestIntervalsHoldWhereThoseOfRelease060DidNot(t *testing.T) {
	t.Parallel()
	for _, m := range slices.Concat(mendedFits(), mendedEffects(), mendedDescriptions()) {
		t.Run(m.name, m.check)
	}
}

// bounded is the boundedFrom of a truth whose intervals must have two ends.
const bounded = 1

func mendedFits() []mendedCase {
	arms := func(name, statistic string, share float64, outcome func(d dice, drug float64) []float64, want truth, more ...studytest.Column) hardCohort {
		return hardCohort{name, statistic, func(d dice) []float64 {
			drug := d.chance(share)
			return append([]float64{drug}, outcome(d, drug)...)
		}, append(columns(drugColumn), more...), nil, []truth{want}}
	}
	risks := func(name string, share, without, with float64, want truth) hardCohort {
		return arms(name, "logistic_regression", share, func(d dice, drug float64) []float64 { return []float64{d.chance(without + drug*(with-without))} }, want, outcomeColumn)
	}
	rates := func(name string, share, without, with, followed float64, declared int64) hardCohort {
		daily := func(rate float64) float64 { return -math.Expm1(-rate / 365.25) }
		return arms(name, "poisson_regression", share, func(d dice, drug float64) []float64 { return d.until(without+drug*(with-without), followed) },
			coefficient(1, math.Log(daily(with)/daily(without)), bounded), numberAs("time", "days", 0, declared), outcomeColumn)
	}
	site := studytest.Text("site", strings.Split("abcdefghijklmnopqrst", ""), nil).As("covariates")
	return []mendedCase{
		{rates("short follow-up in a long range", 0.5, 10, 5, 45, 1825), 50_000, 10, 1},
		{rates("a common event", 0.5, 3, 1.5, 1095, 1095), 5000, 10, 3},
		{rates("a small arm with a low rate", 0.1, 1.2, 0.15, 1095, 1095), 3000, 80, 30},
		{risks("a large arm has no outcome", 0.9, 0.2, 0, coefficient(1, -infinite, 0)), 5000, 30, 2},
		{risks("half have no outcome", 0.5, 0.2, 0, coefficient(1, -infinite, 0)), 5000, 200, 0.5},
		{risks("a small arm has most outcomes", 0.1, 0.002, 0.2, coefficient(1, logit(0.2)-logit(0.002), bounded)), 20_000, 80, 5},
		{arms("a small arm varies more", "linear_regression", 0.1, func(d dice, drug float64) []float64 { return []float64{d.about(150, 5+15*drug)} },
			coefficient(1, 0, bounded), numberAs("outcome", "pressure", 0, 300)), 3000, 60, 500},
		{arms("most levels are absent", "logistic_regression", 0.5, func(d dice, drug float64) []float64 { return []float64{float64(d.IntN(3)), d.odds(drug/2 - 2)} },
			coefficient(1, 0.5, bounded), site, outcomeColumn), 5000, 40, 50},
	}
}

func mendedEffects() []mendedCase {
	effect := func(name string, patient func(d dice, older float64) []float64, want truth) hardCohort {
		return hardCohort{name, "adjusted_effect", func(d dice) []float64 {
			age := float64(30 + d.IntN(61))
			return append([]float64{age}, patient(d, (age-60)/15)...)
		}, columns(numberAs("covariates", "age", 30, 90), sickColumn, testAs("treatment", "drug"), numberAs("time", "days", -1, 365), eventColumn), nil, []truth{want}}
	}
	var events, years float64
	for age := range 61 {
		older := float64(age-30) / 15
		treated, daily := 1/(1+math.Exp(5-0.6*older)), -math.Expm1(-0.5*math.Exp(0.6*older)/365.25)
		risk := treated * (1 - math.Pow(1-daily, 365))
		events, years = events+risk, years+risk/daily/365.25
	}
	return []mendedCase{
		{effect("some had the outcome before", func(d dice, older float64) []float64 {
			if d.odds(1.2*older-1.5) == 1 {
				return []float64{0, d.chance(0.9), -1, 1}
			}
			return append([]float64{0, d.odds(0.3*older - 1)}, d.until(0.3*math.Exp(0.7*older), 365)...)
		}, truth{0, "rate_ratio", 1, bounded}), 20_000, 12, 1},
		{effect("a rare and strong confounder", func(d dice, older float64) []float64 {
			sick := d.chance(0.007)
			return append([]float64{sick, d.odds(0.3*older + 3*sick - 1.5)}, d.until(0.02*math.Exp(0.4*older+4*sick), 365)...)
		}, truth{0, "rate_ratio", 1, bounded}), 20_000, 40, 0.02},
		{rareDiseases(10, 0.002), 20_000, 40, 0.02},
		{rareDiseases(20, 0.001), 20_000, 20, 0.1},
		{effect("few are treated", func(d dice, older float64) []float64 {
			return append([]float64{0, d.odds(0.6*older - 5)}, d.until(0.5*math.Exp(0.6*older), 365)...)
		}, truth{0, "untreated_rate", 1000 * events / years, bounded}), 15_000, 30, 1000},
	}
}

// rareDiseases each decide both the treatment and the outcome.
func rareDiseases(count int, share float64) hardCohort {
	return hardCohort{fmt.Sprint(count, " rare confounders"), "adjusted_effect", func(d dice) (diseases []float64) {
		for range count {
			diseases = append(diseases, d.chance(share))
		}
		sick := slices.Max(diseases)
		return slices.Concat(diseases, []float64{d.chance(0.15 + 0.7*sick)}, d.until(0.01+3*sick, 365))
	}, append(slices.Repeat(columns(sickColumn), count), testAs("treatment", "drug"), daysColumn, eventColumn), nil, []truth{{0, "rate_ratio", 1, bounded}}}
}

func mendedDescriptions() []mendedCase {
	arm := testAs("by", "arm")
	followed := func(name, statistic string, declared int64, settings map[string][]float64, patient func(d dice, arm float64) []float64, truths ...truth) hardCohort {
		return hardCohort{name, statistic, func(d dice) []float64 {
			arm := d.chance(0.5)
			return append(patient(d, arm), arm)
		}, columns(numberAs("time", "days", 0, declared), eventColumn, arm), settings, truths}
	}
	riskAt := func(rate, days float64) float64 { return -math.Expm1(-rate * days / 365.25) }
	supplies := func(days float64) func(d dice, arm float64) []float64 {
		return func(d dice, arm float64) []float64 {
			return d.until(0.5, min(360, days*math.Ceil(d.ExpFloat64()/math.Ln2)+360*(1-arm)))
		}
	}
	var deaths, years float64
	for band := range 20 {
		daily := riskAt(0.02*math.Exp(0.7*float64(band-10)), 1)
		risk := (1 - math.Pow(1-daily, 1000)) * math.Exp(math.Log(0.5)*19+logChoose(19, band))
		deaths, years = deaths+risk, years+risk/daily/365.25
	}
	bands := studytest.Text("band", strings.Split("abcdefghijklmnopqrst", ""), nil).As("strata")
	table := func(name string, high int64, value func(d dice, arm float64) float64, want truth) hardCohort {
		return hardCohort{name, "table_one", func(d dice) []float64 {
			arm := d.chance(0.25)
			return []float64{arm, value(d, arm)}
		}, columns(arm, numberAs("covariates", "amount", 0, high)), nil, []truth{want}}
	}
	return []mendedCase{
		{followed("all leave on a step's last day", "kaplan_meier", 365, nil, func(d dice, _ float64) []float64 { return d.until(2, 30) }, truth{0, "risk", riskAt(2, 30), bounded}), 10_000, 10, 0.1},
		{followed("all leave early in a long step", "kaplan_meier", 365, nil, func(d dice, _ float64) []float64 { return d.until(2, 3+27*d.chance(0.3)) }, truth{0, "risk", riskAt(2, 30), bounded}), 10_000, 10, 0.1},
		{followed("one arm leaves when a supply ends", "kaplan_meier", 360, nil, supplies(30), truth{14, "risk", riskAt(0.5, 90), bounded}, truth{row: 14, column: "log_rank_p"}), 20_000, 20, 0.1},
		{followed("supplies are out of step", "kaplan_meier", 360, nil, supplies(28), truth{14, "risk", riskAt(0.5, 90), bounded}, truth{row: 14, column: "log_rank_p"}), 20_000, 20, 0.1},
		{hardCohort{"a tiny arm is lost in the noise", "kaplan_meier", func(d dice) []float64 { return append(d.until(0.02, 1095), d.chance(0.02)) },
			columns(numberAs("time", "days", 0, 1095), eventColumn, arm), nil, []truth{{row: 25, column: "log_rank_p"}}}, 6000, 300, 0.008},
		{followed("some leave on day 0", "kaplan_meier", 5, nil, func(d dice, _ float64) []float64 { return d.until(20, 5*d.chance(0.7)) }, truth{0, "risk", riskAt(20, 1), bounded}), 20_000, 10, 100},
		{followed("early events", "incidence_rate", 1825, nil, func(d dice, _ float64) []float64 { return d.until(0.01+12*d.chance(0.8), 1825) }, truth{1, "rate_ratio", 1, bounded}), 5000, 100, 1},
		{hardCohort{"small strata have the highest rates", "incidence_rate", func(d dice) []float64 {
			band := 0.0
			for range 19 {
				band += d.chance(0.5)
			}
			return append(d.until(0.02*math.Exp(0.7*(band-10)), 1000), band)
		}, columns(numberAs("time", "days", 0, 1825), eventColumn, bands), nil, []truth{{1, "rate", 1000 * deaths / years, bounded}}}, 10_000, 100, 0.012},
		{hiddenStratum(), 20_000, 10, 0.012},
		{table("a narrow number", 999, func(d dice, arm float64) float64 { return d.about(140+1.5*arm, 3) }, truth{3, "smd", 0.498, 0}), 20_000, 80, 0.006},
		{table("a mean in a wide range", 43_200, func(d dice, _ float64) float64 { return float64(d.IntN(20)) }, truth{2, "value", 9.5, bounded}), 20_000, 10, 1e5},
		{table("a long tail", 999, func(d dice, _ float64) float64 { return 500 + 100*d.chance(0.02)*(2*d.chance(0.5)-1) }, truth{2, "sd", math.Sqrt(200), bounded}), 5000, 40, 1000},
	}
}

// hiddenStratum has an arm with few old patients, whose rate is five times that of the other arm's.
func hiddenStratum() hardCohort {
	years := func(share, rate float64) float64 { return share * -math.Expm1(-rate) / rate }
	young, old := years(0.85*0.8+0.15*0.98, 0.05), years(0.85*0.2, 0.2)+years(0.15*0.02, 1)
	return hardCohort{"a hidden stratum has a rate of its own", "incidence_rate", func(d dice) []float64 {
		arm := d.chance(0.15)
		isOld := d.chance(0.2 - 0.18*arm)
		return append(d.until(0.05+isOld*(0.15+0.8*arm), 365), arm, isOld)
	}, columns(daysColumn, eventColumn, testAs("by", "arm"), testAs("strata", "old")), nil, []truth{{5, "rate", 1000 * (0.05*young + old) / (young + old), 0}}}
}

func logChoose(n, k int) float64 {
	all, _ := math.Lgamma(float64(n + 1))
	some, _ := math.Lgamma(float64(k + 1))
	rest, _ := math.Lgamma(float64(n - k + 1))
	return all - some - rest
}

func TestASparseLastStepDoesNotDragACurveDown(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(9, 10))
	h := hardCohort{statistic: "kaplan_meier", columns: columns(numberAs("time", "days", 0, 900), eventColumn), settings: map[string][]float64{"every": {180}}}
	h.patient = func(d dice) []float64 { return d.until(0.035, float64(1+d.IntN(730))) }
	call := h.draw(12_000, random)
	for range 100 {
		if risk := call.Run(0.01, random, nil).At(1, "risk").Value.Float(); risk < 0.02 {
			t.Fatalf("a risk of 0.034 is %v", risk)
		}
	}
}

func TestStrataKeepTheirDeclaredOrder(t *testing.T) {
	bands := studytest.Text("band", []string{"child", "adult", "senior"}, []int64{0, 1, 2}).As("strata")
	call := studytest.Call{Name: "incidence_rate", Settings: map[string][]float64{"weights": {1, 0, 0}}, Is060: *useOld,
		Columns: columns(bands, studytest.Number("days", 0, 9, []int64{9, 9, 9}).As("time"), studytest.Test("event", []int64{1, 0, 0}).As("event"))}
	result := call.Run(infinite, rand.New(rand.NewPCG(0, 0)), nil)
	if first := result.At(2, "band").Value.Text(); first != "child" || result.At(1, "rate").Value.Float() < 1 {
		t.Errorf("the first is %s, and the standardised rate %v", first, result.At(1, "rate").Value.Float())
	}
}

// scoredArms have a drug that does nothing. A disease confounds it, or decides it if isDecided.
func scoredArms(score func(sick float64) float64, isDecided bool) hardCohort {
	return hardCohort{statistic: "adjusted_effect", patient: func(d dice) []float64 {
		sick := d.chance(0.3)
		drug := d.odds(sick - 0.5)
		if isDecided {
			drug = sick
		}
		return append([]float64{score(sick), drug}, d.until(0.2*math.Exp(sick), 365)...)
	}, columns: columns(numberAs("log_odds", "score", -9, 9), testAs("treatment", "drug"), daysColumn, eventColumn)}
}

func TestAGivenScoreWhoseArmsDoNotOverlapGivesNoEffect(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 11))
	call := scoredArms(func(sick float64) float64 { return 6*sick - 3 }, true).draw(20_000, random)
	if got := call.Run(1, random, nil).At(0, "rate_ratio"); !got.Value.IsNull() {
		t.Errorf("the ratio is from %v to %v", got.Low, got.High)
	}
}

// Each step of a program copies all earlier columns, so several steps for each number made a wide table too large to run.
func TestATableOneHasAtMostOneStepForEachNumber(t *testing.T) {
	for _, numbers := range []int{30, 80} {
		call := studytest.Call{Name: "table_one", Columns: slices.Repeat(columns(numberAs("covariates", "amount", 0, 200)), numbers)}
		if steps := len(call.Method().Row(nil).Steps); steps > numbers {
			t.Errorf("%d numbers take %d steps", numbers, steps)
		}
	}
}

func TestASmallArmWithMostOfALinesSpreadHasItsOwnError(t *testing.T) {
	t.Parallel()
	site := studytest.Text("site", strings.Split("abcdefghijklmnopqrst", ""), nil).As("covariates")
	h := hardCohort{statistic: "linear_regression", columns: columns(drugColumn, site, numberAs("outcome", "cost", 0, 1000))}
	var patients, sum, squares float64
	h.patient = func(d dice) []float64 {
		drug := d.chance(0.02)
		cost := math.Round(d.ExpFloat64() * (10 + 90*drug))
		patients, sum, squares = patients+drug, sum+drug*cost, squares+drug*cost*cost
		return []float64{drug, float64(d.IntN(20)), cost}
	}
	const runs = 4
	random, ratio := rand.New(rand.NewPCG(9, 13)), 0.0
	call := h.draw(20_000, random)
	want := study.Deviations * math.Sqrt(squares-sum*sum/patients) / patients
	for range runs {
		got := call.Run(300, random, nil).At(1, "coefficient")
		ratio += (got.High - got.Low) / 2 / want / runs
	}
	if !(0.85 < ratio && ratio < 1.25) {
		t.Errorf("the interval is %.2f times as wide as the arm's own error makes it", ratio)
	}
}

func TestASmallGroupWithVeryUnevenCountsHasItsOwnError(t *testing.T) {
	t.Parallel()
	const tests, runs = 12, 4
	h := hardCohort{statistic: "poisson_regression", columns: slices.Concat(columns(sickColumn), slices.Repeat(columns(drugColumn), tests), columns(numberAs("outcome", "visits", 0, 100)))}
	for _, c := range []struct{ share, part, visits, rho float64 }{{0.03, 0.1, 30, 300}, {0.02, 0.05, 50, 30}} {
		var patients, sum, squares float64
		h.patient = func(d dice) []float64 {
			row := []float64{d.chance(c.share)}
			for range tests {
				row = append(row, d.chance(0.3))
			}
			visits := row[0] * c.visits * d.chance(c.part)
			patients, sum, squares = patients+row[0], sum+visits, squares+visits*visits
			return append(row, visits+(1-row[0])*d.chance(0.3))
		}
		random, ratio := rand.New(rand.NewPCG(9, 14)), 0.0
		call := h.draw(20_000, random)
		for range runs {
			got := call.Run(c.rho, random, nil).At(1, "coefficient")
			ratio += (got.High - got.Low) / 2 / (study.Deviations * math.Sqrt(squares-sum*sum/patients) / sum) / runs
		}
		if !(0.9 < ratio && ratio < 1.3) {
			t.Errorf("%+v: the interval is %.2f times as wide as the group's own error makes it", c, ratio)
		}
	}
}
