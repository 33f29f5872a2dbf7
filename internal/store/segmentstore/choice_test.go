package segmentstore

import (
	"testing"
	"time"

	"ration/internal/admission/admissiontest"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

func TestOnlyAScanThatRunsSteadilyGetsASteadyScansJitter(t *testing.T) {
	const values = 5000
	unit := schema.Unit{RowsPerDay: 16, DaysPerYear: 100, Burst: 14}
	dataset := schema.Of(&schema.Schema{Unit: unit, Columns: []schema.Column{{Type: schema.Integer, Max: values - 1}}})
	for name, c := range map[string]struct {
		kind     scan.Kind
		jitter   time.Duration
		rows     int64
		isSteady bool
	}{
		"few rows":    {scan.Count, 50 * time.Millisecond, 1e6, true},
		"many rows":   {scan.Count, 50 * time.Millisecond, 1e8, false},
		"a huge cap":  {scan.Count, privacy.BriefJitter, 1, false},
		"of patients": {scan.Distinct, 50 * time.Millisecond, 1e6, false},
	} {
		key := scan.Key{Groups: values, Bands: []scan.Band{{Last: values - 1, Width: 1}}}
		q := must(plainQuestion(dataset, 0, &scan.Scan{Days: day.Range{Last: 364}, Keys: []scan.Key{key}, Measures: []scan.Measure{{Kind: c.kind}}, Jitter: c.jitter}))
		if c.isSteady && q.steady == nil {
			continue // this processor has no steady scatters
		}
		l := &localScan{gather: &gather{question: q}, chosen: q.scanner, likelyRows: c.rows}
		scanner, share := q.scanner, 1.0
		if c.isSteady {
			scanner, share = q.steady, (16*27+20.0)/(16*102+20)
		}
		if jitter := must(l.chooseScanner(t.Context())); l.chosen != scanner || (jitter-time.Duration(share*float64(c.jitter))).Abs() > 1 {
			t.Errorf("%s: it has the jitter %v, and is steady: %t", name, jitter, l.chosen != q.scanner)
		}
	}
}

func TestOnlyAScanThatIsEvenOnAllOfItsSegmentsGetsAnEvenScansJitter(t *testing.T) {
	table := &schema.Schema{Unit: schema.Unit{RowsPerDay: 1, DaysPerYear: 24, Burst: 3}, Columns: []schema.Column{{Type: schema.Integer, Max: 1999}}}
	days, store := day.Range{Last: 27}, &Store{common: common{config: Config{Admission: admissiontest.New(1)}}}
	pieces := []piece{{tables: cohort.Segments{{must(segment.Build(table, segment.Header{Days: days, Patients: 1}, nil))}}}}
	for name, c := range map[string]struct {
		where       *scan.Filter
		jitter      time.Duration
		rows        int64
		least, most time.Duration // or zero, if it must not be even
	}{
		"a long jitter":        {nil, time.Second, 1e6, time.Second / 200, time.Second / 3},
		"a short one":          {nil, 30 * time.Millisecond, 1e3, 24 * time.Microsecond, 10 * time.Millisecond},
		"too many rows":        {nil, time.Millisecond, 1e9, 0, 0},
		"a filter on the days": {scan.In(scan.DayColumn, scan.Span{First: 3, Last: 5}), time.Second, 1e6, 0, 0},
	} {
		key := scan.Key{Groups: 2000, Bands: []scan.Band{{Last: 1999, Width: 1}}}
		q := must(plainQuestion(schema.Of(table), 0, &scan.Scan{Days: days, Where: c.where, Keys: []scan.Key{key}, Measures: []scan.Measure{{}}, Jitter: c.jitter}))
		l := &localScan{gather: &gather{question: q, store: store}, likelyRows: c.rows, pieces: pieces}
		jitter := must(l.chooseScanner(t.Context()))
		if isEven := l.chosen == q.even; isEven != (c.most > 0) || isEven && (jitter < c.least || jitter > c.most) || !isEven && jitter < c.jitter/4 {
			t.Errorf("%s: it has the jitter %v, and is even: %t", name, jitter, isEven)
		}
	}
}
