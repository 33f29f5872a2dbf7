package lanes

import (
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The patients have rows on the days 0, 10 and 20, and the job pays for the days 5 to 15.
func TestAPatientWithNoRowOnAChargedDayIsNotCounted(t *testing.T) {
	t.Parallel()
	events := &schema.Schema{Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 1}}
	tables, charged := []*schema.Schema{events, {Position: 1}}, day.Range{First: 5, Last: 15}
	rows := cohort.Memory{{{Patient: 0, Day: 0}, {Patient: 1, Day: 10}, {Patient: 2, Day: 20}}, {{Patient: 0}, {Patient: 1}, {Patient: 2}, {Patient: 3}}}
	nothing := &cohort.Node{Days: charged, Stored: &scan.Filter{Op: scan.OpFalse}}
	p := &cohort.Program{
		Root: &cohort.Node{Op: cohort.Anti, Inputs: []*cohort.Node{{Table: 1}, nothing}}, Anchors: []*cohort.Node{{Days: charged}},
		Scan: &scan.Scan{Days: charged, Measures: []scan.Measure{{Kind: scan.Count}}},
	}
	layout := slab.NewLayout(tables, day.Range{Last: 20})
	if got := must(runWith(cheapestMethods, tables, p, layout, rows)).Cells(0)[0].Low; got != 1 {
		t.Errorf("%d patients were counted", got)
	}
}

// revised returns a table whose first two columns are categories, with so many more codes.
func revised(table *schema.Schema, more int64) *schema.Schema {
	changed := *table
	changed.Columns = slices.Clone(table.Columns)
	for i, c := range changed.Columns[:2] {
		changed.Columns[i] = schema.Column{Type: schema.Category, Values: make([]string, c.Max+1+more)}
	}
	return &changed
}

func segmentsOf(tables []*schema.Schema, rows cohort.Memory) (all cohort.Segments) {
	for position, table := range tables {
		header, byDay := segment.Header{Table: position, Days: cohorttest.Days, Patients: uint32(rows.Patients())}, map[day.Day]segment.Rows{}
		if table.IsUndated() {
			header.Days = day.UndatedRange
		}
		for _, row := range slices.SortedFunc(slices.Values(rows[position]), func(a, b cohort.Row) int { return int(a.Patient) - int(b.Patient) }) {
			if table.IsUndated() {
				row.Day = day.Undated
			}
			to := byDay[row.Day]
			if to.Patients = append(to.Patients, row.Patient); to.Values == nil {
				to.Values = make([][]uint32, len(row.Codes))
			}
			for i, code := range row.Codes {
				to.Values[i] = append(to.Values[i], (code+1)%(table.Columns[i].Size()+1))
			}
			byDay[row.Day] = to
		}
		all = append(all, []*segment.Segment{must(segment.Build(table, header, byDay))})
	}
	return all
}

// The twin knows one revision, so this compares with the other executor, on segments.
func TestSlabsOfAnotherRevisionThanTheProgramsGiveTheSameTotalsAsSegments(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		m := cohorttest.NewMaker(seed)
		m.ProgramOnDays() // which makes the columns small
		p, planned, more := cohorttest.OneOf(m, m.Program, m.ProgramOnDays)(), []*schema.Schema(nil), cohorttest.OneOf[int64](m, 0, 0, 0, 3)
		for i, table := range m.Tables {
			planned, m.Tables[i] = append(planned, revised(table, more)), revised(table, 2)
		}
		rows := m.Bucket()
		want, err := cohort.Run(planned, p, segmentsOf(m.Tables, rows))
		if err != nil {
			continue
		}
		got, err := runWith(cheapestMethods, planned, p, slab.NewLayout(m.Tables, cohorttest.Days), rows)
		if err != nil {
			continue
		}
		compared++
		for measure := range p.Scan.Measures {
			if !slices.Equal(got.Cells(measure), want.Cells(measure)) {
				t.Errorf("seed %d: measure %d differs", seed, measure)
			}
		}
	}
	if uint64(compared) < *seeds/4 {
		t.Errorf("only %d programs were compared", compared)
	}
}

func TestATableOrAColumnThatTheSlabsLackIsEmptyOrNull(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		m := cohorttest.NewMaker(seed)
		p, rows := m.Program(), m.Bucket()
		if _, err := cohort.Check(m.Tables, p); err != nil {
			continue
		}
		older := *m.Tables[1]
		older.Columns, rows[2] = older.Columns[:2], nil
		for _, row := range rows[1] {
			row.Codes[2] = m.Tables[1].Columns[2].Null()
		}
		layout := slab.NewLayout([]*schema.Schema{m.Tables[0], &older}, cohorttest.Days)
		if _, err := cohorttest.Compare(m.Tables, p, rows, must(runWith(cheapestMethods, m.Tables, p, layout, rows[:2]))); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
