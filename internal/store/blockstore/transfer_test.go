package blockstore

import (
	"errors"
	"testing"
)

func TestGetReadsAnyCopy(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.load(1, allDays)
	c.settle(0) // after a slow write, node 1 may hold a substitute's copy
	d := c.awayFromNode1()
	c.Network.Isolate(c.holders(d)[0], true)
	if block, err := c.stores[1].Get(t.Context(), c.dataset(), d); err != nil || block.Len() != rowsOn(d) {
		t.Fatalf("got %v, %v", block, err)
	}
	c.Network.Isolate(1, true)
	if _, err := c.stores[1].Get(t.Context(), c.dataset(), d); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, want ErrUnavailable", err)
	}
}
