package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// largestTakeParts lets a user have two of the largest takes, and small ones beside them.
	largestTakeParts = 5
	// A user's queue of jobs that has lasted LeastQueueing is an overload, which waiting does
	// not cure. A caller who offered no wait then has shedAfter to reach its front.
	shedAfter = 50 * time.Millisecond
)

// Pool shares something that is held for a while and cannot be taken back.
//
// A user may take more only if they will then hold no more than is left free. So
// one user can have half, two a third each, and n users leave 1/(n+1) for the
// next. Of those who wait, the user who would then hold least goes first, and of
// one user's takes the smallest.
type Pool struct {
	sheds bool // see shedAfter

	mutex          sync.Mutex
	capacity, used int64
	holders        map[uint32]*holder
	waiting        queue[*holder] // those with takes
	takes          int            // that wait
	arrivals       uint64
}

type holder struct {
	place
	held        int64
	takes       queue[*take]
	queuedSince time.Time // when takes was last empty
}

// wants is what the holder will have once its next take is granted.
func (h *holder) wants() int64 { return h.held + h.takes[0].amount }
func (h *holder) before(other *holder) bool {
	if h.wants() == other.wants() {
		return h.takes[0].arrival < other.takes[0].arrival
	}
	return h.wants() < other.wants()
}

type take struct {
	place
	amount  int64
	arrival uint64
	granted chan struct{}
}

func (t *take) before(other *take) bool {
	return t.amount < other.amount || t.amount == other.amount && t.arrival < other.arrival
}

// Hold is an amount that a user has of a pool. It is safe for concurrent use.
type Hold struct {
	pool   *Pool
	holder *holder
	amount int64 // guarded by the pool's mutex
}

// NewPool returns a pool of which nothing is held.
func NewPool(capacity int64) *Pool { return &Pool{capacity: capacity, holders: map[uint32]*holder{}} }

// Take waits for an amount on behalf of the context's user. It fails with the
// context's cause, or with ErrOverloaded once the context may queue no longer.
// An amount above a fifth of the pool counts as a fifth.
func (p *Pool) Take(ctx context.Context, amount int64) (*Hold, error) {
	caller := callerOf(ctx)
	p.mutex.Lock()
	hold := p.newHold(caller.user, amount)
	if p.grantAtOnce(hold) {
		p.mutex.Unlock()
		return hold, nil
	}
	p.arrivals++
	own := &take{amount: hold.amount, arrival: p.arrivals, granted: make(chan struct{})}
	now := time.Now()
	if len(hold.holder.takes) == 0 {
		hold.holder.queuedSince = now
	} else if p.sheds && caller.hurried && now.Sub(hold.holder.queuedSince) > LeastQueueing {
		caller.queueUntil = now.Add(shedAfter)
	}
	hold.holder.takes.put(own)
	p.takes++
	p.reconsider(hold.holder)
	p.mutex.Unlock()

	var expired <-chan time.Time
	if !caller.queueUntil.IsZero() {
		expired = time.After(time.Until(caller.queueUntil))
	}
	var err error
	select {
	case <-own.granted:
		return hold, nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-expired:
		err = ErrOverloaded
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if own.queued() {
		hold.holder.takes.remove(own)
		p.takes--
	} else {
		p.add(hold.holder, -own.amount) // it was granted meanwhile
	}
	p.reconsider(hold.holder)
	return nil, err
}

// TryTake is Take for a caller who would rather do without than wait. It returns nil then.
func (p *Pool) TryTake(ctx context.Context, amount int64) *Hold {
	return p.tryTake(UserOf(ctx), amount)
}

func (p *Pool) tryTake(user uint32, amount int64) *Hold {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hold := p.newHold(user, amount)
	if !p.grantAtOnce(hold) {
		return nil
	}
	return hold
}

// Count records an amount that is in use already, so that later takes wait for it.
func (p *Pool) Count(ctx context.Context, amount int64) *Hold {
	user := UserOf(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hold := p.newHold(user, 0)
	hold.amount = amount
	p.add(hold.holder, amount)
	p.reconsider(hold.holder)
	return hold
}

// Release gives everything back. It may be called again, and on nil.
func (h *Hold) Release() { h.Shrink(0) }

// Shrink gives back all but an amount.
func (h *Hold) Shrink(amount int64) {
	if h == nil {
		return
	}
	h.pool.mutex.Lock()
	defer h.pool.mutex.Unlock()
	if amount < h.amount {
		h.pool.add(h.holder, amount-h.amount)
		h.amount = amount
		h.pool.reconsider(h.holder)
	}
}

// LargestTake returns the most that one take counts as.
func (p *Pool) LargestTake() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.largestTake()
}

// Usage returns the pool's present state.
func (p *Pool) Usage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Usage{Used: p.used, Capacity: p.capacity, Waiting: p.takes}
}

func (p *Pool) capacityNow() int64 { return p.Usage().Capacity }

func (p *Pool) resize(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacity
	p.grantWaiting()
}

// The methods below need the mutex.

func (p *Pool) newHold(user uint32, amount int64) *Hold {
	if p.holders[user] == nil {
		p.holders[user] = new(holder)
	}
	return &Hold{pool: p, holder: p.holders[user], amount: min(amount, p.largestTake())}
}

func (p *Pool) largestTake() int64 { return max(1, p.capacity/largestTakeParts) }

func (p *Pool) fits(h *holder, amount int64) bool {
	amount = min(amount, p.largestTake()) // the pool may have shrunk since it was asked for
	return h.held+amount <= p.capacity-p.used-amount
}

func (p *Pool) add(h *holder, amount int64) {
	h.held += amount
	p.used += amount
}

func (p *Pool) grantAtOnce(hold *Hold) bool {
	first := len(p.waiting) == 0 || hold.holder.held+hold.amount < p.waiting[0].wants()
	if !first || !p.fits(hold.holder, hold.amount) {
		return false
	}
	p.add(hold.holder, hold.amount)
	p.reorder(hold.holder)
	return true
}

// reconsider follows any change to what a holder has or waits for.
func (p *Pool) reconsider(h *holder) {
	p.reorder(h)
	p.grantWaiting()
}

func (p *Pool) reorder(h *holder) {
	if len(h.takes) == 0 {
		p.waiting.remove(h)
	} else {
		p.waiting.put(h)
	}
}

func (p *Pool) grantWaiting() {
	for len(p.waiting) > 0 {
		h := p.waiting[0]
		next := h.takes[0]
		if !p.fits(h, next.amount) {
			return
		}
		h.takes.remove(next)
		p.takes--
		p.add(h, next.amount)
		p.reorder(h)
		close(next.granted)
	}
}
