package upload

import (
	"context"
	"slices"
	"testing"

	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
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

func TestLoadsStillQueueWhileTheFirstNodeDoesNotAnswer(t *testing.T) {
	c := catalogtest.New(t, 3, 1, 3)
	c.Transport(1).Serve(transport.LoadQueue, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		return nil, context.DeadlineExceeded
	})
	first := 0
	for _, node := range []transport.NodeID{2, 3} {
		if err := c.Catalog(node).Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		if NewQueue(node, c.Transport(node), c.Catalog(node)).ask(t.Context(), queueRequest{Place: uint64(node)}).IsFirst {
			first++
		}
	}
	if first != 1 {
		t.Errorf("%d places are the first", first)
	}
}
