package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// saturate sends jobs from clients that never pause, so that nothing need be refused and the
// answered jobs are the trace's own mix. A job is due when it is sent, and the rest are dropped.
func (r *replay) saturate(ctx context.Context) error {
	if r.Grow || !r.StartAt.IsZero() {
		return errors.New("--clients works with neither --grow nor --start-at")
	}
	seconds := r.outcomes[len(r.outcomes)-1].At
	for i := range r.outcomes {
		r.outcomes[i].At = math.Inf(1)
	}
	var taken atomic.Int64
	var clients sync.WaitGroup
	start := time.Now()
	for range r.Clients {
		clients.Go(func() {
			for at := 0.0; at < seconds && ctx.Err() == nil; at = time.Since(start).Seconds() {
				next := int(taken.Add(1)) - 1
				if next >= len(r.outcomes) {
					return
				}
				o := &r.outcomes[next]
				o.At = at
				r.sendOne(ctx, o, start.Add(o.due()), func() {})
			}
		})
	}
	clients.Wait()
	if int(taken.Load()) > len(r.outcomes) {
		return errors.New("the trace ran out of jobs before its end: write it with a --rate above the peak, or leave out --clients")
	}
	r.outcomes = slices.DeleteFunc(r.outcomes, func(o outcome) bool { return math.IsInf(o.At, 1) })
	slices.SortStableFunc(r.outcomes, func(a, b outcome) int { return cmp.Compare(a.At, b.At) })
	return ctx.Err()
}
