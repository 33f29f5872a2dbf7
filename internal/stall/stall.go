// Package stall notices a call to a disk that hangs, which gives no error and cannot be interrupted.
package stall

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// HungAfter is how long a call lasts before its disk counts as hung.
const HungAfter = 30 * time.Second

// ErrHung is the fault of such a disk.
var ErrHung = errors.New("its disk does not finish its reads or writes")

// Mutex orders the writers of a disk, and tells anybody how long the present one has taken.
type Mutex struct {
	mutex    sync.Mutex
	lockedAt atomic.Pointer[time.Time] // nil while it is free
}

// Lock is that of sync.Mutex.
func (m *Mutex) Lock() {
	m.mutex.Lock()
	m.lockedAt.Store(new(time.Now()))
}

// Unlock is that of sync.Mutex.
func (m *Mutex) Unlock() {
	m.lockedAt.Store(nil)
	m.mutex.Unlock()
}

// HeldFor never waits. It returns 0 if the mutex is free.
func (m *Mutex) HeldFor() time.Duration {
	if since := m.lockedAt.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
