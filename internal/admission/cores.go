package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/bug"
)

const (
	// Quantum is how long work should keep a core before it offers it to others.
	Quantum = 250 * time.Microsecond
	// horizon is how far a user's short work may get ahead of others' long work.
	horizon = 10 * time.Millisecond
	// Among one user's work, the longer lets later arrivals pass for this many times its own length.
	// Short work does so for at most mostOvertaking, or a busy user's job would pay and then outlast its request.
	overtakingFactor, mostOvertaking = 100, time.Second
	// Work below trivialWork costs less than passing a core on would.
	trivialWork = 150 * time.Microsecond
	// Work above longWork that cannot pause would be felt by whoever waits for its core.
	longWork = time.Millisecond
	// Work that moves to another core must fill that core's cache again, which takes a count of patients
	// longer than a Quantum. So it keeps its core for a whole stint, unless work of at most briefWork waits.
	stint, briefWork = 5 * time.Millisecond, 2 * time.Millisecond
)

// Cores lends a fixed number of turns on the processor to work that runs on its
// caller's goroutine, and offers the core again after each Quantum.
//
// The next core goes to the user with the smallest sum of the time that they have
// had and the time that their next piece of work needs, up to a horizon. So users
// share the cores equally however many jobs each has, and a narrow job waits for
// a quantum or two whatever else is queued.
type Cores struct {
	count     int
	givesWay  bool        // see Config.FillsMachine
	contended atomic.Bool // whether any turn waits
	// long admits the work that cannot pause, to all of the cores but one.
	long    *Cores
	company company

	mutex   sync.Mutex
	idle    int // 0 if any turn waits
	users   map[uint32]*coreUser
	waiting queue[*coreUser] // those with turns
	turns   int              // that wait
	brief   int              // of those, the ones with at most briefWork left
	// floor is the least that a user counts as having had, so that idleness earns
	// no credit. ceiling is the most that anybody has had.
	floor, ceiling time.Duration
}

type coreUser struct {
	place
	id    uint32
	had   time.Duration // while others were waiting
	turns queue[*Turn]
	share share // not guarded by the cores' mutex
}

func (u *coreUser) rank() time.Duration         { return u.had + min(u.turns[0].left, horizon) }
func (u *coreUser) before(other *coreUser) bool { return u.rank() < other.rank() }

// Turn is one piece of work's use of a core. Only one goroutine may use it.
type Turn struct {
	place
	cores   *Cores
	ctx     context.Context
	user    *coreUser // nil until it first asks for a core
	arrived time.Time
	left    time.Duration // an estimate of the work left
	since   time.Time     // when its quantum began, or zero if it has no core
	held    time.Duration // for which it has kept its core while others waited
	granted chan struct{}
	// unbroken is the estimate of work that cannot pause. Above longWork, the user's share has paid for it already.
	unbroken time.Duration
	// A convoy's turn is shared. It spends from no share as it goes, and only adds up what is owed.
	isShared bool
	owed     time.Duration
}

func (t *Turn) due() time.Time {
	return t.arrived.Add(min(overtakingFactor*t.left, max(mostOvertaking, overtakingFactor*(t.left-mostShortTime))))
}

func (t *Turn) before(other *Turn) bool { return t.due().Before(other.due()) }

// NewCores returns this many idle cores.
func NewCores(count int) *Cores {
	newCores := func(count int) *Cores { return &Cores{count: count, idle: count, users: map[uint32]*coreUser{}} }
	c := newCores(count)
	c.long = newCores(max(1, count-1))
	return c
}

// Turn returns a turn for the context's user. It has no core before Yield.
func (c *Cores) Turn(ctx context.Context) *Turn { return &Turn{cores: c, ctx: ctx} }

// Yield returns once the turn has a core for a quantum, letting those go first who
// should. left estimates the work that remains. It fails only with the context's
// cause, and the turn then has no core.
func (t *Turn) Yield(left time.Duration) error {
	if t.ctx.Err() != nil {
		t.End()
		return context.Cause(t.ctx)
	}
	t.giveWay()
	c, now := t.cores, time.Now()
	if t.user == nil {
		t.user, t.arrived = c.userOf(UserOf(t.ctx)), now
	}
	if rest := t.count(now); rest > 0 {
		t.release(now)
		if err := t.user.share.rest(t.ctx, rest); err != nil {
			return err
		}
		now = time.Now()
	}
	if !t.since.IsZero() && !c.contended.Load() {
		t.since = now
		return nil
	}
	c.mutex.Lock()
	if t.held += t.used(now); !t.since.IsZero() && t.held < stint && c.brief == 0 {
		t.endSlice(now)
		c.mutex.Unlock()
		t.since = now
		return nil
	}
	t.giveBack(now)
	if c.idle > 0 && c.turns == 0 {
		c.idle--
		c.mutex.Unlock()
		t.since = now
		return nil
	}
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	t.left, t.user.had = left, max(t.user.had, c.floor)
	t.user.turns.put(t)
	c.countWaiting(t, 1)
	c.reorder(t.user)
	c.grant()
	c.mutex.Unlock()
	return t.await()
}

// giveWay ends the kernel's slice with the quantum. The time that other threads then take is not the turn's.
func (t *Turn) giveWay() {
	if t.cores.givesWay && !t.since.IsZero() {
		began := time.Now()
		yieldProcessor()
		t.since = t.since.Add(time.Since(began))
	}
}

