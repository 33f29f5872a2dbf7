package query

import (
	"math"
	"testing"

	"ration/internal/privacy"
)

// A frequency is within sigmas standard errors of its probability but for one
// time in 500 million, so that the thousand checks here raise a false alarm in
// fewer than one run in 100,000.
const sigmas = 6

func tolerance(probability float64, trials int) float64 {
	return sigmas * math.Sqrt(probability*(1-probability)/float64(trials))
}

// coverage returns, for each row and column, the share of releases whose
// interval holds the exact value. It is 1 where that value is NULL or a key.
func (d *dataset) coverage(t *testing.T, sql string, ask privacy.Ask, trials int) [][]float64 {
	truth, plan := d.exactly(t, sql), d.plan(t, sql, ask)
	exact := d.scan(plan)
	shares := make([][]float64, len(truth.Rows))
	for r := range shares {
		shares[r] = make([]float64, len(truth.Columns))
	}
	for range trials {
		got := decodeAnswer(plan.Release(exact, privacy.NewSeed(), nil))
		for r, row := range truth.Rows {
			for c, cell := range row {
				interval := got.Intervals[r][c]
				if want, isNumber := cell.(float64); !isNumber || interval == nil || covers(interval, want) {
					shares[r][c] += 1 / float64(trials)
				}
				if value, isNumber := got.Rows[r][c].(float64); isNumber && interval != nil && !covers(interval, value) {
					t.Fatalf("%s: %v is outside its own interval", sql, value)
				}
			}
		}
	}
	return shares
}

// Groups of about 10, 90 and 4,000 rows, under noise from negligible to overwhelming.
const unevenGroups = " FROM visits GROUP BY CASE WHEN fever = 36 AND stay < 2 THEN 1 WHEN fever = 37 THEN 2 WHEN fever > 37 THEN 3 END"

func TestIntervalsCoverAtLeast95Percent(t *testing.T) {
	const trials = 2000
	data := clinicData(3, 60)
	for _, item := range []string{
		"COUNT(*)", "SUM(change)", "AVG(cost), SUM(cost)", "AVG(readmitted::int)", "VARIANCE(age)", "STDDEV(cost)", "VAR_POP(readmitted::int)",
		"MEDIAN(age)", "PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY fever)",
		"ROUND(100.0 * COUNT(*) FILTER (WHERE readmitted) / NULLIF(COUNT(*), 0), 1)", "COUNT(age) - COUNT(cost)",
	} {
		t.Run(item, func(t *testing.T) {
			t.Parallel()
			for _, ask := range []privacy.Ask{{Rho: "0.001"}, {Rho: "0.3"}, {Rho: "18"}, {Rho: "70"}, {Epsilon: "0.5"}, {Epsilon: "20"}} {
				for r, shares := range data.coverage(t, "SELECT "+item+unevenGroups, ask, trials) {
					for c, share := range shares {
						if share < 0.95-tolerance(0.95, trials) {
							t.Errorf("%+v: row %d, column %d is covered %.3f of the time", ask, r, c, share)
						}
					}
				}
			}
		})
	}
}

func TestIntervalsOfLargeGroupsAreNoWiderThanNeeded(t *testing.T) {
	const trials = 4000
	data := clinicData(3, 60)
	for c, share := range data.coverage(t, "SELECT COUNT(*), SUM(cost), AVG(age), SUM(age), VARIANCE(age) FROM visits", privacy.Ask{Rho: "0.01"}, trials)[0] {
		// Whole-number noise of scale 47 and the rounding of the ends add up to 0.5%.
		if math.Abs(share-0.9525) > 0.0025+tolerance(0.95, trials) {
			t.Errorf("column %d is covered %.3f of the time", c, share)
		}
	}
}

func TestNoiseHasTheStatedSpread(t *testing.T) {
	const rho = 0.02
	data := clinicData(4, 2)
	plan := data.plan(t, "SELECT age, stay, sex, COUNT(*) FROM visits WHERE false GROUP BY 1, 2, 3", privacy.Ask{Rho: "0.02"})
	rows := decodeAnswer(plan.Release(data.scan(plan), privacy.NewSeed(), nil)).Rows
	sum, squares, n := 0.0, 0.0, float64(len(rows))
	for _, row := range rows {
		sum, squares = sum+row[3].(float64), squares+row[3].(float64)*row[3].(float64)
	}
	variance := 3 * 3 / (2 * rho) // three rows of a patient-day can share a cell
	if math.Abs(sum/n) > sigmas*math.Sqrt(variance/n) || math.Abs(squares/n/variance-1) > sigmas*math.Sqrt(2/n) {
		t.Errorf("mean %v and variance %v, want 0 and %v", sum/n, squares/n, variance)
	}
}

func TestAnIntervalAtABoundKeepsItsWidth(t *testing.T) {
	data := clinicData(3, 60)
	// These rows all have the least cost, so noise takes half the estimates below it.
	plan := data.plan(t, "SELECT AVG(CASE WHEN stay > 0 THEN cost ELSE 0 END), STDDEV(CASE WHEN stay > 0 THEN cost ELSE 0 END) FROM visits WHERE stay * 2 < fever - 35 AND fever < 36", privacy.Ask{Rho: "1"})
	exact := data.scan(plan)
	for range 500 {
		for c, interval := range decodeAnswer(plan.Release(exact, privacy.NewSeed(), nil)).Intervals[0] {
			if *interval[0] < 0 || *interval[1] < 500 {
				t.Fatalf("column %d: got [%v, %v]", c, *interval[0], *interval[1])
			}
		}
	}
}
