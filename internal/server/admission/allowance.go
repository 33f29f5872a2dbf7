package admission

import (
	"cmp"
	"context"
	"math/bits"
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
	requestBytesPerPace, replyBytesPerPace, streamBytesPerPace = 2 << 10, 32 << 10, 16 << 10
	// A faulty request counts as this many more, as it may have been planned first.
	faultPace = 7
	// For companyTime after another user's job, all of this counts companyFactor
	// times. That keeps one user from forming a queue at the ledger, where nobody can
	// pass, or from keeping the collector busy, which slows everybody.
	companyFactor, companyTime = 4, time.Minute

	// In company a user's reads of the ledger are spaced out to readsPerSecond. Each
	// commits an entry, so a stream of them would put a sync ahead of every charge.
	readsPerSecond = 200
	// In company what a user stores is spaced out to writtenBytesPerSecond, beyond
	// smallWriteBytes for each write. The log's syncs queue behind it on the disk.
	writtenBytesPerSecond, smallWriteBytes = 2 << 20, 16 << 10
	// The allowances for reads and writes have ledgerBurst's worth at once.
	ledgerBurst = 250 * time.Millisecond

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

// await spends from one of the account's allowances, and waits until what was spent
// before is within the burst. If the context may not queue for so long it spends
// nothing, and fails with ErrOverloaded when its time is up.
func (a *account) await(ctx context.Context, from *allowance, used, burst time.Duration) error {
	now, until := time.Now(), callerOf(ctx).queueUntil
	a.mutex.Lock()
	delay := from.spend(now, 0) - burst
	late := delay > 0 && !until.IsZero() && delay > until.Sub(now)
	if !late {
		from.spend(now, used)
	}
	a.mutex.Unlock()
	if late {
		return cmp.Or(sleep(ctx, until.Sub(now)), error(ErrOverloaded))
	}
	if delay > 0 {
		return sleep(ctx, delay)
	}
	return nil
}

// paceOf returns the time that this many requests use of a user's pace.
func (c *Controller) paceOf(user uint32, requests int64) time.Duration {
	if c.Cores.company.surrounds(user) {
		requests *= companyFactor
	}
	return time.Duration(requests) * time.Second / time.Duration(requestsPerProcessor*c.config.Processors)
}

// slow counts this many more requests against the user, and returns how long their next one will wait.
func (r *Request) slow(requests int64) time.Duration {
	used := r.controller.paceOf(r.caller.user, requests)
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	return r.account.pace.spend(time.Now(), used) - paceBurst
}

// company knows whether more than one user has sent jobs of late.
type company struct {
	mutex   sync.Mutex
	last    uint32
	lastAt  time.Time
	otherAt time.Time // of the last job that was not last's
}

// surrounds reports whether a user has company.
func (c *company) surrounds(user uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if user == c.last {
		return time.Since(c.otherAt) < companyTime
	}
	return time.Since(c.lastAt) < companyTime
}

// join notes a user's job.
func (c *company) join(user uint32) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if user != c.last {
		c.last, c.otherAt = user, c.lastAt
	}
	c.lastAt = now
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
	user, now := UserOf(ctx), time.Now()
	a := c.accountOf(user)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.storage.spend(now, time.Duration(refill))
	if bytes > smallWriteBytes && c.Cores.company.surrounds(user) {
		a.writes.spend(now, time.Duration(bytes-smallWriteBytes)*time.Second/writtenBytesPerSecond)
	}
}

func (c *Controller) accountOf(user uint32) *account {
	found, known := c.users.Load(user)
	if !known {
		found, _ = c.users.LoadOrStore(user, &account{writing: NewPool(writingBytes), open: map[*Request]struct{}{}})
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
