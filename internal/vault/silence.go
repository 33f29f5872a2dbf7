package vault

import (
	"context"
	"sync"
	"time"
)

type progressKey struct{}

// longestGap is the most that a wait for the next name counts as work. A store gives a page of 1,000 names in less.
const longestGap = time.Second

// UntilSilent returns a context for a listing, which may rightly take long. It ends once no store has given a name for some time.
// stop returns how long the stores have worked. That leaves out their stalls, so that a rest may be a multiple of it.
func UntilSilent(ctx context.Context, patience time.Duration) (_ context.Context, stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	timer, clock := time.AfterFunc(patience, cancel), &workClock{last: time.Now()}
	note := func() {
		timer.Reset(patience)
		clock.advance()
	}
	return context.WithValue(ctx, progressKey{}, note), func() time.Duration {
		timer.Stop()
		cancel()
		return clock.advance()
	}
}

// A workClock adds up the gaps between a listing's names. It is safe for concurrent use.
type workClock struct {
	mutex  sync.Mutex
	last   time.Time
	worked time.Duration
}

func (c *workClock) advance() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.worked, c.last = c.worked+min(now.Sub(c.last), longestGap), now
	return c.worked
}

// progressOf returns what a store calls for each name that it finds.
func progressOf(ctx context.Context) func() {
	if note, isWatched := ctx.Value(progressKey{}).(func()); isWatched {
		return note
	}
	return func() {}
}
