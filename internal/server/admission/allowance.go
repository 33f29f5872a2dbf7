package admission

import (
	"context"
	"time"

	"ration/internal/catalog"
)

const (
	// A user's requests are spaced out to requestsPerCore a second for each core,
	// after a burst of paceBurst's worth. That bounds the work which is over too
	// soon to queue for a core: reading a request, refusing it, writing a reply.
	requestsPerCore = 2500
	paceBurst       = 20 * time.Millisecond
	// These many bytes of a request, or of a reply, count as one more request.
	requestBytesPerPace, replyBytesPerPace = 2 << 10, 32 << 10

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
	return time.Duration(requests) * time.Second / time.Duration(requestsPerCore*c.config.Cores)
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
