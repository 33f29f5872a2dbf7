package blockstore

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestShortScansGoFirstButLongOnesAreNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCores(1)
		c.borrow(1)
		var order []time.Duration
		for _, left := range []time.Duration{900, 800, 5, 4, 3, 2, 1} {
			go func() {
				if c.acquire(t.Context(), &claimant{arrived: time.Now(), left: left}) == nil {
					order = append(order, left)
					c.release()
				}
			}()
			time.Sleep(time.Millisecond)
		}
		c.release()
		synctest.Wait()
		if want := []time.Duration{1, 2, 3, 900, 4, 5, 800}; !slices.Equal(order, want) || c.idle != 1 {
			t.Errorf("got %v with %d idle, want %v", order, c.idle, want)
		}
	})
}

func TestWideScansFillTheQueueOnlyForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCores(1)
		c.borrow(1)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 5)
		for _, left := range []time.Duration{time.Second, time.Second, time.Second, time.Millisecond} {
			go func() { results <- c.acquire(ctx, &claimant{left: left}) }()
			synctest.Wait()
		}
		if err := <-results; !errors.Is(err, ErrBusy) || c.queued() != 3 {
			t.Errorf("got %v with %d queued", err, c.queued())
		}
		cancel()
		synctest.Wait()
		if c.release(); c.queued() != 0 || c.idle != 1 {
			t.Errorf("after cancelling, %d are queued and %d idle", c.queued(), c.idle)
		}
	})
}
