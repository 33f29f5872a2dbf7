package segmentstore

import (
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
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
		if jitter := l.chooseScanner(); l.chosen != scanner || (jitter-time.Duration(share*float64(c.jitter))).Abs() > 1 {
			t.Errorf("%s: it has the jitter %v, and is steady: %t", name, jitter, l.chosen != q.scanner)
		}
	}
}
