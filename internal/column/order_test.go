package column

import (
	"slices"
	"testing"

	"ration/internal/schema"
)

func TestOrdersFollowTheSchema(t *testing.T) {
	both := ShapeOf(tableOf(111, -3, -12, -200, -6, -520, -6, 2, 30)).Orders()
	if got := both[mainOrder].sortedBy; !slices.Equal(got, []int{6, 4, 1}) {
		t.Errorf("the main order is by %v", got)
	}
	if got := both[sideOrder]; got.runColumn != 5 || !slices.Equal(got.stored, []bool{false, true, true, false, true, false, true, true, false}) {
		t.Errorf("the side order is %+v", got)
	}
	for _, s := range []*schema.Schema{tableOf(-3, -6), tableOf(111, -200)} {
		if got := ShapeOf(s).Orders(); len(got) != 1 || got[mainOrder].sortedBy == nil {
			t.Errorf("got %+v, want one sorted order", got)
		}
	}
}

func TestScansUseTheSideOrderOnlyIfItHasTheirColumns(t *testing.T) {
	s := tableOf(-3, -6, -7, -200, -520, 5_000_001, 12)
	days := []Rows{randomRows(s, 20_000), randomRows(s, 100), randomRows(s, tileRows)}
	pair, wide := []Key{{Column: 1, Groups: 6}, {Column: 2, Groups: 8}}, []Key{{Column: 4, Groups: 520}}
	twice := []Key{{Column: 1, Groups: 2, Bands: []Band{{1, 2, 1, 0}, {4, 6, 0, 0}}}, {Column: 0, Groups: 3}, {Column: 1, Groups: 6}, {Column: 6, Groups: 2}}
	for i, c := range []struct {
		scan Scan
		want int
	}{
		{Scan{Where: And(In(0, Span{1, 3}), In(4, Span{2, 300})), Keys: pair, Measures: moments(5)[:2]}, mainOrder},
		{Scan{Keys: twice, Measures: moments(6)[:2]}, mainOrder},
		{Scan{Where: In(4, Span{1, 50}), Keys: pair, Measures: moments(6)}, sideOrder},
		{Scan{Where: In(0, Span{1, 1}), Keys: wide, Measures: moments(6)[:2]}, sideOrder},
		{Scan{Where: In(3, Span{1, 50}), Keys: wide, Measures: moments(6)[:2]}, mainOrder},
		{Scan{Keys: wide, Measures: []Measure{{Kind: Distinct}}}, mainOrder},
	} {
		if got := must(Check(s, &c.scan)).orderFor(ShapeOf(s).Orders()); got != c.want {
			t.Errorf("scan %d reads order %d, want %d", i, got, c.want)
		}
		checkScan(t, s, c.scan, days...)
	}
}
