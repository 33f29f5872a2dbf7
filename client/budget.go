package client

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// copyShare is how many second copies, and how many retries, each request earns. The loss of one zone in three takes a third, for about a second.
	copyShare = 0.25
	// spareCopies can be sent without any having been earned.
	spareCopies = 10
	// The balance returns towards spareCopies with this time constant, so a busy hour earns nothing for a later stall.
	copyMemory = 3 * time.Second

	// A request's first freeRetries need no budget, since the fault may be one node's.
	freeRetries = 2
	// A retry that succeeds earns retriesPerSuccess. So a backlog drains ever faster once the cluster is well.
	retriesPerSuccess = 2
)

// A budget bounds the further copies of requests. In an overload or an outage nearly all fail, and each would add to the cause.
type budget struct {
	mutex  sync.Mutex
	earned float64 // beyond spareCopies, and so negative while those are in use
	at     time.Time
}

func (b *budget) earn() { b.add(copyShare) }

// take reports whether one more copy may be sent.
func (b *budget) take() bool { return b.add(-1) }

func (b *budget) add(copies float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.earned, b.at = b.earned*math.Exp(-float64(now.Sub(b.at))/float64(copyMemory)), now
	if b.earned+copies < -spareCopies {
		return false
	}
	b.earned += copies
	return true
}

// A backoff spaces out the retries of one request.
type backoff struct {
	budget  *budget
	pause   time.Duration
	retries int
}

// wait returns when the next retry is due and within the budget. One that is due at giveUp or later is the last, and needs no budget.
// Nor does any if giveUp is zero, as for an answer that is paid for.
func (b *backoff) wait(ctx context.Context, giveUp time.Time) error {
	for b.retries++; ; {
		if err := sleep(ctx, b.pause/2+rand.N(b.pause)); err != nil {
			return err
		}
		b.pause = min(2*b.pause, longestPause)
		if b.retries <= freeRetries || !time.Now().Before(giveUp) || b.budget.take() {
			return nil
		}
	}
}

// succeeded notes that the request has had a definite reply.
func (b *backoff) succeeded() {
	if b.retries > 0 {
		b.budget.add(retriesPerSuccess)
	}
}
