package catalog

import (
	"context"
	"time"
)

// An errand is a question to other nodes that callers share, so that a flood of them asks it
// only once at a time. A run goes on when its callers stop waiting, and so keeps its progress.
type errand[T any] struct {
	catalog  *Catalog
	interval time.Duration // at least, between the starts of two runs
	work     func() T
	last     chan errandRun[T] // empty during a run
}

type errandRun[T any] struct {
	began  time.Time
	result T
}

func newErrand[T any](c *Catalog, interval time.Duration, work func() T) *errand[T] {
	e := &errand[T]{catalog: c, interval: interval, work: work, last: make(chan errandRun[T], 1)}
	e.last <- errandRun[T]{}
	return e
}

// await returns the result of a run that began after the call, unless ctx ends or the catalog closes first.
func (e *errand[T]) await(ctx context.Context) (result T, finished bool) {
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
				e.last <- errandRun[T]{began, e.work()}
			})
		case <-ctx.Done():
			return result, false
		case <-e.catalog.ctx.Done():
			return result, false
		}
	}
}

// spawn runs work that Close waits for, unless the catalog is closing.
func (c *Catalog) spawn(work func()) {
	c.closing.Lock()
	defer c.closing.Unlock()
	if c.ctx.Err() == nil {
		c.loops.Go(work)
	}
}
