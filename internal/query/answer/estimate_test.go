package answer_test

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

// A frequency is within sigmas standard errors of its probability but for one
// time in 500 million. The noise is seeded, so no run differs from another.
const sigmas = 6

func tolerance(probability float64, trials int) float64 {
	return sigmas * math.Sqrt(probability*(1-probability)/float64(trials))
}

// coverage returns, for each row and column, the share of releases whose
// interval holds the exact value. It is 1 where that value is NULL or a key.
func coverage(t *testing.T, d *querytest.Data, sql string, ask privacy.Ask, trials int) [][]float64 {
	truth, plan := d.Exactly(t, sql), d.Plan(t, sql, ask)
	exact := d.Scan(plan)
	shares := make([][]float64, len(truth.Rows))
	for r := range shares {
		shares[r] = make([]float64, len(truth.Columns))
	}
	for trial := range trials {
		got := clinic.DecodeAnswer(plan.Release(exact, clinic.SeedOf(trial), nil))
		for r, row := range truth.Rows {
			for c, cell := range row {
				interval := got.Intervals[r][c]
				if want, isNumber := cell.(float64); !isNumber || interval == nil || clinic.Covers(interval, want) {
					shares[r][c] += 1 / float64(trials)
				}
				if value, isNumber := got.Rows[r][c].(float64); isNumber && interval != nil && !clinic.Covers(interval, value) {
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
	data := querytest.Random(3, 60)
	for _, item := range []string{
		"COUNT(*)", "SUM(change)", "AVG(cost), SUM(cost)", "AVG(readmitted::int)", "VARIANCE(age)", "STDDEV(cost)", "VAR_POP(readmitted::int)",
		"MEDIAN(age)", "PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY fever)",
		"ROUND(100.0 * COUNT(*) FILTER (WHERE readmitted) / NULLIF(COUNT(*), 0), 1)", "COUNT(age) - COUNT(cost)",
		"SUM(readmitted::int), AVG(readmitted::int)",
	} {
		t.Run(item, func(t *testing.T) {
			t.Parallel()
			for _, ask := range []privacy.Ask{{Rho: "0.001"}, {Rho: "0.3"}, {Rho: "18"}, {Rho: "70"}, {Epsilon: "0.5"}, {Epsilon: "20"}} {
				for r, shares := range coverage(t, data, "SELECT "+item+unevenGroups, ask, trials) {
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
	data := querytest.Random(3, 60)
	for c, share := range coverage(t, data, "SELECT COUNT(*), SUM(cost), AVG(age), SUM(age), VARIANCE(age) FROM visits", privacy.Ask{Rho: "0.01"}, trials)[0] {
		// Whole-number noise of scale 47 and the rounding of the ends add up to 0.5%.
		if math.Abs(share-0.9525) > 0.0025+tolerance(0.95, trials) {
			t.Errorf("column %d is covered %.3f of the time", c, share)
		}
	}
}

func TestNoiseHasTheStatedSpread(t *testing.T) {
	const rho = 0.02
	data := querytest.Random(4, 0)
	plan := data.Plan(t, "SELECT age, stay, sex, COUNT(*) FROM visits GROUP BY 1, 2, 3", privacy.Ask{Rho: "0.02"})
	rows := clinic.DecodeAnswer(plan.Release(data.Scan(plan), clinic.SeedOf(0), nil)).Rows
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
	data := querytest.Random(3, 60)
	// These rows all have the least cost, so noise takes half the estimates below it.
	plan := data.Plan(t, "SELECT AVG(CASE WHEN stay > 0 THEN cost ELSE 0 END), STDDEV(CASE WHEN stay > 0 THEN cost ELSE 0 END) FROM visits WHERE stay * 2 < fever - 35 AND fever < 36", privacy.Ask{Rho: "1"})
	exact := data.Scan(plan)
	for trial := range 500 {
		for c, interval := range clinic.DecodeAnswer(plan.Release(exact, clinic.SeedOf(trial), nil)).Intervals[0] {
			if *interval[0] < 0 || *interval[1] < 500 {
				t.Fatalf("column %d: got [%v, %v]", c, *interval[0], *interval[1])
			}
		}
	}
}

// manyGroups has 4,368 groups, most of them with a few rows.
const manyGroups = " FROM visits GROUP BY age, stay, sex"

func TestTotalsAndMeansAreUnbiased(t *testing.T) {
	data := querytest.Random(3, 200)
	for _, c := range []struct {
		sql    string
		trials int
	}{
		{"SELECT COUNT(*), SUM(change), SUM(cost)" + manyGroups, 5},
		{"SELECT SUM(readmitted::int), 0 * AVG(readmitted::int)" + manyGroups, 5},
		{"SELECT SUM(change), 0 * STDDEV(change)" + manyGroups, 5},
		{"SELECT AVG(age), AVG(readmitted::int), AVG(cost) FROM visits", 4000},
	} {
		for _, ask := range []privacy.Ask{{Rho: "1"}, {Rho: "300"}, {Epsilon: "5"}} {
			truth, plan := data.Exactly(t, c.sql), data.Plan(t, c.sql, ask)
			exact := data.Scan(plan)
			sums, squares := make([]float64, len(truth.Columns)), make([]float64, len(truth.Columns))
			for trial := range c.trials {
				for r, row := range clinic.DecodeAnswer(plan.Release(exact, clinic.SeedOf(trial), nil)).Rows {
					for i, cell := range row {
						got, _ := cell.(float64)
						want, _ := truth.Rows[r][i].(float64)
						sums[i], squares[i] = sums[i]+got-want, squares[i]+(got-want)*(got-want)
					}
				}
			}
			for i, sum := range sums {
				if math.Abs(sum) > sigmas*math.Sqrt(squares[i]) {
					t.Errorf("%s, %+v: the errors of column %d add up to %v, and their noise to about %.1f", c.sql, ask, i, sum, math.Sqrt(squares[i]))
				}
			}
		}
	}
}

// Any one of several equal aggregates can spoil the interval of a choice among them.
func TestIntervalsOfChoicesAmongAggregatesCover(t *testing.T) {
	const trials = 4000
	data := (*querytest.Data)(clinic.NewData(clinic.Visits, day.Range{First: clinic.Days.First, Last: clinic.Days.First}, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, len(clinic.Visits.Columns))}
		for patient := range uint32(20_000) {
			clinic.AppendRow(&rows, uint64(patient), []uint32{patient / 5 % 100, 0, 0, patient % 5, 0, 0, 0, 0})
		}
		return rows
	}))
	const count = "COUNT(*) FILTER (WHERE stay = %d)"
	for _, c := range []struct{ whole, each, between string }{
		{"GREATEST(%s)", count, ", "},
		{"LEAST(%s)", "AVG(age) FILTER (WHERE stay = %d)", ", "},
		{"GREATEST(%s)", "MEDIAN(age) FILTER (WHERE stay = %d)", ", "},
		{"%s", "(" + count + " > 4000)::int", " + "},
		{"%s", "ABS(" + count + " - 4000)", " + "},
		{"CASE WHEN %s THEN 1 ELSE 0 END", count + " > 4000", " OR "},
	} {
		var items []string
		for stay := range 5 {
			items = append(items, fmt.Sprintf(c.each, stay))
		}
		sql := "SELECT " + fmt.Sprintf(c.whole, strings.Join(items, c.between)) + " FROM visits"
		for _, ask := range []privacy.Ask{{Rho: "0.01"}, {Epsilon: "0.5"}} {
			if share := coverage(t, data, sql, ask, trials)[0][0]; share < 0.95-tolerance(0.95, trials) {
				t.Errorf("%s, %+v: covered %.3f of the time", sql, ask, share)
			}
		}
	}
}

// Rounding a halved sum matters most where the noise is about one unit.
func TestASumBesideItsMeanIsCoveredUnderAnyNoise(t *testing.T) {
	data := querytest.Random(3, 200)
	const sql, trials = "SELECT SUM(readmitted::int), AVG(readmitted::int), SUM(stay), AVG(stay) FROM visits GROUP BY age, sex", 12
	for cost := 4.0; cost < 4000; cost *= 1.2 {
		for _, ask := range []privacy.Ask{{Rho: json.Number(fmt.Sprint(cost))}, {Epsilon: json.Number(fmt.Sprint(cost / 10))}} {
			shares := coverage(t, data, sql, ask, trials)
			for c := range shares[0] {
				covered := 0.0
				for _, row := range shares {
					covered += row[c] / float64(len(shares))
				}
				if covered < 0.95-tolerance(0.95, trials*len(shares)) {
					t.Errorf("%+v: column %d is covered %.3f of the time", ask, c, covered)
				}
			}
		}
	}
}
