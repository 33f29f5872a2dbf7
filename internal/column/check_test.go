package column

import (
	"math"
	"strings"
	"testing"

	"ration/internal/day"
)

func TestWeighRefusesSenselessScans(t *testing.T) {
	deep := In(0)
	for range MaxFilterDepth - 1 {
		deep = Not(deep)
	}
	loop := And()
	loop.Children = []*Filter{loop}
	intricate := In(1)
	for m, code := newMaker(1), uint32(0); len(intricate.Spans) < maxNodes; code += 2 + m.Uint32N(7000) {
		intricate.Spans = append(intricate.Spans, Span{code, code})
	}
	for _, c := range []struct {
		want string
		scan Scan
	}{
		{"days is empty", Scan{Days: day.Range{First: 1}}},
		{"no column 2", Scan{Where: In(2)}},
		{"no column -2", Scan{Where: AtMost(0, Term{-2, 1})}},
		{"not ascending", Scan{Where: In(0, Span{1, 3}, Span{3, 4})}},
		{"can overflow", Scan{Where: AtMost(0, Term{0, math.MinInt64})}},
		{"is missing", Scan{Where: And(nil)}},
		{"exactly one", Scan{Where: &Filter{Op: OpNot}}},
		{"unknown filter", Scan{Where: &Filter{Op: 99}}},
		{"nested more", Scan{Where: deep, Measures: []Measure{{Where: Not(deep)}}}},
		{"nested more", Scan{Where: loop}},
		{"too intricate", Scan{Where: intricate, Measures: []Measure{{}}}},
		{"has 0 groups", Scan{Keys: []Key{{}}}},
		{"group past", Scan{Keys: []Key{{Groups: 2, Bands: []Band{{Last: 4, Width: 2}}}}}},
		{"group past", Scan{Keys: []Key{{Groups: 2, Cases: []Case{{And(), 2}}}}}},
		{"not ascending", Scan{Keys: []Key{{Groups: 2, Bands: []Band{{First: 2, Last: 1}}}}}},
		{"cells", Scan{Keys: []Key{{Groups: MaxCells}, {Groups: 2}}}},
		{"cells", Scan{Keys: []Key{{Groups: MaxCells}}, Measures: []Measure{{}, {}}}},
		{"cannot be summed", Scan{Measures: []Measure{{Kind: Sum, Column: DayColumn}}}},
		{"no bins", Scan{Measures: []Measure{{Kind: Histogram}}}},
		{"unknown kind", Scan{Measures: []Measure{{Kind: 99}}}},
	} {
		if err := c.scan.Weigh(tableOf(10, 4_000_000_000), MaxProgramBytes); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
