package admission

import (
	"context"
	"sync"
	"time"

	"ration/internal/catalog"
)

const (
	// A user's requests are spaced out to requestsPerProcessor a second for each
	// processor, after a burst of paceBurst's worth. That bounds the work which is
	// over too soon to queue for a core: reading a request, writing a reply.
	requestsPerProcessor = 1200
	paceBurst            = 50 * time.Millisecond
	// These many bytes of a request, a reply or a stream count as one more request.
	requestBytesPerPace, replyBytesPerPace, streamBytesPerPace = 2 << 10, 32 << 10, 4 << 10
	// A faulty request counts as this many more, as it may have been planned first.
	faultPace = 7
	// A job counts as this many more for companyTime after another user's. That keeps
	// one user's jobs from forming a queue at the ledger, where nobody can pass.
	companyPace, companyTime = 3, time.Second

	storagePeriod = 24 * time.Hour
)

// allowance is a token bucket that counts in the time which refilling takes. It
// may be overdrawn, because some costs are known only afterwards.
type allowance struct{ fullAt time.Time }

// spend returns how long the allowance will then take to be full again.
func (a *allowance) spend(now time.Time, refill time.Duration) time.Duration {
	if a.fullAt.Before(now) {
		a.fullAt = now
	}
	a.fullAt = a.fullAt.Add(refill)
	return a.fullAt.Sub(now)
}

// paceOf returns the time that this many requests use of a user's pace.
func (c *Controller) paceOf(requests int64) time.Duration {
	return time.Duration(requests) * time.Second / time.Duration(requestsPerProcessor*c.config.Processors)
}

// slow counts this many more requests against a user, and returns how long their next one will wait.
func (c *Controller) slow(a *account, requests int64) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.pace.spend(time.Now(), c.paceOf(requests)) - paceBurst
}

// company knows whether more than one user has sent jobs of late.
type company struct {
	mutex   sync.Mutex
	last    uint32
	lastAt  time.Time
	otherAt time.Time // of the last job that was not last's
}

// join notes a user's job, and reports whether they have company.
func (c *company) join(user uint32) bool {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if user != c.last {
		c.last, c.otherAt = user, c.lastAt
	}
	c.lastAt = now
	return now.Sub(c.otherAt) < companyTime
}

// MayStore fails with ErrStorageSpent if the context's user may start no new job for now.
func (c *Controller) MayStore(ctx context.Context) error {
	a := c.accountOf(UserOf(ctx))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Until(a.storage.fullAt) >= storagePeriod {
		return ErrStorageSpent
	}
	return nil
}

// Stored counts bytes that the cluster keeps for the context's user.
func (c *Controller) Stored(ctx context.Context, bytes int) {
	refill := float64(storagePeriod) * float64(bytes) / float64(c.config.StoredBytesPerDay)
	a := c.accountOf(UserOf(ctx))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storage.spend(time.Now(), time.Duration(refill))
}

func (c *Controller) accountOf(user uint32) *account {
	found, known := c.users.Load(user)
	if !known {
		found, _ = c.users.LoadOrStore(user, &account{open: map[*Request]struct{}{}})
	}
	return found.(*account)
}

func (a *account) endRevoked(view *catalog.View) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for request := range a.open {
		if err := request.Revoked(view); err != nil {
			request.cancel(err)
		}
	}
}
