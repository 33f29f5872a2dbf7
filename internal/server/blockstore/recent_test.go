package blockstore

import (
	"slices"
	"testing"

	"ration/internal/day"
)

func TestAScanFirstTakesWhatItsCoreHasJustRead(t *testing.T) {
	copiesOf := func(load uint64, days ...day.Day) (copies []*blockCopy) {
		for _, d := range days {
			copies = append(copies, &blockCopy{key: key{1, d, load}})
		}
		return copies
	}
	for _, c := range []struct {
		load    uint64
		follows bool
		want    []day.Day
	}{{1, true, []day.Day{5, 7, 9, -1, 2}}, {1, false, []day.Day{-1, 2, 5, 7, 9}}, {2, true, []day.Day{-1, 2, 5, 7, 9}}} {
		recent, other := new(recentReads), newReadingOrder(copiesOf(1, 5, 6, 7, 20), true)
		for range 4 {
			other.nextAfter(recent)
		}
		order := newReadingOrder(copiesOf(c.load, -1, 2, 5, 7, 9), c.follows)
		var got []day.Day
		for range c.want {
			got = append(got, order.nextAfter(recent).key.day)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
