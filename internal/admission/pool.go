package admission

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// largestTakeParts lets a user have two of the largest takes, and small ones beside them.
const largestTakeParts = 5

// Pool shares something that is held for a while and cannot be taken back.
//
// A user may take more only if they will then hold no more than is left free. So
// one user can have half, two a third each, and n users leave 1/(n+1) for the
// next. Of those who wait, the user who holds least goes first, and then the one who was last
// served longest ago. By the age of their takes, a light user would wait behind every backlog.
// Size gives no priority, or a large take could wait for ever.
type Pool struct {
	mutex          sync.Mutex
	capacity, used int64
	holders        map[uint32]*holder
	waiting        queue[*holder] // those with takes
	takes          int            // that wait
	events         uint64         // numbers the arrivals and the grants
}

type holder struct {
	place
	held   int64
	served uint64 // its last grant, among the events
	takes  queue[*take]
}

func (h *holder) before(other *holder) bool {
	return cmp.Or(cmp.Compare(h.held, other.held), cmp.Compare(h.served, other.served), cmp.Compare(h.takes[0].arrival, other.takes[0].arrival)) < 0
}

type take struct {
	place
	amount  int64
	arrival uint64
	granted chan struct{}
}

func (t *take) before(other *take) bool { return t.arrival < other.arrival }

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
	p.events++
	own := &take{amount: hold.amount, arrival: p.events, granted: make(chan struct{})}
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
func (p *Pool) LargestTake() int64 { return max(1, p.capacity/largestTakeParts) }

// Usage returns the pool's present state.
func (p *Pool) Usage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Usage{Used: p.used, Capacity: p.capacity, Waiting: p.takes}
}

// The methods below need the mutex.

func (p *Pool) newHold(user uint32, amount int64) *Hold {
	if p.holders[user] == nil {
		p.holders[user] = new(holder)
	}
	return &Hold{pool: p, holder: p.holders[user], amount: min(amount, p.LargestTake())}
}

func (p *Pool) fits(h *holder, amount int64) bool {
	return h.held+amount <= p.capacity-p.used-amount
}

func (p *Pool) add(h *holder, amount int64) {
	if amount > 0 {
		p.events++
		h.served = p.events
	}
	h.held += amount
	p.used += amount
}

func (p *Pool) grantAtOnce(hold *Hold) bool {
	first := len(p.waiting) == 0 || hold.holder.held < p.waiting[0].held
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
