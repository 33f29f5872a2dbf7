package client

import (
	"math"
	"sync"
	"time"
)

const (
	// copyShare is how many second copies each request earns. The loss of one zone in three takes a third, for about a second.
	copyShare = 0.25
	// spareCopies can be sent without any having been earned.
	spareCopies = 10
	// The balance returns towards spareCopies with this time constant, so a busy hour earns nothing for a later stall.
	copyMemory = 3 * time.Second
)

// A copyBudget bounds the second copies of requests. In an overload every node seems silent, and each copy would add to the cause.
type copyBudget struct {
	mutex  sync.Mutex
	earned float64 // beyond spareCopies, and so negative while those are in use
	at     time.Time
}

func (b *copyBudget) earn() { b.add(copyShare) }

// take reports whether one more copy may be sent.
func (b *copyBudget) take() bool { return b.add(-1) }

func (b *copyBudget) add(copies float64) bool {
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
