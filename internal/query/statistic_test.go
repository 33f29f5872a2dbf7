package query

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/query/syntax"
	"ration/internal/testing/clinic"
)

// checkSensitivities tries patient-days on a plan, and returns how many changes it checked and how
// many of them reached their bound. A statistic adds up over patients, so what one patient-day makes
// of it alone is what it changes between neighbouring datasets.
func checkSensitivities(t *testing.T, random *rand.Rand, sql string, plan *Plan) (checked, reached int) {
	t.Helper()
	for range 20 {
		today := plan.Days.First + day.Day(random.IntN(plan.Days.Len()))
		partial := must((*dataset)(clinic.OnePatientDay(random, today)).Stored().Scan(plan.Scan))
		for i, changes := range shiftsOf(plan, partial) {
			l1, l2, bound := 0.0, 0.0, plan.result.Statistics[i].Sensitivity
			for _, change := range changes {
				l1, l2 = l1+math.Abs(change.Float64()), math.Hypot(l2, change.Float64())
			}
			if l1 > bound.L1*(1+1e-15) || l2 > plan.Noises[i].Sensitivity*(1+1e-15) {
				t.Fatalf("%s: statistic %d moves by %v (L1) and %v (L2), past %+v", sql, i, l1, l2, bound)
			}
			if checked++; l2 == bound.L2 {
				reached++
			}
		}
	}
	return checked, reached
}

func TestNoPatientDayExceedsASensitivity(t *testing.T) {
	random, checked, reached := rand.New(rand.NewPCG(5, 5)), 0, 0
	for seed := range uint64(500) {
		sql := clinic.RandomQuery(seed)
		if plan, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err == nil && plan.Cells <= 5000 {
			changes, atBound := checkSensitivities(t, random, sql, plan)
			checked, reached = checked+changes, reached+atBound
		}
	}
	if reached < checked/20 {
		t.Errorf("only %d of %d changes reached their bound: the bounds are loose or the rows too mild", reached, checked)
	}
}

var edgeQueries = flag.Uint64("edge.queries", 2000, "queries with constants at the edges of the arithmetic")

// Near the edges, the planner's exact forms and the evaluator's floats give different results.
func TestSensitivitiesHoldAtTheEdgesOfTheArithmetic(t *testing.T) {
	planned := uint64(0)
	for seed := range *edgeQueries {
		random := rand.New(rand.NewPCG(seed, 7))
		sql := clinic.Expand(random, "SELECT <edgeAggregate> FROM visits v <edgeClauses>", 1+random.IntN(2))
		plan, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho)
		if err != nil || plan.Cells > 5000 {
			continue
		}
		planned++
		checkSensitivities(t, random, sql, plan)
		// The same must hold for a charge that an earlier release left unfinished.
		if earlier := planOfSampler(1, sql); earlier != nil {
			checkSensitivities(t, random, sql, earlier)
		}
	}
	if planned < *edgeQueries/2 {
		t.Errorf("only %d queries were planned", planned)
	}
}

// planOfSampler returns a plan as the releases with that sampler made it, or nil if they refused it.
func planOfSampler(sampler uint32, sql string) *Plan {
	var err error
	defer syntax.Catch(sql, &err)
	p := newPlanner(must(Parse(sql)), clinic.Visits, clinic.Days)
	p.rules.Sampler, p.accepted, p.unchecked = sampler, true, true
	p.plan()
	p.pricer().price(hugeRho, p.pricer().timePrice030())
	return p.Plan
}

func TestAggregatesShareStatistics(t *testing.T) {
	for items, want := range map[string][]float64{ // the sensitivities, per row
		"COUNT(*), COUNT(1), COUNT(patient_id), COUNT(*) * 2 FROM visits":                                           {1},
		"COUNT(*) FILTER (WHERE age > 5), SUM(CASE WHEN age >= 6 THEN 1 ELSE 0 END) FROM visits":                    {1},
		"SUM(CASE WHEN stay > age THEN 0 ELSE 1 END), COUNT(CASE WHEN stay > age THEN NULL ELSE 1 END) FROM visits": {1},
		"COUNT(age), SUM(age), AVG(age), VARIANCE(age), STDDEV(age) FROM visits":                                    {1, 110, 110 * 110},
		"COUNT(*), AVG(age) FROM visits WHERE age BETWEEN 20 AND 29":                                                {1, 9},
		"SUM(change), SUM(LEAST(cost, 100)), SUM(cost) FILTER (WHERE cost < 5) FROM visits":                         {30, 10000, 499},
		"MEDIAN(age), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY age) FROM visits":                                 {1, 1},
		"COUNT(DISTINCT patient_id) FROM visits GROUP BY date_trunc('week', visit_date)":                            {1.0 / 3},
		"COUNT(DISTINCT patient_id) FROM visits GROUP BY diagnosis":                                                 {math.Sqrt(3) / 3},
		"sex, COUNT(*) FROM visits GROUP BY 1 HAVING COUNT(*) > 5 ORDER BY COUNT(*) DESC LIMIT 1":                   {1},
	} {
		var got []float64
		for _, noise := range must(prepare("SELECT "+items, clinic.Visits, clinic.Days, hugeRho)).Noises {
			got = append(got, noise.Sensitivity/3)
		}
		if !slices.EqualFunc(got, want, clinic.Near) {
			t.Errorf("%s: sensitivities %v, want %v", items, got, want)
		}
	}
}
