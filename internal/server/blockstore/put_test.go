package blockstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/day"
)

func (c *cluster) copies(k key) (count int) {
	for node := range c.stores {
		if c.intact(node, k) {
			count++
		}
	}
	return count
}

func TestLoadOutlivesANodeThatDiesInIt(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.Transport(2).Serve(transport.Block, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		c.Network.Isolate(2, true)
		return nil, errors.New("dead")
	})
	c.must(c.put(1, allDays))
	for _, k := range appendKeys(nil, 1, 1, allDays) {
		if count := c.copies(k); count < 2 {
			t.Fatalf("%s has %d copies", k.day, count)
		}
	}
	c.commit(1, allDays)
	c.must(c.scan(5, c.dataset(), allDays))

	c.open(2)
	c.Network.Isolate(2, false)
	c.must(c.scan(1, c.dataset(), allDays))
	c.settle(0) // the substitutes' copies move home
}

func TestLoadDoesNotWaitForAStuckDisk(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.Transport(2).Serve(transport.Block, func(ctx context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	c.load(1, day.Range{First: 1, Last: 5})
	if count := c.copies(c.key(1, 3)); count < 2 {
		t.Errorf("%d copies", count)
	}
}

func TestLoadOutlivesAShortPartition(t *testing.T) {
	c := newCluster(t, 3, 3)
	days := day.Range{First: 1, Last: 5}
	cutOffBriefly := func() {
		c.Network.Isolate(1, true)
		time.AfterFunc(2*retryPause, func() { c.Network.Isolate(1, false) })
	}
	cutOffBriefly()
	c.must(c.put(1, days))
	cutOffBriefly()
	c.commit(1, days)
	c.must(c.scan(1, c.dataset(), days))
}

func TestLoadNeedsAMajorityOfCopies(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.must(c.put(1, day.Range{First: 1, Last: 5}))
	if err := c.stores[2].Confirm(t.Context(), c.dataset(), 1, day.Range{First: 1, Last: 6}); !errors.Is(err, ErrIncomplete) {
		t.Errorf("with a day missing: got %v, want ErrIncomplete", err)
	}
	c.Network.Isolate(1, true)
	if err := c.stores[1].Confirm(t.Context(), c.dataset(), 1, day.Range{First: 1, Last: 5}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("cut off: got %v, want ErrUnavailable", err)
	}
	if err := c.put(2, day.Range{First: 1, Last: 5}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, want ErrUnavailable", err)
	}
}

func TestPutRepeatsButNeverAltersABlock(t *testing.T) {
	c := newCluster(t, 5, 3)
	days := day.Range{First: 1, Last: 1}
	c.load(1, days)
	c.must(c.put(1, days))
	other := map[day.Day][]byte{1: testBlock(t, c.dataset().Schema, 1, 50)}
	if err := c.stores[2].Put(t.Context(), c.dataset(), 1, other); !errors.Is(err, ErrAltered) {
		t.Errorf("got %v, want ErrAltered", err)
	}
	for node := range c.stores {
		c.must(c.scan(node, c.dataset(), days))
	}
}
