package shape

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

var tenYears = day.Range{First: 17167, Last: 17167 + 3651} // from 1 January 2017

// parse returns a dataset under (10, 10⁻⁷) that has a table of events for each limit on rows, and then the further tables.
func parse(unit string, rowsPerDay []int, further string) *schema.Dataset {
	text := "name: health\ncap: {epsilon: 10, delta: 1.0e-7}\nunlock: paced\nunit: {column: patient_id, " + unit + "}\ntables:\n"
	for i, rows := range rowsPerDay {
		text += fmt.Sprintf("  events%d: {day: {column: seen}, rows_per_day: %d, columns: {age: {type: integer, min: 0, max: 110}}}\n", i, rows)
	}
	dataset, err := schema.ParseDataset([]byte(text + further))
	if err != nil {
		panic(err)
	}
	return dataset
}

// ladderWithSlots gives the first tables these values of slots_per_day.
func ladderWithSlots(dataset *schema.Dataset, slots []int) *Ladder {
	for i, perDay := range slots {
		dataset.Tables[i].SlotsPerDay = perDay
	}
	return NewLadder(dataset)
}

// healthLadder has the limits of `ration synth health`.
var healthLadder = sync.OnceValue(func() *Ladder {
	return ladderWithSlots(parse("days_per_year: 100, burst: 14", []int{2, 2, 16}, `
  patients: {one_row_per: patient, columns: {age: {type: integer, min: 0, max: 110}}}
  enrolment:
    span: {start: opened, end: closed}
    rows_per_year: 2
    columns: {opened: {type: date, min: 1990-01-01, max: 2049-12-31}, closed: {type: date, min: 1990-01-01, max: 2049-12-31}}
`), []int{6, 6})
})

// smallLadders are by whether the cap is for a patient-day, and whether an update has added a table.
var smallLadders = sync.OnceValue(func() map[[2]bool]*Ladder {
	ladders := map[[2]bool]*Ladder{}
	for protectsDay, unit := range map[bool]string{false: "days_per_year: 365", true: "protect: day"} {
		ladders[[2]bool{protectsDay, false}] = ladderWithSlots(parse(unit, []int{1, 3}, ""), []int{5})
		ladders[[2]bool{protectsDay, true}] = ladderWithSlots(parse(unit, []int{1, 3, 40}, ""), []int{5, 1, 3})
	}
	return ladders
})

func TestHeightsOfHealth(t *testing.T) {
	for class, want := range map[Class][]int{
		1: {6, 6, 16, 1, 20}, 7: {78, 78, 208, 1, 20}, 15: {1774, 1774, 5056, 1, 20}, 18: {1774, 1774, 14192, 1, 20}, Top: {1774, 1774, 14192, 1, 20},
	} {
		if got := healthLadder().Heights(class, tenYears); !slices.Equal(got, want) {
			t.Errorf("class %d has the heights %v, and not %v", class, got, want)
		}
	}
}

func TestOnlyRowsWithDaysNeedALane(t *testing.T) {
	if got := healthLadder().ClassOf([]int{0, 0, 0, 1, 0}); got != None {
		t.Errorf("a patient with no dated row has class %d", got)
	}
	if got := healthLadder().ClassOf([]int{0, 0, 0, 1, 20}); got != 1 {
		t.Errorf("a patient with only spans has class %d", got)
	}
}

func TestClassIsTheLowestThatFitsAndIsPaidFor(t *testing.T) {
	l, random := healthLadder(), rand.New(rand.NewPCG(1, 2))
	fits := func(rows []int, class Class) bool {
		heights := l.Heights(class, tenYears)
		return rows[0] <= heights[0] && rows[1] <= heights[1] && rows[2] <= heights[2]
	}
	for days := 1; days <= l.tables[0].MostDays(tenYears); days++ {
		for _, rows := range [][]int{{2 * days, 2 * days, 16 * days, 1, 2}, {1 + random.IntN(2*days), random.IntN(2 * days), random.IntN(16 * days), 0, 0}} {
			class, paid := l.ClassOf(rows), 0.0
			if !fits(rows, class) || fits(rows, class-1) {
				t.Fatalf("rows %v have class %d", rows, class)
			}
			for ; class > None; class-- {
				paid += l.budget(class)
			}
			if reserve := float64(days) * ReservedShare * l.dayCap.Float64(); paid > reserve*(1+1e-14) {
				t.Fatalf("rows %v of %d days can lose %v, and have a reserve of %v", rows, days, paid, reserve)
			}
		}
	}
}
