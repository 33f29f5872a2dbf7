package lanes

import (
	"errors"
	"slices"
	"sort"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// crowdedBucket has patients who reach their tables' limits, on days and on the rows of a day. Some have all rows alike, and some none.
func crowdedBucket(m *cohorttest.Maker) cohort.Memory {
	rows := make(cohort.Memory, len(m.Tables))
	for patient := range uint32(6) {
		first, step, isAlike := cohorttest.Days.First+day.Day(m.IntN(3)*m.IntN(9)), cohorttest.OneOf[day.Day](m, 1, 1, 2, 7), m.IntN(3) == 0
		for position, table := range m.Tables {
			var kept []day.Day
			for today := first; today <= cohorttest.Days.Last && (kept == nil || !table.IsUndated()); today += step {
				mayKeep := true
				for i, earlier := range kept {
					mayKeep = mayKeep && len(kept)-i < table.Unit.MostDays(int(today-earlier)+1)
				}
				if !mayKeep {
					continue
				}
				kept = append(kept, today)
				for i := range uint32(table.Unit.RowsPerDay) {
					row := cohort.Row{Patient: patient, Day: today}
					for _, c := range table.Columns {
						row.Codes = append(row.Codes, cohorttest.OneOf(m, i, i, uint32(len(kept)), c.Null(), m.Uint32())%(c.Size()+1))
					}
					if isAlike {
						row.Codes = []uint32{patient % 2, 0, table.Columns[2].Null()}
					}
					rows[position] = append(rows[position], row)
				}
			}
		}
	}
	return rows
}

// A limit that the compiler thinks no patient can reach is left out. So each program here has one that is just within reach.
func TestNoLimitIsSkippedThatACrowdedPatientReaches(t *testing.T) {
	t.Parallel()
	var compared uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := cohorttest.NewMaker(seed)
		p := m.ProgramOnDays()
		if m.IntN(4) == 0 {
			p = m.Program()
		}
		for _, table := range m.Tables {
			table.Unit.RowsPerDay, table.Unit.DaysPerYear, table.Unit.Burst = min(table.Unit.RowsPerDay, 3), cohorttest.OneOf(m, 4, 40, 80), 1+m.IntN(3)
		}
		width := p.Root.Widths()[p.Root]
		p.Day, p.Scan.Where, p.Scan.Keys = cohorttest.OneOf(m, nil, m.Expr(0, width, 0), m.Expr(0, width, 0), m.Expr(0, width, 1)), nil, nil
		p.Scan.Measures = []scan.Measure{{Kind: cohorttest.OneOf(m, scan.Count, scan.Sum, scan.Sum, scan.Distinct)}}
		for range m.IntN(3) {
			key := scan.Key{Column: cohorttest.OneOf(m, len(p.Columns), len(p.Columns), scan.DayColumn), Groups: 24}
			key.Bands = cohorttest.OneOf(m, nil, nil, []scan.Band{{Last: 23, Width: 4}})
			column := cohort.Column{Value: m.Expr(0, width, m.IntN(2)), Size: cohorttest.OneOf[uint32](m, 2, 23), Listed: m.IntN(2) == 0}
			p.Scan.Keys, p.Columns = append(p.Scan.Keys, key), append(p.Columns, column)
		}
		rows, layout := crowdedBucket(m), slab.NewLayout(m.Tables, day.Range{First: cohorttest.Days.First - day.Day(m.IntN(2)*40), Last: cohorttest.Days.Last + day.Day(m.IntN(2)*9)})
		for _, limit := range []*int{&p.Limits.RowsPerDay, &p.Limits.Days, &p.Limits.Groups, &p.Limits.RowsPerGroup, &p.Limits.Rows} {
			p.Limits = cohorttest.OneOf(m, cohort.Limits{}, cohort.Limits{}, cohort.Limits{Days: 3}, cohort.Limits{RowsPerDay: 2}, cohort.Limits{Groups: 2})
			want := setHighestThatBinds(limit, m.Tables, p, rows)
			if want == nil {
				continue
			}
			got, err := runWith(cohorttest.OneOf(m, cheapestMethods, specialMethods), m.Tables, p, layout, rows)
			if errors.Is(err, cohort.ErrTooLarge) {
				break
			} else if compared++; err != nil || !slices.Equal(got.Cells(0), want) {
				t.Fatalf("seed %d, within %+v: the totals differ, or the error is %v", seed, p.Limits, err)
			}
		}
	}
	if compared < *seeds/2 {
		t.Errorf("only %d programs were compared", compared)
	}
}

// setHighestThatBinds sets one of a program's limits, and returns the other executor's totals. They are nil if no limit changes them.
func setHighestThatBinds(limit *int, tables []*schema.Schema, p *cohort.Program, rows cohort.Memory) []scan.Cell {
	within := func(most int) []scan.Cell {
		*limit = most
		result, err := cohort.Run(tables, p, rows)
		if err != nil {
			return nil
		}
		return result.Cells(0)
	}
	unlimited := within(0)
	if highest := sort.Search(63, func(i int) bool { return slices.Equal(within(i+1), unlimited) }); highest > 0 {
		return within(highest)
	}
	return nil
}
