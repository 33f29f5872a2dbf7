package lanes

import (
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// The lowest class has one slot in a table with one row a day. A join repeats that slot's day in each of the other table's.
func TestTheDayOfATableWithOneSlotTellsNothingOfAJoinsSlots(t *testing.T) {
	t.Parallel()
	days, rows := day.Range{Last: 20}, cohort.Memory{{{Day: 5, Codes: []uint32{0}}}, nil, nil}
	var tables []*schema.Schema
	for position := range rows {
		tables = append(tables, &schema.Schema{Position: position, Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 1}, Columns: []schema.Column{{Type: schema.Integer, Max: 9}}})
		for i := range uint32(4 * position) {
			rows[position] = append(rows[position], cohort.Row{Day: day.Day(i), Codes: []uint32{9 - i}})
		}
	}
	joinedTo := func(table int) *cohort.Node {
		return &cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{{Days: days, Columns: []int{scan.DayColumn}}, {Table: table, Days: days, Columns: []int{0}}}}
	}
	upToTheDay := &cohort.Node{
		Op: cohort.Attach, Inputs: []*cohort.Node{joinedTo(2), joinedTo(1)}, Where: cohort.Apply(cohort.AtMost, cohort.At(2), cohort.At(0)),
		Aggregates: []cohort.Aggregate{{Function: cohort.Count}},
	}
	for name, p := range map[string]*cohort.Program{
		"a limit": {Root: joinedTo(2), Columns: []cohort.Column{{Value: cohort.At(1), Size: 10}}, Limits: cohort.Limits{RowsPerDay: 1}},
		"a probe": {Root: upToTheDay, Columns: []cohort.Column{{Value: cohort.At(2), Size: 10}}},
	} {
		p.Day, p.Scan = cohort.At(0), &scan.Scan{Days: days, Measures: []scan.Measure{{Kind: scan.Sum}}}
		t.Run(name, func(t *testing.T) {
			if _, err := cohorttest.Compare(tables, p, rows, must(runWith(cheapestMethods, tables, p, slab.NewLayout(tables, days), rows))); err != nil {
				t.Errorf("%.60v", err)
			}
		})
	}
}
