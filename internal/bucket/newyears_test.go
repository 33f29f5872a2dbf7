package bucket

import (
	"math/rand/v2"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// Every price takes MostDays for the most days of a patient, with each 1 January among them.
func TestKeepingEachNewYearStaysWithinTheStoredLimit(t *testing.T) {
	t.Parallel()
	random, first := rand.New(rand.NewPCG(1, 2)), day.Date(2023, 12, 1)
	isPassed := func(limit schema.Unit, kept []day.Day) bool {
		for i := range kept {
			for j := i; j < len(kept); j++ {
				if j-i+1 > limit.MostDays(int(kept[j]-kept[i])+1) {
					return true
				}
			}
		}
		return false
	}
	beyondStated := 0
	for range 300 {
		burst := 1 + random.IntN(6)
		unit := schema.Unit{DaysPerYear: burst + 3 + random.IntN(30), Burst: burst + 1, KeepsNewYears: true}
		var days, kept []day.Day
		for of, gap := first+day.Day(random.IntN(30)), 1+random.IntN(20); of < first+1200; of++ {
			if of.IsNewYear() || random.IntN(gap) == 0 {
				days = append(days, of)
			}
		}
		for i, passes := range AdmitDays(nil, unit, random.Uint64(), first, days) {
			if passes {
				kept = append(kept, days[i])
			} else if days[i].IsNewYear() {
				t.Fatalf("%v was dropped under %+v", days[i], unit)
			}
		}
		if isPassed(unit, kept) {
			t.Fatalf("%+v kept %v", unit, kept)
		}
		if isPassed(unit.Stated(), kept) {
			beyondStated++
		}
	}
	if beyondStated < 100 {
		t.Errorf("only %d histories needed the room that was added", beyondStated)
	}
}
