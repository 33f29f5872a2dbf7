package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestOnlyAKeyOfTheDateAloneKeepsDaysApart(t *testing.T) {
	years := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2026, 12, 31)}
	unlimited, limited := clinic.VisitsWith(clinic.Visits.Cap, 365, 1), clinic.VisitsWith(clinic.Visits.Cap, 24, 6)
	for sql, want := range map[string][2]int{
		"COUNT(*) FROM visits":                                                                     {1096, 60},
		"COUNT(DISTINCT patient_id) FROM visits":                                                   {1, 1},
		"COUNT(*) FROM visits GROUP BY visit_date, sex":                                            {1, 1},
		"MEDIAN(age) FROM visits GROUP BY date_trunc('week', visit_date)":                          {7, 6},
		"SUM(age) FROM visits GROUP BY date_trunc('month', visit_date)":                            {31, 7},
		"COUNT(*) FROM visits GROUP BY EXTRACT(week FROM visit_date)":                              {21, 18},
		"COUNT(*) FROM visits GROUP BY EXTRACT(dow FROM visit_date)":                               {157, 60},
		"COUNT(*) FROM visits GROUP BY EXTRACT(dow FROM visit_date), visit_date + 1":               {1, 1},
		"COUNT(*) FROM visits GROUP BY CASE WHEN sex = 'F' THEN EXTRACT(year FROM visit_date) END": {1096, 60},
	} {
		for i, table := range []*schema.Schema{unlimited, limited} {
			if got := must(prepare("SELECT "+sql, table, years, privacy.Ask{Rho: "1"})).Noises[0].Days; got != want[i] {
				t.Errorf("%s, with %d days a year: n is %d, want %d", sql, table.Unit.DaysPerYear, got, want[i])
			}
		}
	}
}

// randomHistory returns days that the unit's limit allows. They are often as dense as it allows, or a week apart.
func randomHistory(random *rand.Rand, unit schema.Unit, days day.Range) (kept []day.Day) {
	step, skipped := []day.Day{1, 1, 7}[random.IntN(3)], []float64{0, 0, 0.5, 0.9}[random.IntN(4)]
	for d := days.First + day.Day(random.IntN(min(7, days.Len()))); d <= days.Last; d += step {
		fits := kept == nil || random.Float64() >= skipped
		for i, earlier := range kept {
			fits = fits && len(kept)-i < unit.MostDays(int(d-earlier)+1)
		}
		if fits {
			kept = append(kept, d)
		}
	}
	return kept
}

// shiftsOf returns how far a patient moves each cell of each statistic.
func shiftsOf(plan *Plan, exact *scan.Partial) (shifts [][]privacy.Int128) {
	statistics := slices.Clone(plan.result.Statistics)
	for _, tree := range plan.result.Trees { // at worst, all of a group's rows are under one node of a level
		for level := range tree.Levels {
			s := &statistics[tree.FirstLevel+level]
			for bin := range tree.Bins {
				s.Terms = append(s.Terms, answer.Term{Measure: tree.Measure, Bin: bin, Weight: privacy.Int128Of(1)})
			}
		}
	}
	for _, s := range statistics {
		shifts = append(shifts, s.Exact(exact, plan.Scan.Groups()))
	}
	return shifts
}

// cellLoss is the Rényi divergence, over its order, between a cell's noise and the same noise moved by shift.
func cellLoss(noise privacy.Noise, shift, order float64) float64 {
	x := math.Abs(shift) / noise.Scale
	if noise.Mechanism == privacy.Gaussian || x == 0 {
		return x * x / 2
	}
	// With q = exp(−1/scale), the sum over the integers is three geometric series: up to 0, between, and from shift on.
	step, slope := 1/noise.Scale, 2*order-1
	between := math.Expm1(-step) * (math.Exp(-slope*step) - math.Exp(-slope*x)) / math.Expm1(-slope*step)
	return ((order-1)*x + math.Log((1+math.Exp(-slope*x)+between)/(1+math.Exp(-step)))) / (order - 1) / order
}

