package catalog

import (
	"context"
	"time"
)

// A sharedCall is a question to other nodes that callers share, so that a flood of them asks it
// only once at a time. A run goes on when its callers stop waiting, and so keeps its progress.
type sharedCall[T any] struct {
	catalog  *localCopy
	interval time.Duration // at least, between the starts of two runs
	work     func() T
	last     chan callRun[T] // empty during a run
}

type callRun[T any] struct {
	began  time.Time
	result T
}

func newSharedCall[T any](c *localCopy, interval time.Duration, work func() T) *sharedCall[T] {
	e := &sharedCall[T]{catalog: c, interval: interval, work: work, last: make(chan callRun[T], 1)}
	e.last <- callRun[T]{}
	return e
}

// await returns the result of a run that began after the call, unless ctx ends or the catalog closes first.
func (e *sharedCall[T]) await(ctx context.Context) (result T, finished bool) {
	asked := time.Now()
	for {
		select {
		case last := <-e.last:
			if !last.began.Before(asked) {
				e.last <- last
				return last.result, true
			}
			e.catalog.spawn(func() {
				e.catalog.sleep(e.interval - time.Since(last.began))
				began := time.Now()
				e.last <- callRun[T]{began, e.work()}
			})
		case <-ctx.Done():
			return result, false
		case <-e.catalog.ctx.Done():
			return result, false
		}
	}
}

// spawn runs work that Close waits for, unless the catalog is closing.
func (c *localCopy) spawn(work func()) {
	c.closing.Lock()
	defer c.closing.Unlock()
	if c.ctx.Err() == nil {
		c.loops.Go(work)
	}
}
