package admission

import (
	"cmp"
	"context"
	"math/bits"
	"time"

	"golang.org/x/sync/semaphore"

	"ration/internal/catalog"
)

const (
	// A user's requests are spaced out to requestsPerProcessor a second for each
	// processor, after a burst of paceBurst's worth. That bounds the work which is
	// over too soon to queue for a core: reading a request, writing a reply.
	requestsPerProcessor = 1200
	paceBurst            = 50 * time.Millisecond
	// These many bytes of a request, a reply or a stream count as one more request.
	requestBytesPerPace, replyBytesPerPace, streamBytesPerPace = 2 << 10, 32 << 10, 16 << 10
	// A faulty request counts as this many more, as it may have been planned first.
	faultPace = 7

	storagePeriod = 24 * time.Hour
	// A user may store one of freeDiskParts of the free disk in a period, and at least leastStoredBytes.
	freeDiskParts, leastStoredBytes = 16, 16 << 20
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

// awaitPace spends from the account's pace, and waits until what was spent
// before is within the burst. If the context may not queue for so long it spends
// nothing, and fails with ErrOverloaded when its time is up.
func (a *account) awaitPace(ctx context.Context, used time.Duration) error {
	now, until := time.Now(), callerOf(ctx).queueUntil
	a.mutex.Lock()
	delay := a.pace.spend(now, 0) - paceBurst
	late := delay > 0 && !until.IsZero() && delay > until.Sub(now)
	if !late {
		a.pace.spend(now, used)
	}
	a.mutex.Unlock()
	if late {
		return cmp.Or(Sleep(ctx, until.Sub(now)), error(ErrOverloaded))
	}
	if delay > 0 {
		return Sleep(ctx, delay)
	}
	return nil
}

// paceOf returns the time that this many requests use of a user's pace.
func (c *Controller) paceOf(requests int64) time.Duration {
	return time.Duration(requests) * time.Second / time.Duration(requestsPerProcessor*c.config.Processors)
}

// slow counts this many more requests against the user, and returns how long they should wait for those before.
func (r *Request) slow(requests int64) time.Duration {
	now, used := time.Now(), r.controller.paceOf(requests)
	rest := r.account.share.spend(now, paceParts*used)
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	return max(rest, r.account.pace.spend(now, used)-used-paceBurst)
}

// FollowDisk shrinks each user's allowance with the room that is left, so that a heavy
// user is stopped long before a light one. It rounds down to a power of two, because
// exact bytes would show how many rows a load had.
func (c *Controller) FollowDisk(freeBytes uint64) {
	share := max(freeBytes/freeDiskParts, leastStoredBytes)
	c.storedBytesPerDay.Store(min(c.config.StoredBytesPerDay, 1<<(bits.Len64(share)-1)))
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
	refill := float64(storagePeriod) * float64(bytes) / float64(c.storedBytesPerDay.Load())
	a, now := c.accountOf(UserOf(ctx)), time.Now()
	a.share.spend(now, time.Duration(bytes)*time.Second/storedBytesPerShare)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storage.spend(now, time.Duration(refill))
}

func (c *Controller) accountOf(user uint32) *account {
	found, known := c.users.Load(user)
	if !known {
		large := semaphore.NewWeighted(c.MostScanBytes())
		found, _ = c.users.LoadOrStore(user, &account{share: &c.Cores.userOf(user).share, large: large, open: map[*Request]struct{}{}})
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
