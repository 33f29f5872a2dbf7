package slabstore

import (
	"sync"

	"ration/internal/lanes/circuit"
)

// A buffer holds one table of a slab at a time for each seat, on its way to a file. It is safe for concurrent use.
type buffer struct {
	all []circuit.Vector
	// whole is locked by a table that is too large for one seat's share, and locked for reading by any other.
	whole  sync.RWMutex
	shares chan []circuit.Vector
}

// bufferLength returns the vectors that a set's buffer should have. That is at most a limit, unless one table of one slab needs more.
func bufferLength(set *Set, seats, limit int) int {
	lengths, largest := make([]int, len(set.layout.Tables)), 1
	for _, c := range set.columns {
		if len(set.heights) > 0 {
			lengths[c.table] += c.length(0) // the tallest
		}
		largest = max(largest, lengths[c.table])
	}
	return max(largest, min(seats*largest, limit))
}

func newBuffer(all []circuit.Vector, seats int) *buffer {
	b := &buffer{all: all, shares: make(chan []circuit.Vector, seats)}
	for seat := range seats {
		b.shares <- all[seat*(len(all)/seats):][:len(all)/seats]
	}
	return b
}

// take waits for at least so many vectors, whose bits are arbitrary.
func (b *buffer) take(length int) (_ []circuit.Vector, giveBack func()) {
	if length > len(b.all)/cap(b.shares) {
		b.whole.Lock()
		return b.all, b.whole.Unlock
	}
	b.whole.RLock()
	share := <-b.shares
	return share, func() {
		b.shares <- share
		b.whole.RUnlock()
	}
}
