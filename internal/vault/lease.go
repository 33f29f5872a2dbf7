package vault

import (
	"sync/atomic"
	"time"
)

// LeaseTime is how long a process writes on the strength of one look at the vault.
const LeaseTime = 2 * time.Second

// A Lease says that some check of the vault has passed lately. It is safe for concurrent use.
type Lease struct {
	began atomic.Pointer[time.Time] // of the last check that passed
}

// Keep returns nil only if a check has passed that began at most LeaseTime before the call.
func (l *Lease) Keep(check func() error) error {
	now := time.Now()
	// The monotonic clock may stand still while a machine is suspended, so the date counts too.
	if began := l.began.Load(); began != nil && max(now.Sub(*began), now.Round(0).Sub(*began)) < LeaseTime {
		return nil
	}
	err := check()
	if err == nil {
		l.began.Store(&now)
	}
	return err
}
