package answerstore

import (
	"context"
	"sync"
	"time"
)

// For hurryTime, which outlasts most jobs, a hurried batcher lingers for no more than hurriedLinger.
const hurryTime, hurriedLinger = 500 * time.Millisecond, 5 * time.Millisecond

// A batcher gathers items from many goroutines for one that handles them together.
type batcher[T any] struct {
	wake, hurried chan struct{}

	mutex     sync.Mutex
	items     []T
	hurriedAt time.Time
}

func newBatcher[T any]() *batcher[T] {
	return &batcher[T]{wake: make(chan struct{}, 1), hurried: make(chan struct{}, 1)}
}

func (b *batcher[T]) hurry() {
	b.mutex.Lock()
	b.hurriedAt = time.Now()
	b.mutex.Unlock()
	select {
	case b.hurried <- struct{}{}:
	default:
	}
}

func (b *batcher[T]) isHurried() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.hurriedAt) < hurryTime
}

func (b *batcher[T]) add(item T) {
	b.mutex.Lock()
	b.items = append(b.items, item)
	first := len(b.items) == 1
	b.mutex.Unlock()
	if first {
		b.wake <- struct{}{} // run took the last token before it took the last items
	}
}

// run begins a batch at most once in each linger, so an idle batcher adds no delay.
func (b *batcher[T]) run(ctx context.Context, linger time.Duration, handle func([]T)) {
	for {
		select {
		case <-b.wake:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		b.mutex.Lock()
		items := b.items
		b.items = nil
		b.mutex.Unlock()
		handle(items)
		sleep(ctx, min(linger, hurriedLinger)-time.Since(began))
		for !b.isHurried() && time.Since(began) < linger && ctx.Err() == nil {
			select {
			case <-time.After(linger - time.Since(began)):
			case <-b.hurried:
			case <-ctx.Done():
			}
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
