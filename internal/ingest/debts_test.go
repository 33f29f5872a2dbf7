package ingest

import (
	"math/rand/v2"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestDebtsFindTheFirstDayOnWhichAnyIntervalPassesTheLimit(t *testing.T) {
	random, passed := rand.New(rand.NewPCG(5, 6)), 0
	const rounds, patients, days = 300, 4, 500
	for range rounds {
		unit := schema.Unit{DaysPerYear: []int{1, 2, 12, 24, 52, 200}[random.IntN(6)]}
		unit.Burst = 1 + random.IntN(min(unit.DaysPerYear, 8))
		share := random.Float64() * float64(unit.DaysPerYear) / schema.YearDays / 2
		debts, kept := NewDebts(unit), [patients][]day.Day{}
		var got, want *day.Day
		var batch []*KeptDay
		for of := day.Day(-days / 2); of <= days/2 && got == nil; of++ {
			var listed []byte
			for patient := range uint64(patients) {
				if random.Float64() >= share {
					continue
				}
				kept[patient] = append(kept[patient], of)
				listed = column.AppendPatients(listed, []uint64{patient * DebtParts, patient * DebtParts}[random.IntN(2):])
				if want == nil && !fitsEverywhere(unit, kept[patient]) {
					want = new(of)
				}
			}
			batch = append(batch, NewKeptDay(of, listed))
			if random.IntN(10) == 0 || of == days/2 {
				got, batch = debts.Add(0, batch, new(DebtTable)), nil
			}
		}
		if (got == nil) != (want == nil) || got != nil && *got != *want {
			t.Fatalf("under %+v, %v passed the limit on %v, and not on %v", unit, kept, want, got)
		}
		if got != nil {
			passed++
		}
	}
	if passed < rounds/10 || passed > rounds*9/10 {
		t.Errorf("%d of %d histories passed the limit, which tests one side only", passed, rounds)
	}
}
