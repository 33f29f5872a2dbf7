package segmentstore

import (
	"math"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

func TestAScanThatDoesNotFitGivesTheSameResultInRounds(t *testing.T) {
	t.Parallel()
	const patients, groups = 150_000, 1000
	table := &schema.Schema{
		Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 10},
		Columns: []schema.Column{{Type: schema.Integer, Max: groups - 1}},
	}
	rows := segment.Rows{Values: make([][]uint32, 1)}
	for row := range uint32(10 * patients) {
		rows.Patients, rows.Values[0] = append(rows.Patients, row%patients), append(rows.Values[0], 1+row/7%groups)
	}
	stored := must(segment.Build(table, segment.Header{Patients: patients}, map[day.Day]segment.Rows{0: rows}))
	spec := &scan.Scan{Keys: []scan.Key{{Groups: groups}}, Measures: []scan.Measure{
		{Kind: scan.Count}, {Kind: scan.Distinct}, {Kind: scan.Distinct, Where: &scan.Filter{Op: scan.OpIn, Spans: []scan.Span{{Last: 9}}}},
	}}
	dataset := &schema.Dataset{Tables: []*schema.Schema{table}}
	program := &cohort.Program{Root: &cohort.Node{Columns: []int{0}}, Columns: []cohort.Column{{Value: cohort.At(0), Size: groups}}, Scan: spec}
	for _, q := range []*question{must(plainQuestion(dataset, 0, spec)), must(cohortQuestion(dataset, program))} {
		within := func(mostBytes int64) (*scan.Partial, int64) {
			l := &localScan{gather: &gather{question: q}, chosen: q.scanner, rounds: 1}
			l.pieces = []piece{{cohort.Segments{{stored}}, new(reading)}}
			bytes := l.fitMemory(mostBytes)
			w := &worker{partial: q.result.NewPartial()}
			if l.do(w, 0, func() bool { return true }); w.err != nil {
				t.Fatal(w.err)
			}
			return w.partial, bytes
		}
		whole, wholeBytes := within(1 << 40)
		inRounds, bytes := within(1 << 20)
		for m := range spec.Measures {
			if whole.Cells(m)[0].Low == 0 || !slices.Equal(whole.Cells(m), inRounds.Cells(m)) || bytes > wholeBytes*7/8 {
				t.Errorf("measure %d is %v in %d bytes, and %v in %d", m, whole.Cells(m)[0], wholeBytes, inRounds.Cells(m)[0], bytes)
			}
		}
	}
}

func TestMemoryFollowsOnlyTheRowsThatWerePaidForAndHidesThem(t *testing.T) {
	t.Parallel()
	const rowsEachDay, draws = 50_000, 2000
	table := &schema.Schema{Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 2}, Columns: []schema.Column{{Type: schema.Integer, Max: 999}}}
	rows := segment.Rows{Values: [][]uint32{slices.Repeat([]uint32{1}, rowsEachDay)}}
	for patient := range uint32(rowsEachDay) {
		rows.Patients = append(rows.Patients, patient)
	}
	stored := must(segment.Build(table, segment.Header{Days: day.Range{Last: 1}, Patients: rowsEachDay}, map[day.Day]segment.Rows{0: rows, 1: rows}))
	spec := &scan.Scan{Keys: []scan.Key{{Groups: 1000}}, Measures: []scan.Measure{{Kind: scan.Distinct}}}
	spec.Jitter = 100 * spec.Shift(table)
	l := &localScan{gather: &gather{question: must(plainQuestion(schema.Of(table), 0, spec))}, bucketRows: 1e6}
	stream, squares := privacy.NewStream(privacy.Seed{}), 0.0
	for range draws {
		squares += math.Pow(float64(l.noisyRows(piece{tables: cohort.Segments{{stored}}}, stream)[0]-rowsEachDay-4*1600), 2)
	}
	// A patient-day moves the time by a hundredth of its noise, so its two rows may be an 800th of theirs.
	if deviation := math.Sqrt(squares / draws); deviation < 1500 || deviation > 1700 {
		t.Errorf("the counts are about %.0f from the first day's rows and their margin, and should be 1,600", deviation)
	}
}