// worstLoss tries random patients on random queries. It returns the highest ratio of a patient's exact loss
// to what their days paid. A test plants an error through chargeOf, or by keeping days under another limit.
func worstLoss(t *testing.T, queries int, chargeOf func(*Plan) privacy.Rho, keeps func(schema.Unit) schema.Unit) (worst float64) {
	t.Helper()
	limit := must(privacy.EpsilonCap(10, 1e-7))
	for seed := range uint64(queries) {
		random := rand.New(rand.NewPCG(seed, 6))
		perYear := []int{5, 24, 52, 365}[random.IntN(4)]
		table := clinic.VisitsWith(limit, perYear, 1+random.IntN(schema.DefaultBurst(perYear)))
		days := day.Range{First: clinic.Days.Last - day.Day([]int{9, 48, 400, 800}[random.IntN(4)]), Last: clinic.Days.Last}
		sql := clinic.RandomQuery(seed)
		if seed%2 == 0 {
			sql = clinic.Expand(random, "SELECT <counted> FROM visits v GROUP BY "+[]string{"<date>", "<step>", "to_char(<date>, '<format>')"}[seed%3], 2)
		}
		plan, err := prepare(sql, table, days, []privacy.Ask{{Rho: "0.01"}, {Epsilon: "0.02"}, {Epsilon: "2"}}[random.IntN(3)])
		if err != nil || plan.Cells > 5000 {
			continue
		}
		charge := chargeOf(plan).Float64()
		for range 4 {
			kept := randomHistory(random, keeps(table.Unit), plan.Days)
			rows, changes := slices.Repeat((*dataset)(clinic.OnePatientDay(random, 0)).Rows, len(kept)), random.IntN(4) == 0
			for i := 0; changes && i < len(rows); i++ {
				rows[i] = (*dataset)(clinic.OnePatientDay(random, 0)).Rows[0]
			}
			exact := scanDays(table, plan.Scan, kept, rows...)
			loss := 0.0
			for i, cells := range shiftsOf(plan, exact) {
				for _, shift := range cells {
					loss += cellLoss(plan.Noises[i], shift.Float64(), limit.Order)
				}
			}
			worst = max(worst, loss/(float64(len(kept))*charge))
		}
	}
	return worst
}

func asCharged(plan *Plan) privacy.Rho        { return plan.Cost - plan.TimeCost }
func asDeclared(unit schema.Unit) schema.Unit { return unit }

func TestAllOfAPatientsDaysPayForTheOneClock(t *testing.T) {
	const sql = "SELECT COUNT(*) FROM visits GROUP BY visit_date"
	table := clinic.VisitsWith(clinic.Visits.Cap, 365, 1)
	plan := must(prepare(sql, table, clinic.Days, hugeRho))
	ratio := float64(plan.Scan.Shift(table)) / float64(plan.Scan.Jitter)
	if days := plan.TimeCost.Float64() / (ratio * ratio / 2); math.Round(days) != float64(clinic.Days.Len()) {
		t.Errorf("time costs %.1f times what one day tells, for a patient with %d days", days, clinic.Days.Len())
	}
}

func TestNoPatientLosesMoreThanTheirDaysPaid(t *testing.T) {
	if worst := worstLoss(t, 1200, asCharged, asDeclared); !(worst <= 1 && worst > 0.999) {
		t.Errorf("the worst patient lost %v times what their days paid: that must be 1 or just below", worst)
	}
}

func TestPlantedErrorsInThePriceAreCaught(t *testing.T) {
	withDays := func(wrong func(*Plan, privacy.Noise) int) func(*Plan) privacy.Rho {
		return func(plan *Plan) privacy.Rho {
			noises := slices.Clone(plan.Noises)
			for i := range noises {
				noises[i].Days = max(1, min(noises[i].Days, wrong(plan, noises[i])))
			}
			return privacy.Price(plan.table.Cap, noises)
		}
	}
	whereKey := func(planted func(scan.Key) bool, days int) func(*Plan, privacy.Noise) int {
		return func(plan *Plan, noise privacy.Noise) int {
			if slices.ContainsFunc(plan.Scan.Keys, planted) {
				return days
			}
			return noise.Days
		}
	}
	for name, wrong := range map[string]func(*Plan, privacy.Noise) int{
		"n is one too low":           func(_ *Plan, noise privacy.Noise) int { return noise.Days - 1 },
		"n is at most a year's days": func(plan *Plan, _ privacy.Noise) int { return plan.table.Unit.DaysPerYear },
		"no group has over 31 days":  whereKey(func(key scan.Key) bool { return key.Column == scan.DayColumn }, 31),
		"any key keeps days apart":   whereKey(func(key scan.Key) bool { return key.Cases != nil }, 1),
		"Laplace noise ignores n": func(_ *Plan, noise privacy.Noise) int {
			if noise.Mechanism == privacy.Laplace {
				return 1
			}
			return noise.Days
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if worst := worstLoss(t, 600, withDays(wrong), asDeclared); worst <= 1 {
				t.Errorf("it was not caught: the worst patient lost %v times what their days paid", worst)
			}
		})
	}
	oneDayMore := func(unit schema.Unit) schema.Unit {
		unit.DaysPerYear, unit.Burst = unit.DaysPerYear+1, unit.Burst+1
		return unit
	}
	if worst := worstLoss(t, 200, asCharged, oneDayMore); worst <= 1 {
		t.Errorf("a limit that keeps one day too many was not caught: the worst patient lost %v times what their days paid", worst)
	}
}
