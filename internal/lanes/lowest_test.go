package lanes

import (
	"errors"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/slab"
)

// The lowest classes have a slot or two in each table, and a new dataset may have a single day. Values of one row, or of no bits, abound there.
func TestTheLowestClassesAndTheShortestHistoriesAgreeWithTheNaiveTwin(t *testing.T) {
	t.Parallel()
	var telling uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := cohorttest.NewMaker(seed)
		p := cohorttest.OneOf(m, m.ProgramOnDays, m.ProgramOnDays, m.Program)()
		if _, err := cohort.Check(m.Tables, p); err != nil {
			continue
		}
		first := cohorttest.Days.First + day.Day(m.IntN(cohorttest.Days.Len()))
		days := cohorttest.OneOf(m, cohorttest.Days, cohorttest.Days, day.Range{First: first, Last: first + day.Day(m.IntN(3))})
		rows := make(cohort.Memory, len(m.Tables))
		for position, table := range m.Tables {
			height := cohorttest.OneOf(m, 1, 1, 2, 3, 6)
			for patient := range uint32(12) {
				inDay := map[day.Day]int{}
				for range cohorttest.OneOf(m, height, height, m.IntN(height)) {
					row := cohort.Row{Patient: patient, Codes: m.FullPatient(1)[position][0].Codes}
					if !table.IsUndated() {
						row.Day = days.First + day.Day(m.IntN(days.Len()))
					}
					if inDay[row.Day]++; inDay[row.Day] <= table.Unit.RowsPerDay {
						rows[position] = append(rows[position], row)
					}
				}
			}
		}
		if width := p.Root.Widths()[p.Root]; m.IntN(2) == 0 {
			p.Day, p.Limits = m.Expr(0, width, 0), cohort.Limits{RowsPerDay: m.IntN(3), Days: m.IntN(3), Rows: m.IntN(3)}
		}
		p.Scan.Measures = slices.Delete(p.Scan.Measures, 0, len(p.Scan.Measures)-1)
		result, err := runWith(cohorttest.OneOf(m, cheapestMethods, specialMethods), m.Tables, p, slab.NewLayout(m.Tables, days), rows)
		if errors.Is(err, cohort.ErrTooLarge) {
			continue
		}
		if counted, err := cohorttest.Compare(m.Tables, p, rows, must(result, err)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		} else if counted {
			telling++
		}
	}
	if telling < *seeds/10 {
		t.Errorf("of %d programs, %d counted anything", *seeds, telling)
	}
}
