package synth

import (
	"math"
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/day"
)

func TestALoadDropsNoRowOfADatasetWithinLimits(t *testing.T) {
	spec := HealthSpec{Days: day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2026, 12, 31)}, Patients: 3000, Seed: 1, Parts: 1}
	for _, spec.WithinLimits = range []bool{false, true} {
		beyond, days := 0, map[uint64][]day.Day{}
		for table, rows := range (&Health{spec}).Batch(0) {
			counts := map[[2]uint64]int{}
			for i, patient := range rows.Patients {
				days[patient] = append(days[patient], rows.Days[i])
				key := [2]uint64{patient, uint64(rows.Days[i])}
				if counts[key]++; counts[key] > healthSchema().Tables[table].Unit.RowsPerDay {
					beyond++
				}
			}
		}
		for _, own := range days {
			slices.Sort(own)
			// The largest hash has the longest delay.
			if slices.Contains(bucket.AdmitDays(nil, healthSchema().Unit, math.MaxUint64, spec.Days.First, slices.Compact(own)), false) {
				beyond++
			}
		}
		if (beyond == 0) != spec.WithinLimits {
			t.Errorf("with WithinLimits %t, the limits were passed %d times", spec.WithinLimits, beyond)
		}
	}
}
