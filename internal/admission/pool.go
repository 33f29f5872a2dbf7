package admission

import (
	"cmp"
	"context"
	"slices"
	"sort"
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
//
// Requests that hold some and wait for more could fill the pool, and each wait for another. So such a
// request also goes ahead once it would fit if those held nothing. That, and Count, can overdraw the
// pool. What a user could not have taken is their debt, which holds up only their own first takes.
type Pool struct {
	longer *Pool // the part that longer work may fill, or nil: see Length

	mutex          sync.Mutex
	capacity, used int64
	debt, idle     int64   // the sums of the takers'; used leaves debt out
	growing        []*take // of requests that hold some already; those that hold most come first
	isGrowable     bool    // it keeps Request.memory up to date
	trifle         int64   // a user who holds nothing may take so much past those who wait
	takers         map[uint32]*taker
	waiting        queue[*taker] // those with takes
	takes          int           // that wait
	events         uint64        // numbers the arrivals and the grants
}

type taker struct {
	place
	held   int64
	debt   int64  // of held
	idle   int64  // of held, by requests that wait for more
	served uint64 // its last grant, among the events
	takes  queue[*take]
}

func (h *taker) before(other *taker) bool {
	return cmp.Or(cmp.Compare(h.held, other.held), cmp.Compare(h.served, other.served), cmp.Compare(h.takes[0].arrival, other.takes[0].arrival)) < 0
}

type take struct {
	place
	*Allotment
	holding int64 // by its request, as it arrived
	arrival uint64
	granted chan struct{}
}

func (t *take) before(other *take) bool { return t.arrival < other.arrival }

// Allotment is an amount that a user has of a pool. It is safe for concurrent use.
type Allotment struct {
	pool   *Pool
	taker  *taker
	amount int64      // guarded by the pool's mutex
	total  *int64     // of its request's allotments, or nil; guarded likewise
	inner  *Allotment // of the pool's part for longer work, or nil
}

// NewPool returns a pool of which nothing is held.
func NewPool(capacity int64) *Pool { return &Pool{capacity: capacity, takers: map[uint32]*taker{}} }

// Take waits for an amount on behalf of the context's user. It fails with the
// context's cause, or with ErrOverloaded once the context may queue no longer.
// An amount above a fifth of the pool counts as a fifth.
func (p *Pool) Take(ctx context.Context, amount int64) (*Allotment, error) {
	caller := callerOf(ctx)
	p.mutex.Lock()
	allotment := p.newAllotment(caller.user, amount)
	if p.isGrowable && caller.request != nil {
		allotment.total = caller.request.memory
	}
	if p.grantAtOnce(allotment) {
		p.mutex.Unlock()
		return allotment, nil
	}
	p.events++
	own := &take{Allotment: allotment, arrival: p.events, granted: make(chan struct{})}
	p.enqueue(own)
	p.reconsider(allotment.taker)
	p.mutex.Unlock()

	var expired <-chan time.Time
	if !caller.queueUntil.IsZero() {
		expired = time.After(time.Until(caller.queueUntil))
	}
	var err error
	select {
	case <-own.granted:
		return allotment, nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-expired:
		err = ErrOverloaded
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if own.queued() {
		p.dequeue(own)
	} else {
		p.add(allotment, -own.amount) // it was granted meanwhile
	}
	p.reconsider(allotment.taker)
	return nil, err
}

// TryTake is Take for a caller who would rather do without than wait. It returns nil then.
func (p *Pool) TryTake(ctx context.Context, amount int64) *Allotment {
	return p.tryTake(UserOf(ctx), amount)
}

func (p *Pool) tryTake(user uint32, amount int64) *Allotment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	allotment := p.newAllotment(user, amount)
	if !p.grantAtOnce(allotment) {
		return nil
	}
	return allotment
}

// Count records an amount that is in use already, so that later takes wait for it. See Pool for debts.
func (p *Pool) Count(ctx context.Context, amount int64) *Allotment {
	user := UserOf(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	allotment := p.newAllotment(user, 0)
	allotment.amount = amount
	p.add(allotment, amount)
	p.reconsider(allotment.taker)
	return allotment
}

// Release gives everything back. It may be called again, and on nil.
func (h *Allotment) Release() { h.Shrink(0) }

// Shrink gives back all but an amount.
func (h *Allotment) Shrink(amount int64) {
	if h == nil {
		return
	}
	defer h.inner.Shrink(amount)
	h.pool.mutex.Lock()
	defer h.pool.mutex.Unlock()
	if amount < h.amount {
		h.pool.add(h, amount-h.amount)
		h.amount = amount
		h.pool.reconsider(h.taker)
	}
}

// resize is given what newGradedPool was. It takes nothing back from those who hold more than they now could take.
func (p *Pool) resize(capacities ...int64) {
	if p.longer != nil {
		defer p.longer.resize(capacities[1:]...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacities[0]
	p.grantWaiting()
}

// LargestTake returns the most that one take counts as.
func (p *Pool) LargestTake() int64 { return max(1, p.capacity/largestTakeParts) }

// Usage returns the pool's present state.
func (p *Pool) Usage() Usage {
	var inner Usage
	if p.longer != nil {
		inner = p.longer.Usage()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Usage{Used: p.used + p.debt, Capacity: p.capacity, Waiting: p.takes + inner.Waiting}
}

// The methods below need the mutex.

func (p *Pool) newAllotment(user uint32, amount int64) *Allotment {
	if p.takers[user] == nil {
		p.takers[user] = new(taker)
	}
	return &Allotment{pool: p, taker: p.takers[user], amount: min(amount, p.LargestTake())}
}

func (p *Pool) fits(h *taker, amount int64) bool {
	return h.held+amount <= p.capacity-p.used-amount
}

func (p *Pool) add(allotment *Allotment, amount int64) {
	h := allotment.taker
	debt := max(amount, -h.debt) // what is given back pays that first
	if amount > 0 {
		p.events++
		h.served = p.events
		debt = max(0, amount-max(0, p.capacity-p.used-(h.held-h.debt))/2)
	}
	h.held, h.debt = h.held+amount, h.debt+debt
	p.used, p.debt = p.used+amount-debt, p.debt+debt
	if allotment.total != nil {
		*allotment.total += amount
	}
}

func (p *Pool) enqueue(t *take) {
	t.taker.takes.put(t)
	p.takes++
	if t.total != nil && *t.total > 0 {
		t.holding = *t.total
		at := sort.Search(len(p.growing), func(i int) bool { return p.growing[i].holding < t.holding })
		p.growing = slices.Insert(p.growing, at, t)
		t.taker.idle, p.idle = t.taker.idle+t.holding, p.idle+t.holding
	}
}

func (p *Pool) dequeue(t *take) {
	t.taker.takes.remove(t)
	p.takes--
	if t.holding > 0 {
		p.growing = slices.DeleteFunc(p.growing, func(other *take) bool { return other == t })
		t.taker.idle, p.idle = t.taker.idle-t.holding, p.idle-t.holding
	}
}

func (p *Pool) grantAtOnce(allotment *Allotment) bool {
	first := len(p.waiting) == 0 || allotment.taker.held < p.waiting[0].held
	first = first || allotment.taker.held == 0 && allotment.amount <= p.trifle
	if !first || !p.fits(allotment.taker, allotment.amount) {
		return false
	}
	p.add(allotment, allotment.amount)
	p.reorder(allotment.taker)
	return true
}

// reconsider follows any change to what a taker has or waits for.
func (p *Pool) reconsider(h *taker) {
	p.reorder(h)
	p.grantWaiting()
}

func (p *Pool) reorder(h *taker) {
	if len(h.takes) == 0 {
		p.waiting.remove(h)
	} else {
		p.waiting.put(h)
	}
}

func (p *Pool) grantWaiting() {
	for next := p.nextToGrant(); next != nil; next = p.nextToGrant() {
		p.dequeue(next)
		p.add(next.Allotment, next.amount)
		p.reorder(next.taker)
		close(next.granted)
	}
}

func (p *Pool) nextToGrant() *take {
	if len(p.waiting) > 0 && p.fits(p.waiting[0], p.waiting[0].takes[0].amount) {
		return p.waiting[0].takes[0]
	}
	// Those that have got furthest end first, so that few are half done at once. None waits for another user's own share.
	var passed []*taker
	for _, t := range p.growing {
		switch inUse := t.taker.held - t.taker.idle; {
		case slices.Contains(passed, t.taker):
		case inUse+t.amount <= p.capacity-(p.used+p.debt-p.idle)-t.amount:
			return t
		case inUse <= 0:
			return nil
		default:
			passed = append(passed, t.taker)
		}
	}
	return nil
}
