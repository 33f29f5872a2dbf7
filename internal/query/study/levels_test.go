package study_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/testing/studytest"
)

// manySites have the same size but for the first, which differs by some effect. It also gives more of a drug that does nothing.
type manySites struct {
	count         int
	first, effect float64
	// asTests gives each site but the first a covariate of its own.
	asTests bool
}

func (s manySites) cohort(name, statistic string, truths ...truth) hardCohort {
	names := make([]string, s.count)
	for i := range names {
		names[i] = fmt.Sprint("site ", 10+i)
	}
	sites := columns(studytest.Text("site", names, nil).As("covariates"))
	if s.asTests {
		sites = slices.Repeat(columns(testAs("covariates", "site")), s.count-1)
	}
	others := map[string][]studytest.Column{
		"logistic_regression": columns(drugColumn, outcomeColumn),
		"poisson_regression":  columns(drugColumn, numberAs("time", "days", 0, 1095), outcomeColumn),
		"adjusted_effect":     columns(testAs("treatment", "drug"), daysColumn, eventColumn),
	}
	return hardCohort{name, statistic, func(d dice) []float64 {
		isFirst := d.chance(s.first / (s.first + float64(s.count-1)))
		site, effect := (1-isFirst)*float64(1+d.IntN(s.count-1)), isFirst*s.effect
		row := []float64{site}
		if s.asTests {
			row = make([]float64, s.count)
			row[int(site)] = 1
			row = row[1:]
		}
		switch row = append(row, d.odds(1.25*math.Abs(effect)-1.5)); statistic {
		case "logistic_regression":
			return append(row, d.odds(effect-1))
		case "poisson_regression":
			return append(row, d.until(0.6*math.Exp(effect), float64(1+d.IntN(1095)))...)
		}
		return append(row, d.followed(0.07*math.Exp(effect))...)
	}, slices.Concat(sites, others[statistic]), nil, truths}
}

// confoundedBySite has a test for each of 30 sites but the first, which has 4.5 times the rate and gives six times as much of a drug that does nothing.
func confoundedBySite() hardCohort {
	const sites = 30
	return hardCohort{"those who pass none of many tests take far more of a drug", "poisson_regression", func(d dice) []float64 {
		row := make([]float64, sites)
		row[d.IntN(sites)] = 1
		isFirst := row[0]
		return slices.Concat(row[1:], []float64{d.chance(0.12 + 0.61*isFirst)}, d.until(0.2*math.Exp(1.5*isFirst), 365))
	}, slices.Concat(slices.Repeat(columns(testAs("covariates", "site")), sites-1), columns(drugColumn, numberAs("time", "days", 0, 365), outcomeColumn)),
		nil, []truth{coefficient(sites, 0, bounded)}}
}

func TestIntervalsHoldWhereManyTermsTellAFewPatientsApart(t *testing.T) {
	t.Parallel()
	const logistic, poisson = "logistic_regression", "poisson_regression"
	low, high := manySites{count: 30, first: 1, effect: -0.9}, manySites{count: 16, first: 1, effect: 2}
	lowAsTests, highAsTests := manySites{30, 1, -0.9, true}, manySites{16, 1, 2, true}
	for _, m := range []mendedCase{
		{low.cohort("the first of many levels has a low rate", poisson, coefficient(1, 0.9, 0)), 20_000, 10, 0.3},
		{low.cohort("the first of many levels has low odds", logistic, coefficient(1, 0.9, 0)), 20_000, 20, 0.005},
		{manySites{count: 12, first: 0.11, effect: -0.7}.cohort("the first level is small", poisson, coefficient(1, 0.7, 0)), 20_000, 30, 0.03},
		{manySites{count: 12}.cohort("the first level is empty", poisson, coefficient(1, anything, 0), coefficient(12, 0, bounded)), 20_000, 30, 0.03},
		{manySites{count: 4, first: 1e12}.cohort("only the first level is used", logistic, coefficient(0, -1, bounded)), 20_000, 10, 0.5},
		{high.cohort("the first level confounds a term", poisson, coefficient(16, 0, bounded)), 20_000, 10, 0.3},
		{high.cohort("the first level confounds an effect", "adjusted_effect", truth{0, "rate_ratio", 1, bounded}), 20_000, 30, 0.006},
		{high.cohort("a higher cost shows the first level", poisson, coefficient(1, -2, bounded)), 20_000, 15, 3},
		{lowAsTests.cohort("those who pass none of many tests have a low rate", poisson, coefficient(1, 0.9, 0)), 20_000, 10, 0.3},
		{highAsTests.cohort("those who pass none of many tests confound a term", poisson, coefficient(16, 0, bounded)), 20_000, 10, 0.3},
		{confoundedBySite(), 20_000, 40, 0.1},
	} {
		t.Run(m.name, m.check)
	}
}

func TestKnownNoiseCanHideThatManyTestsTellAFewPatientsApart(t *testing.T) {
	t.Parallel()
	h := manySites{30, 1, -0.9, true}.cohort("", "poisson_regression")
	random, want := rand.New(rand.NewPCG(9, 15)), coefficient(0, 0.9, 0)
	var held share
	for range 40 {
		result := h.draw(20_000, random).Run(0.09, random, nil)
		for row := 1; row < 30; row++ {
			if got := result.At(row, want.column); !got.Value.IsNull() {
				held.count(want.isIn(got))
			}
		}
	}
	if !(held.value() < 0.8) {
		t.Fatalf("%v held: if the bug has gone, take it out of the README's known issues", held)
	}
	t.Skipf("KNOWN BUG: below the usual cost, %v of the intervals that are not NULL held", held)
}

func TestKnownManyTestsCanLeaveATermConfoundedAtALowCost(t *testing.T) {
	t.Parallel()
	h, random := confoundedBySite(), rand.New(rand.NewPCG(9, 9))
	var held share
	for range 30 {
		want := h.truths[0]
		held.count(want.isIn(h.draw(20_000, random).Run(0.03, random, nil).At(want.row, want.column)))
	}
	if !(held.value() < 0.85) {
		t.Fatalf("%v held: if the bug has gone, take it out of the README's known issues", held)
	}
	t.Skipf("KNOWN BUG: at a tenth of the usual cost, %v of a confounded drug's intervals held", held)
}
