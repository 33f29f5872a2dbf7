package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Fair queues are not enough on a full node. Much of a job takes no turn: it runs in Raft, the
// collector and the kernel. So while light users are sending jobs, a heavy one is held to a share.
// journal/neighbours.md has the trials behind these figures.
const (
	// A second of a user's share buys any one of: one of coreParts of the cores, one of paceParts of
	// their pace, readsPerShare reads of the ledger, or storedBytesPerShare on the disk that it syncs.
	coreParts, paceParts               = 2, 6
	readsPerShare, storedBytesPerShare = 250, 8 << 20
	// A user may be shareBurst ahead of their share, and is light while less than half of that ahead.
	shareBurst = 100 * time.Millisecond
	// Each job of a light user holds the heavy ones back for companyTime more, up to longestCompany
	// ahead. So a job now and then costs them little, and a busy dashboard is spared after a pause too.
	companyTime, longestCompany = 250 * time.Millisecond, 10 * time.Second
	// longestRest is how often a resting user looks whether the company has gone.
	longestRest = 50 * time.Millisecond
)

// company knows for how long light users hold the heavy ones back.
type company struct {
	mutex sync.Mutex
	// longest is the user whose company lasts longest, and othersUntil is when that of the rest ends.
	longest     *share
	othersUntil time.Time

	rested atomic.Int64 // the nanoseconds for which work has been held back
}

// share counts all the work that one user causes on a node.
type share struct {
	company *company
	line    chan struct{} // full while a request is the next to be admitted
	until   time.Time     // the end of this user's company, guarded by the company's mutex

	mutex sync.Mutex // taken before the company's
	used  allowance
}

// noteJob makes the user company for the others, if they are light. So heavy
// users do not hold each other back, and can fill the node between them.
func (s *share) noteJob() {
	now := time.Now()
	if s.ahead(now) > shareBurst/2 {
		return
	}
	c := s.company
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.until = now.Add(min(max(0, s.until.Sub(now))+companyTime, longestCompany))
	switch {
	case c.longest == nil || c.longest == s:
		c.longest = s
	case s.until.After(c.longest.until):
		c.longest, c.othersUntil = s, c.longest.until
	case s.until.After(c.othersUntil):
		c.othersUntil = s.until
	}
}

func (s *share) ahead(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used.spend(now, 0)
}

func (s *share) inCompany(now time.Time) bool {
	c := s.company
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.longest == nil || c.longest == s {
		return now.Before(c.othersUntil)
	}
	return now.Before(c.longest.until)
}

// spend counts work, and returns how long the user must rest for what they had used before it.
func (s *share) spend(now time.Time, cost time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ahead := s.used.spend(now, cost)
	if ahead > shareBurst && !s.inCompany(now) {
		s.used.fullAt = now.Add(shareBurst) // what nobody else wanted is not owed
		return 0
	}
	return max(0, ahead-cost-shareBurst)
}

// rest waits for as long as spend has said, or until the company has gone.
func (s *share) rest(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	now := time.Now()
	for until := now.Add(duration); now.Before(until) && s.inCompany(now); now = time.Now() {
		pause := min(until.Sub(now), longestRest)
		s.company.rested.Add(int64(pause))
		if err := Sleep(ctx, pause); err != nil {
			return err
		}
	}
	return nil
}

// admit waits until the share allows a request, and only then counts it. So a user's queued
// requests never hold up their work that has begun. It fails as Pool.Take does.
func (s *share) admit(ctx context.Context, cost time.Duration) error {
	if len(s.line) > 0 || s.spend(time.Now(), 0) > 0 {
		ctx, cancel := whileQueueing(ctx, 0, ErrOverloaded)
		defer cancel()
		select {
		case s.line <- struct{}{}:
			defer func() { <-s.line }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := s.rest(ctx, s.spend(time.Now(), 0)); err != nil {
			return err
		}
	}
	s.spend(time.Now(), cost)
	return nil
}

// Rested returns for how long, in all, work has waited because its user was beyond their share.
func (c *Controller) Rested() time.Duration { return time.Duration(c.Cores.company.rested.Load()) }
