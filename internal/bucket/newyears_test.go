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

func TestAVoidSpanUsesNoDay(t *testing.T) {
	t.Parallel()
	dataset, files, newYear := newDataset(8, 1), newFiles(), day.Date(2020, 1, 1)
	spans := dataset.Tables[1]
	spans.Day = schema.Day{Span: schema.Span{Start: "began", End: "ended"}}
	spans.Columns = []schema.Column{{Name: "began", Type: schema.Date, Max: 9}, {Name: "ended", Type: schema.Date, Max: 9}}
	void := visitsOf(newYear, 7)
	void.Codes[0][0], void.Keys = 9, []uint64{1}
	correction := loadOf(spans, Correct, files, void)
	correction.Rules = UsualRules
	s, _ := try(t, Empty(allHashes), correction, files)
	if _, tallies := try(t, s, loadOf(dataset.Tables[0], Append, files, visitsOf(newYear+1, 7)), files); tallies[0].Stored != 1 {
		t.Errorf("the next day's visit has the tally %+v", tallies[0])
	}
}
