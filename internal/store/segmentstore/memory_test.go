package segmentstore

import (
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

func TestAScanThatDoesNotFitGivesTheSameResultInRounds(t *testing.T) {
	t.Parallel()
	const patients, groups = 150_000, 1000
	table := &schema.Schema{
		Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 10}, OnSegments: true,
		Columns: []schema.Column{{Type: schema.Integer, Max: groups - 1}},
	}
	rows := segment.Rows{Values: make([][]uint32, 1)}
	for row := range uint32(10 * patients) {
		rows.Patients, rows.Values[0] = append(rows.Patients, row%patients), append(rows.Values[0], 1+row/7%groups)
	}
	stored := must(segment.Build(table, segment.Header{Patients: patients}, map[day.Day]segment.Rows{0: rows}))
	scan := &column.Scan{Keys: []column.Key{{Groups: groups}}, Measures: []column.Measure{
		{Kind: column.Count}, {Kind: column.Distinct}, {Kind: column.Distinct, Where: &column.Filter{Op: column.OpIn, Spans: []column.Span{{Last: 9}}}},
	}}
	dataset := &schema.Dataset{Tables: []*schema.Schema{table}}
	program := &cohort.Program{Root: &cohort.Node{Columns: []int{0}}, Columns: []cohort.Column{{Value: cohort.At(0), Size: groups}}, Scan: scan}
	for _, q := range []*question{must(plainQuestion(dataset, 0, scan)), must(cohortQuestion(dataset, program))} {
		within := func(mostBytes int64) (*column.Partial, int64) {
			l := &localScan{gather: &gather{question: q}, rounds: 1, scanner: segment.NewScanner(q.result)}
			l.pieces = []piece{{cohort.Segments{{stored}}, new(reading)}}
			l.fitMemory(mostBytes)
			w := &worker{partial: q.result.NewPartial()}
			if l.do(w, 0, func() bool { return true }); w.err != nil {
				t.Fatal(w.err)
			}
			return w.partial, l.patientBytes(l.rounds)
		}
		whole, wholeBytes := within(1 << 40)
		inRounds, bytes := within(1 << 20)
		for m := range scan.Measures {
			if whole.Cells(m)[0].Low == 0 || !slices.Equal(whole.Cells(m), inRounds.Cells(m)) || bytes > wholeBytes*7/8 {
				t.Errorf("measure %d is %v in %d bytes, and %v in %d", m, whole.Cells(m)[0], wholeBytes, inRounds.Cells(m)[0], bytes)
			}
		}
	}
}
