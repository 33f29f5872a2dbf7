package scan_test

import (
	"math"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

func TestCheckRefusesSenselessScans(t *testing.T) {
	deep := scan.In(0)
	for range scan.MaxFilterDepth - 1 {
		deep = scantest.Not(deep)
	}
	loop := scantest.And()
	loop.Children = []*scan.Filter{loop}
	for _, c := range []struct {
		want string
		scan scan.Scan
	}{
		{"days is empty", scan.Scan{Days: day.Range{First: 1}}},
		{"no column 2", scan.Scan{Where: scan.In(2)}},
		{"no column -2", scan.Scan{Where: scan.AtMost(0, scan.Term{Column: -2, Factor: 1})}},
		{"not ascending", scan.Scan{Where: scan.In(0, scan.Span{First: 1, Last: 3}, scan.Span{First: 3, Last: 4})}},
		{"can overflow", scan.Scan{Where: scan.AtMost(0, scan.Term{Column: 0, Factor: math.MinInt64})}},
		{"is missing", scan.Scan{Where: scantest.And(nil)}},
		{"exactly one", scan.Scan{Where: &scan.Filter{Op: scan.OpNot}}},
		{"unknown filter", scan.Scan{Where: &scan.Filter{Op: 99}}},
		{"nested more", scan.Scan{Where: deep, Measures: []scan.Measure{{Where: scantest.Not(deep)}}}},
		{"nested more", scan.Scan{Where: loop}},
		{"has 0 groups", scan.Scan{Keys: []scan.Key{{}}}},
		{"group past", scan.Scan{Keys: []scan.Key{{Groups: 2, Bands: []scan.Band{{Last: 4, Width: 2}}}}}},
		{"group past", scan.Scan{Keys: []scan.Key{{Groups: 2, Cases: []scan.Case{{When: scantest.And(), Group: 2}}}}}},
		{"not ascending", scan.Scan{Keys: []scan.Key{{Groups: 2, Bands: []scan.Band{{First: 2, Last: 1}}}}}},
		{"cells", scan.Scan{Keys: []scan.Key{{Groups: scan.MaxCells}, {Groups: 2}}}},
		{"cells", scan.Scan{Keys: []scan.Key{{Groups: scan.MaxCells}}, Measures: []scan.Measure{{}, {}}}},
		{"cannot be summed", scan.Scan{Measures: []scan.Measure{{Kind: scan.Sum, Column: scan.DayColumn}}}},
		{"no bins", scan.Scan{Measures: []scan.Measure{{Kind: scan.Histogram}}}},
		{"unknown kind", scan.Scan{Measures: []scan.Measure{{Kind: 99}}}},
	} {
		if _, err := scan.Check(scantest.TableOf(10, 4_000_000_000), &c.scan); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
