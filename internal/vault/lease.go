package vault

import (
	"context"
	"sync"
	"time"
)

// LeaseTime is how long a process writes on the strength of one look at the vault.
const LeaseTime = 2 * time.Second

// leaseCheckTimeout ends a check that hangs.
const leaseCheckTimeout = 30 * time.Second

// A Lease says that some check of the vault has passed lately. It is safe for concurrent use.
type Lease struct {
	mutex  sync.Mutex
	passed time.Time   // when the last check that passed began
	latest *leaseCheck // the last that began, while it runs
}

type leaseCheck struct {
	began time.Time
	ended chan struct{}
	err   error
}

// ageOf goes by the date too, since the monotonic clock may stand still while a machine is suspended.
func ageOf(moment time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(moment), now.Round(0).Sub(moment))
}

// Keep returns nil only if a check has passed that began at most LeaseTime before the call. Callers share
// a check, and one begins when half of that time is over, so a process that keeps writing never waits for it.
func (l *Lease) Keep(ctx context.Context, check func(context.Context) error) error {
	l.mutex.Lock()
	age := ageOf(l.passed)
	if age >= LeaseTime/2 && (l.latest == nil || ageOf(l.latest.began) >= LeaseTime) {
		l.latest = &leaseCheck{began: time.Now(), ended: make(chan struct{})}
		go l.run(l.latest, check)
	}
	latest := l.latest
	l.mutex.Unlock()
	if age < LeaseTime {
		return nil
	}
	select {
	case <-latest.ended:
		return latest.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Lease) run(c *leaseCheck, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), leaseCheckTimeout)
	defer cancel()
	c.err = check(ctx)
	if c.err == nil {
		l.renew(c.began)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if close(c.ended); l.latest == c {
		l.latest = nil
	}
}

// renew takes the time at which a check that has passed began.
func (l *Lease) renew(began time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if began.After(l.passed) {
		l.passed = began
	}
}
