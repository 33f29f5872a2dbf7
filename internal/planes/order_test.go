package planes

import (
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

func TestOrdersFollowTheSchema(t *testing.T) {
	both := ShapeOf(scantest.TableOf(111, -3, -12, -200, -6, -520, -6, 2, 30)).Orders()
	if got := both[mainOrder].sortedBy; !slices.Equal(got, []int{6, 4, 1}) {
		t.Errorf("the main order is by %v", got)
	}
	if got := both[sideOrder]; got.runColumn != 5 || !slices.Equal(got.stored, []bool{false, true, true, false, true, false, true, true, false}) {
		t.Errorf("the side order is %+v", got)
	}
	for _, s := range []*schema.Schema{scantest.TableOf(-3, -6), scantest.TableOf(111, -200)} {
		if got := ShapeOf(s).Orders(); len(got) != 1 || got[mainOrder].sortedBy == nil {
			t.Errorf("got %+v, want one sorted order", got)
		}
	}
}

func TestScansUseTheSideOrderOnlyIfItHasTheirColumns(t *testing.T) {
	s := scantest.TableOf(-3, -6, -7, -200, -520, 5_000_001, 12)
	days := []column.Rows{scantest.RandomRows(s, 20_000), scantest.RandomRows(s, 100), scantest.RandomRows(s, tileRows)}
	pair, wide := []scan.Key{{Column: 1, Groups: 6}, {Column: 2, Groups: 8}}, []scan.Key{{Column: 4, Groups: 520}}
	twice := []scan.Key{{Column: 1, Groups: 2, Bands: []scan.Band{{First: 1, Last: 2, Group: 1, Width: 0}, {First: 4, Last: 6, Group: 0, Width: 0}}}, {Column: 0, Groups: 3}, {Column: 1, Groups: 6}, {Column: 6, Groups: 2}}
	for i, c := range []struct {
		scan scan.Scan
		want int
	}{
		{scan.Scan{Where: scantest.And(scan.In(0, scan.Span{First: 1, Last: 3}), scan.In(4, scan.Span{First: 2, Last: 300})), Keys: pair, Measures: moments(5)[:2]}, mainOrder},
		{scan.Scan{Keys: twice, Measures: moments(6)[:2]}, mainOrder},
		{scan.Scan{Where: scan.In(4, scan.Span{First: 1, Last: 50}), Keys: pair, Measures: moments(6)}, sideOrder},
		{scan.Scan{Where: scan.In(0, scan.Span{First: 1, Last: 1}), Keys: wide, Measures: moments(6)[:2]}, sideOrder},
		{scan.Scan{Where: scan.In(3, scan.Span{First: 1, Last: 50}), Keys: wide, Measures: moments(6)[:2]}, mainOrder},
		{scan.Scan{Keys: wide, Measures: []scan.Measure{{Kind: scan.Distinct}}}, mainOrder},
	} {
		if got := newTask(must(scan.Check(s, &c.scan))).orderFor(ShapeOf(s).Orders()); got != c.want {
			t.Errorf("scan %d reads order %d, want %d", i, got, c.want)
		}
		checkScan(t, s, c.scan, days...)
	}
}
