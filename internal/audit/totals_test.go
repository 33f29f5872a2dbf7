package audit

import (
	"maps"
	"math"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

func TestTotalsAddRangesAndNeverWrap(t *testing.T) {
	sums := totals{}
	sums.add(day.Range{First: -1, Last: 1}, 5)
	sums.add(day.Range{First: 1, Last: 2}, 7)
	for range 4 {
		sums.add(day.Range{First: 9, Last: 9}, 1<<62) // 2^64 in all
	}
	if got, want := sums.byDay(), (map[day.Day]privacy.Rho{-1: 5, 0: 5, 1: 12, 2: 7, 9: math.MaxInt64}); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
