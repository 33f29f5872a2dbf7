package trim

import (
	"math/rand/v2"
	"testing"

	"ration/internal/day"
)

// naiveCheck tries every run of 365 days, and skips one whose loaded days are all in a run that has more.
func naiveCheck(days []LoadedDay, changed day.Range) (worstPercent float64) {
	type period struct{ first, end int }
	periods := map[period]bool{}
	for start := days[0].Day - YearDays; start <= days[len(days)-1].Day; start++ {
		var p period
		for _, one := range days {
			if one.Day < start {
				p.first++
			}
			if one.Day < start+YearDays {
				p.end++
			}
		}
		periods[p] = true
	}
	for p := range periods {
		counts := p.first < p.end && days[p.first].Day <= changed.Last && changed.First <= days[p.end-1].Day
		for other := range periods {
			counts = counts && (other == p || other.first > p.first || other.end < p.end)
		}
		var rows, dropped int64
		for _, one := range days[p.first:p.end] {
			rows, dropped = rows+one.stored+one.dropped, dropped+one.dropped
		}
		if counts && dropped > 200 && 50*dropped > rows {
			worstPercent = max(worstPercent, 100*float64(dropped)/float64(rows))
		}
	}
	return worstPercent
}

func TestCheckAgreesWithTryingEveryYear(t *testing.T) {
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		var days []LoadedDay
		for of := day.Day(0); of < 1000; of += 1 + day.Day(random.IntN(200)) {
			days = append(days, LoadedDay{of, new(Total{}.Add(Tally{Stored: random.Int64N(5000), Dropped: random.Int64N(100)}))})
		}
		of := days[random.IntN(len(days))].Day
		changed, got := day.Range{First: of, Last: of}, 0.0
		if excess := Default.Check(days, changed); excess != nil {
			got, refused = excess.Percent(), refused+1
		}
		if want := naiveCheck(days, changed); got != want {
			t.Fatalf("the worst year loses %v%%, want %v%%", got, want)
		}
	}
	if refused < 30 || refused > 270 {
		t.Errorf("%d of 300 were refused, which tests only one side", refused)
	}
}

func TestRowsThatComeAgainAreCountedOnce(t *testing.T) {
	first := Total{}.Add(Tally{Stored: 100, Dropped: 10, RowsHash: 1})
	second := first.Add(Tally{Stored: 50, Repeated: 1, Dropped: 7, RowsHash: 2})
	for name, test := range map[string]struct {
		total Total
		want  int64
	}{
		"another sender":          {second, 17},
		"the first file again":    {second.Add(Tally{Repeated: 100, Dropped: 10, RowsHash: 1}), 17},
		"one sender's next night": {second.Add(Tally{Stored: 5, Repeated: 100, Dropped: 11, RowsHash: 3}), 18},
		"a fuller export":         {first.Add(Tally{Stored: 5, Repeated: 100, Dropped: 11, RowsHash: 3}), 11},
		"further visits":          {Total{}.Add(Tally{Stored: 1, Dropped: 3}).Add(Tally{Dropped: 4}), 7},
	} {
		if test.total.dropped != test.want {
			t.Errorf("%s: %d dropped, want %d", name, test.total.dropped, test.want)
		}
	}
}

func TestRepeatsNeitherDiluteALossNorSwellIt(t *testing.T) {
	resent := Tally{Repeated: 99_000, Dropped: 1000, Clamped: 5, Sums: []float32{1e6}, Cuts: []float32{1e3}, RowsHash: 1}
	total := Total{}.Add(resent)
	if excess := Default.Check([]LoadedDay{{0, &total}}, day.Range{}); excess != nil {
		t.Errorf("a file that an earlier release loaded with a loss of 1%% is refused: %+v", excess)
	}
	total = total.Add(resent).Add(resent).Add(Tally{Stored: 1, Clamped: 1, Sums: []float32{10}, Cuts: []float32{3e4}})
	if excess := Default.Check([]LoadedDay{{0, &total}}, day.Range{}); excess == nil || excess.Kind != ClampedSum {
		t.Errorf("3%% of the sum is lost, and got %+v", excess)
	}
}
