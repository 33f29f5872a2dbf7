package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
)

// onePatientDay is a dataset of one patient's rows on one day. The rows are
// often alike, and their codes often extreme or NULL, declared or not.
func onePatientDay(random *rand.Rand, today day.Day) *dataset {
	return newDataset(clinic, day.Range{First: today, Last: today}, func(day.Day) column.Rows {
		rows, codes := column.Rows{Codes: make([][]uint32, len(clinic.Columns))}, []uint32(nil)
		for i := range clinic.Unit.RowsPerDay {
			if i == 0 || random.IntN(3) == 0 {
				codes = randomCodes(random)
				for c := range codes {
					size := clinic.Columns[c].Size()
					codes[c] = []uint32{0, size - 1, size, codes[c], codes[c], codes[c]}[random.IntN(6)]
				}
			}
			appendRow(&rows, 1, codes)
		}
		return rows
	})
}

// A statistic adds up over patients, so what one patient-day makes of it alone
// is what it changes between neighbouring datasets.
func TestNoPatientDayExceedsASensitivity(t *testing.T) {
	random, checked, reached := rand.New(rand.NewPCG(5, 5)), 0, 0
	for seed := range uint64(500) {
		sql := randomQuery(seed)
		plan, err := prepare(sql, clinic, clinicDays, hugeRho)
		if err != nil || plan.Cells > 5000 {
			continue
		}
		program := must(column.Compile(clinic, plan.Scan))
		for range 20 {
			today, partial := plan.Days.First+day.Day(random.IntN(plan.Days.Len())), program.NewPartial()
			program.Add(partial, today, onePatientDay(random, today).blocks[0])
			statistics := slices.Clone(plan.statistics)
			for _, tree := range plan.trees { // a level's nodes hold no more than all the leaves
				for bucket := range tree.buckets {
					for level := range tree.levels {
						s := &statistics[tree.firstLevel+level]
						s.terms = append(s.terms, term{tree.measure, bucket, privacy.Int128Of(1)})
					}
				}
			}
			for i, s := range statistics {
				l1, l2 := 0.0, 0.0
				for _, change := range s.exact(partial, plan.Scan.Groups()) {
					l1, l2 = l1+math.Abs(change.Float64()), math.Hypot(l2, change.Float64())
				}
				if l1 > s.sensitivity.L1*(1+1e-15) || l2 > plan.Noises[i].Sensitivity*(1+1e-15) {
					t.Fatalf("%s: statistic %d moves by %v (L1) and %v (L2), past %+v", sql, i, l1, l2, s.sensitivity)
				}
				if checked++; l2 == s.sensitivity.L2 {
					reached++
				}
			}
		}
	}
	if reached < checked/20 {
		t.Errorf("only %d of %d changes reached their bound: the bounds are loose or the rows too mild", reached, checked)
	}
}

func TestAggregatesShareStatistics(t *testing.T) {
	for items, want := range map[string][]float64{ // the sensitivities, per row
		"COUNT(*), COUNT(1), COUNT(patient_id), COUNT(*) * 2 FROM visits":                         {1},
		"COUNT(*) FILTER (WHERE age > 5), SUM(CASE WHEN age >= 6 THEN 1 ELSE 0 END) FROM visits":  {1},
		"COUNT(age), SUM(age), AVG(age), VARIANCE(age), STDDEV(age) FROM visits":                  {1, 110, 110 * 110},
		"COUNT(*), AVG(age) FROM visits WHERE age BETWEEN 20 AND 29":                              {1, 9},
		"SUM(change), SUM(LEAST(cost, 100)), SUM(cost) FILTER (WHERE cost < 5) FROM visits":       {30, 10000, 499},
		"MEDIAN(age), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY age) FROM visits":               {1, 1},
		"COUNT(DISTINCT patient_id) FROM visits GROUP BY date_trunc('week', visit_date)":          {1.0 / 3},
		"COUNT(DISTINCT patient_id) FROM visits GROUP BY diagnosis":                               {math.Sqrt(3) / 3},
		"sex, COUNT(*) FROM visits GROUP BY 1 HAVING COUNT(*) > 5 ORDER BY COUNT(*) DESC LIMIT 1": {1},
	} {
		var got []float64
		for _, noise := range must(prepare("SELECT "+items, clinic, clinicDays, hugeRho)).Noises {
			got = append(got, noise.Sensitivity/3)
		}
		if !slices.EqualFunc(got, want, near) {
			t.Errorf("%s: sensitivities %v, want %v", items, got, want)
		}
	}
}