func (t *Turn) await() error {
	select {
	case <-t.granted:
		// Go runs a woken goroutine next, ahead of those that the network has woken.
		// Without this, scans would pass the cores round and no request be read.
		runtime.Gosched()
		t.since = time.Now()
		return nil
	case <-t.ctx.Done():
	}
	c := t.cores
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.queued() {
		t.user.turns.remove(t)
		c.countWaiting(t, -1)
		c.reorder(t.user)
	} else {
		<-t.granted
		c.idle++
	}
	c.grant()
	return context.Cause(t.ctx)
}

// End gives the core back, if the turn has one. It may Yield again later.
func (t *Turn) End() {
	if !t.since.IsZero() {
		now := time.Now()
		t.count(now)
		t.release(now)
	}
}

// count spends the quantum that has ended from the user's share, and returns how long they must rest.
func (t *Turn) count(now time.Time) time.Duration {
	if t.isShared {
		t.owed += t.used(now)
		return 0
	}
	if t.unbroken > longWork || t.user.id == Builders { // jobs wait for a build, so it takes its fair turns but never rests
		return 0
	}
	return t.user.share.spend(now, t.cores.shareOf(t.used(now)))
}

// used returns what the turn's quantum counts as. One that outlasts what its work can take has waited
// for the kernel, the disk or the machine's host, and its user must not be held back for that.
func (t *Turn) used(now time.Time) time.Duration {
	if t.since.IsZero() {
		return 0
	}
	return min(now.Sub(t.since), max(longWork, t.unbroken))
}

// shareOf returns what this much time on one core uses of a share.
func (c *Cores) shareOf(used time.Duration) time.Duration {
	return used * coreParts / time.Duration(c.count)
}

func (t *Turn) release(now time.Time) {
	c := t.cores
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.giveBack(now)
	c.grant()
	if c.idle == c.count {
		c.floor = c.ceiling // nobody is owed anything
	}
}

// Borrow returns a turn that has a core which nobody wanted, or nil. It should
// end as soon as the cores are Contended.
func (c *Cores) Borrow(ctx context.Context) *Turn {
	user, now := c.userOf(UserOf(ctx)), time.Now()
	if user.share.spend(now, 0) > 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idle == 0 {
		return nil
	}
	c.idle--
	return &Turn{cores: c, ctx: ctx, user: user, arrived: now, since: now}
}

// Contended reports whether any work waits for a core.
func (c *Cores) Contended() bool { return c.contended.Load() }

// Count returns the number of cores.
func (c *Cores) Count() int { return c.count }

// Compute runs work that cannot pause, and is estimated to take this long. It
// fails with the context's cause if the work has not begun, and with a *bug.Error if it panics.
func (c *Cores) Compute(ctx context.Context, estimate time.Duration, work func()) (err error) {
	defer bug.Catch(&err)
	return c.compute(ctx, estimate, work)
}

func (c *Cores) compute(ctx context.Context, estimate time.Duration, work func()) error {
	if estimate > longWork {
		// It is counted beforehand, or many would begin before the first was counted.
		share := &c.userOf(UserOf(ctx)).share
		if err := share.rest(ctx, share.spend(time.Now(), c.shareOf(estimate))); err != nil {
			return err
		}
		long := &Turn{cores: c.long, ctx: ctx, unbroken: estimate}
		if err := long.Yield(estimate); err != nil {
			return err
		}
		defer long.End()
	}
	// A single core stays with the work that can pause.
	if estimate > trivialWork && (estimate <= longWork || c.count > 1) {
		turn := &Turn{cores: c, ctx: ctx, unbroken: estimate}
		if err := turn.Yield(estimate); err != nil {
			return err
		}
		defer turn.End()
	}
	work()
	return nil
}

// Usage returns the cores' present state.
func (c *Cores) Usage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Usage{Used: int64(c.count - c.idle), Capacity: int64(c.count), Waiting: c.turns}
}

func (c *Cores) userOf(id uint32) *coreUser {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.users[id] == nil {
		c.users[id] = &coreUser{id: id, share: share{company: &c.company, line: make(chan struct{}, 1)}}
	}
	return c.users[id]
}

// The methods below need the mutex.

func (t *Turn) giveBack(now time.Time) {
	if t.since.IsZero() {
		return
	}
	t.endSlice(now)
	t.since, t.held = time.Time{}, 0
	t.cores.idle++
}

func (t *Turn) endSlice(now time.Time) {
	if c := t.cores; c.turns > 0 {
		t.user.had = max(t.user.had, c.floor) + t.used(now)
		c.ceiling = max(c.ceiling, t.user.had)
		c.reorder(t.user)
	}
}

func (c *Cores) countWaiting(t *Turn, change int) {
	if c.turns += change; t.left <= briefWork {
		c.brief += change
	}
}

func (c *Cores) reorder(u *coreUser) {
	if len(u.turns) == 0 {
		c.waiting.remove(u)
	} else {
		c.waiting.put(u)
	}
}

func (c *Cores) grant() {
	for ; c.idle > 0 && c.turns > 0; c.idle-- {
		user := c.waiting[0]
		c.floor = max(c.floor, user.rank()-horizon)
		next := user.turns[0]
		user.turns.remove(next)
		c.countWaiting(next, -1)
		c.reorder(user)
		next.granted <- struct{}{}
	}
	c.contended.Store(c.turns > 0)
}
