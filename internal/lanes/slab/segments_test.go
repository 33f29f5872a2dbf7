package slab

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
	"ration/internal/segment"
)

// stored returns a table's rows as segments of 28 days, the newest first.
func stored(t *testing.T, l *Layout, table *schema.Schema, rows cohort.Memory) (segments []*segment.Segment) {
	t.Helper()
	periods := []day.Range{day.UndatedRange}
	if !table.IsUndated() {
		periods = []day.Range{{First: someDay + 28, Last: someDay + 55}, {First: someDay, Last: someDay + 27}}
	}
	for _, period := range periods {
		days := map[day.Day]segment.Rows{}
		err := Memory(l, rows).Batches(table.Position, func(batch Batch) error {
			if period.Contains(batch.Day) {
				days[batch.Day] = segment.Rows{Patients: batch.Patients, Values: batch.Values[:len(table.Columns)]}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		built, err := segment.Build(table, segment.Header{Table: table.Position, Days: period, Patients: uint32(rows.Patients())}, days)
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, built)
	}
	return segments
}

// withinLimits keeps one burst of each patient's days. Some patients fill each of those.
func withinLimits(rows []cohort.Row, unit schema.Unit) []cohort.Row {
	kept := map[uint32]map[day.Day]int{}
	for _, row := range rows {
		if row.Patient%100 == 0 {
			rows = append(rows, slices.Repeat([]cohort.Row{row}, unit.RowsPerDay)...)
		}
	}
	return slices.DeleteFunc(rows, func(row cohort.Row) bool {
		if kept[row.Patient] == nil {
			kept[row.Patient] = map[day.Day]int{}
		}
		own := kept[row.Patient]
		if own[row.Day] == unit.RowsPerDay || own[row.Day] == 0 && len(own) == unit.Burst {
			return true
		}
		own[row.Day]++
		return false
	})
}

// The segments are of a revision that lacks a column and a table.
func TestSegmentsFitTheirNoisyShape(t *testing.T) {
	const earlier = `
name: health
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
unit: {column: patient_id, days_per_year: 100, burst: 14}
tables:
  patients: {one_row_per: patient, columns: {sex: {type: category, values: [F, M, X]}}}
  visits:
    day: {column: seen}
    rows_per_day: 3
    columns:
      kind: {type: category, values: [a, b, c, d]}
      cost: {type: integer, min: -5, max: 100000}
`
	const added = `      age: {type: integer, min: 0, max: 110}
  labs: {day: {column: taken}, rows_per_day: 8, columns: {value: {type: integer, min: 0, max: 9}}}
`
	parse := func(text string) *schema.Dataset {
		dataset, err := schema.ParseDataset([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return dataset
	}
	before, dataset := parse(earlier), parse(earlier+added)
	l := NewLayout(dataset.Tables, day.Range{First: someDay, Last: someDay + 55})
	rows := randomRows(rand.New(rand.NewPCG(5, 6)), l, 3000, 60)
	for i := range rows[0] {
		rows[0][i].Day = day.Undated
	}
	for _, row := range rows[1] {
		row.Codes[2] = l.Tables[1].Columns[2].Null()
	}
	rows[1], rows[2] = withinLimits(rows[1], dataset.Tables[1].Unit), nil

	source := Segments(cohort.Segments{stored(t, l, before.Tables[0], rows), stored(t, l, before.Tables[1], rows)})
	counts, err := Count(l, source)
	if err != nil {
		t.Fatal(err)
	}
	var census shape.Census
	ladder := shape.NewLadder(dataset)
	for patient := range counts.Patients() {
		census[ladder.ClassOf(counts.Of(patient))]++
	}
	slabs, err := Build(l, source, counts, shape.Start([]byte("seed"), nil, 0, census).Shape(ladder, l.Days), [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	checkSlabs(t, l, slabs, rows)
}
