package vault

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// One write in some thousands stalls for many times as long as the rest, and a job on many shards waits for the slowest of
// theirs. So such a swap is sent again. Only one copy can land: see journal/second-copy-of-a-swap.md.
const (
	leastStall, stallPerUsual = 50 * time.Millisecond, 4
	usualSwaps                = 8 // in the running mean
)

// A hedger makes conditional writes. It is safe for concurrent use.
type hedger struct {
	usual atomic.Int64 // the time.Duration of one that succeeds, or 0 before the first
}

type swapped struct {
	tag Tag
	err error
}

// swap fails with ErrChanged only if no copy can have landed.
func (h *hedger) swap(ctx context.Context, write func(context.Context) (Tag, error)) (Tag, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	second, usual := make(chan swapped, 1), time.Duration(h.usual.Load())
	if usual == 0 {
		return h.timed(ctx, write)
	}
	timer := time.AfterFunc(max(leastStall, stallPerUsual*usual), func() {
		tag, err := h.timed(ctx, write)
		if second <- (swapped{tag, err}); err == nil {
			cancel()
		}
	})
	tag, err := h.timed(ctx, write)
	if isAlone := timer.Stop(); isAlone || err == nil {
		return tag, err
	}
	if other := <-second; other.err == nil || errors.Is(err, ErrChanged) {
		return other.tag, other.err
	}
	return tag, err
}

func (h *hedger) timed(ctx context.Context, write func(context.Context) (Tag, error)) (Tag, error) {
	began := time.Now()
	tag, err := write(ctx)
	if took, usual := int64(time.Since(began)), h.usual.Load(); err == nil && usual == 0 {
		h.usual.Store(took)
	} else if err == nil {
		h.usual.Store(usual + (took-usual)/usualSwaps)
	}
	return tag, err
}
