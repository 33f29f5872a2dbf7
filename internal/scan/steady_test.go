package scan

import (
	"math"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestAShortenedJitterIsJustEnoughForTheWorstPatient(t *testing.T) {
	const values, rowsPerDay = 5000, 16
	bins := &Key{Groups: values, Bands: []Band{{Last: values - 1, Width: 1}}}
	for _, limits := range []schema.RowLimits{{}, {RowsPerYear: 512}, {RowsPerYear: 16}, {RowsPerPatient: 3}, {RowsPerYear: 496, RowsPerPatient: 800}} {
		unit := schema.Unit{RowsPerDay: rowsPerDay, DaysPerYear: 100, Burst: 14}
		table := &schema.Schema{Unit: unit, RowLimits: limits, Columns: []schema.Column{{Type: schema.Integer, Max: values - 1}}}
		for _, length := range []int{1, 30, 365, 366, 3652} {
			spec := &Scan{Days: day.Range{Last: day.Day(length - 1)}, Measures: []Measure{{Kind: Histogram, Bins: bins}}}
			checked, err := Check(table, spec)
			if err != nil || !checked.MayBeSteady() {
				t.Fatalf("the histogram cannot be steady: %v", err)
			}
			mostRows := limits.MostRowsWithin(math.MaxInt32, length)
			for _, n := range []int{unit.MostDays(length), 1 + unit.MostDays(length)/3} {
				for _, isSteady := range []bool{false, true} {
					// The job paid for a loss of n·d²/2 on each day, in units of its jitter.
					share, d, worst := checked.JitterShare(n, isSteady), float64(spec.Shift(table)), 0.0
					row, patientDay := spec.shifts(table, isSteady)
					for k := 1; k <= n; k++ {
						moved := (float64(min(k*rowsPerDay, mostRows))*float64(row) + float64(k)*float64(patientDay)) / share
						worst = max(worst, moved*moved/(float64(k*n)*d*d))
					}
					if math.Abs(worst-1) > 1e-9 || share > 1 || isSteady && share > 0.3 {
						t.Errorf("%+v, %d of %d days, steady %v: with %.3f of the jitter, a patient loses %v times what they paid", limits, n, length, isSteady, share, worst)
					}
				}
			}
		}
	}
}
