package upload

import (
	"slices"
	"testing"
)

func TestASmallLoadWaitsForOneLargeOneAtMost(t *testing.T) {
	q := &Queue{places: map[uint32][]*queued{}}
	join := func(places ...uint64) {
		for _, place := range places {
			q.update(queueRequest{Place: place, IsLarge: place >= 100})
		}
	}
	join(100, 101, 102, 1, 2)
	q.update(queueRequest{Place: 100, Leaves: true})
	join(3, 103)
	var order []uint64
	for _, p := range q.places[0] {
		order = append(order, p.id)
	}
	if want := []uint64{1, 2, 101, 3, 102, 103}; !slices.Equal(order, want) {
		t.Errorf("the order is %v, want %v", order, want)
	}
}
