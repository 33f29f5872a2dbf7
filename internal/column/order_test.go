package column

import (
	"slices"
	"testing"

	"ration/internal/schema"
)

func TestTheNarrowOrderTakesTheNarrowestCategories(t *testing.T) {
	both := orders(tableOf(111, -3, -12, -200, -6, -520, -6))
	if got := both[narrowOrder]; !slices.Equal(got.sortedBy, []int{6, 4, 1}) || !slices.Equal(got.stored, []bool{true, true, true, false, true, false, true}) {
		t.Errorf("got %+v", got)
	}
	for _, s := range []*schema.Schema{tableOf(-3, -6), tableOf(111, -200)} {
		if got := orders(s); len(got) != 1 {
			t.Errorf("got %+v where a second order is of no use", got)
		}
	}
}

func TestScansUseTheNarrowOrderOnlyIfItHasTheirColumns(t *testing.T) {
	s := tableOf(-3, -6, -7, -200, -520, 5_000_001, -12)
	days := []Rows{randomRows(s, 20_000), randomRows(s, 100), randomRows(s, tileRows)}
	pair := []Key{{Column: 1, Groups: 6}, {Column: 2, Groups: 8}}
	twice := []Key{{Column: 1, Groups: 2, Bands: []Band{{1, 2, 1, 0}, {4, 6, 0, 0}}}, {Column: 0, Groups: 3}, {Column: 1, Groups: 6}, {Column: 6, Groups: 2}}
	for i, c := range []struct {
		where *Filter
		keys  []Key
		more  []Measure
		want  int
	}{
		{And(In(0, Span{1, 3}), In(5, Span{2, 3_000_000})), pair, nil, narrowOrder},
		{nil, twice, nil, narrowOrder},
		{In(3, Span{1, 50}), pair, nil, mainOrder},
		{In(4, Span{1, 50}), pair, nil, mainOrder},
		{nil, pair, []Measure{{Kind: Distinct}}, mainOrder},
	} {
		scan := Scan{Where: c.where, Keys: c.keys, Measures: append(c.more, moments(5)[:2]...)}
		k := portable
		k.costs = costs{gate: 14, quad: 68, runs: 400, runPlane: 100, scatterCounts: 3200, scatterSums: 5000}
		if got := must(compile(s, &scan, &k)).order; got != c.want {
			t.Errorf("scan %d reads order %d, want %d", i, got, c.want)
		}
		checkScan(t, s, scan, days...)
	}
}
