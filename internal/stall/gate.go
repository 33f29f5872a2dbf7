package stall

import (
	"context"
	"sync/atomic"
	"time"
)

// Gate bounds the calls to a disk that are under way, since each that hangs keeps a thread.
type Gate struct {
	places []atomic.Pointer[time.Time] // when each was taken; nil while it is free
	free   chan *atomic.Pointer[time.Time]
}

// NewGate returns a gate with so many places.
func NewGate(places int) *Gate {
	g := &Gate{places: make([]atomic.Pointer[time.Time], places), free: make(chan *atomic.Pointer[time.Time], places)}
	for i := range g.places {
		g.free <- &g.places[i]
	}
	return g
}

// Run calls work in a free place, unless the context ends first.
func (g *Gate) Run(ctx context.Context, work func() error) error {
	select {
	case place := <-g.free:
		place.Store(new(time.Now()))
		defer func() {
			place.Store(nil)
			g.free <- place
		}()
		return work()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// HeldFor returns the age of the oldest call that is under way, or 0.
func (g *Gate) HeldFor() (longest time.Duration) {
	for i := range g.places {
		if since := g.places[i].Load(); since != nil {
			longest = max(longest, time.Since(*since))
		}
	}
	return longest
}
