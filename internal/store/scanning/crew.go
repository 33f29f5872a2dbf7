package scanning

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/bug"
)

const (
	// A crew stops spinning once it has used this many allowances, since it is then most likely waiting for a disk or another node.
	mostAllowances = 8
	// The work of such a crew ends at a multiple of overrunTick from its start.
	overrunTick = time.Second
	// A longer quantum has lost its processor meanwhile, unless its thread's own clock says otherwise. That time does not count.
	longestQuantum = 3 * admission.Quantum
	// No seat gets further ahead of the slowest than one of leadParts of the allowance, within these bounds.
	leadParts, shortestLead, longestLead = 32, 3 * time.Millisecond, 12 * time.Millisecond
)

// A Crew hides the time of work that follows rows for which nobody has paid. Its seats hold turns on the cores, and spin whenever
// they have no task. They leave when each has had the allowance, or if the work has not ended by then, the first
// of 2, 4 and 8 allowances by which it has.
//
// Only the slowest seat's time counts, and the others wait for it. So while a busy machine holds up one seat, and the task that
// the others need, they use up next to nothing. journal/busy-builds.md has the argument.
type Crew struct {
	Cores     *admission.Cores
	Progress  *Progress
	Seats     int
	Allowance time.Duration // of each seat, which must follow from no row
	Leisure   *Leisure      // may be nil

	tasks chan func(proceed func() bool)
	ended chan struct{} // is closed when the work has

	mutex       sync.Mutex
	had         []time.Duration // by each seat
	used, limit time.Duration   // used is the least of those
	// advanced is closed and replaced once used reaches nextNotice.
	advanced   chan struct{}
	nextNotice time.Duration
	isOver     bool
}

// Run calls work, which gives all that it computes to Do, and waits for disks and nodes by itself. A failure takes as long as a success.
// The time counts against the context's user.
func (c *Crew) Run(ctx context.Context, work func() error) error {
	c.tasks, c.ended, c.limit = make(chan func(func() bool)), make(chan struct{}), c.Allowance
	c.had, c.advanced = make([]time.Duration, c.Seats), make(chan struct{})
	began := time.Now()
	var seats sync.WaitGroup
	for seat := range c.Seats {
		seats.Go(func() { c.sit(ctx, seat) })
	}
	err := bug.Contained(work)()
	close(c.ended)
	seats.Wait()
	if !c.isOver && c.Allowance > 0 {
		_ = admission.Sleep(ctx, overrunTick-time.Since(began)%overrunTick) // the context's end is noticed below
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Do runs a task on one of the seats. The task should call proceed every few microseconds, and stop if that fails.
func (c *Crew) Do(task func(proceed func() bool) error) error {
	outcome := make(chan error, 1)
	c.tasks <- func(proceed func() bool) { outcome <- bug.Contained(func() error { return task(proceed) })() }
	return <-outcome
}

func (c *Crew) sit(ctx context.Context, seat int) {
	turn := c.Cores.Turn(ctx)
	defer turn.End()
	var p *pace
	var counted, unrested, unyielded time.Duration
	var clock threadClock
	spins, left := c.Allowance > 0, c.Allowance*time.Duration(c.Seats)+admission.Quantum
	pause := func(time.Duration) error {
		worked := p.worked - counted
		if worked > longestQuantum {
			worked = min(worked, max(longestQuantum, clock.sinceStart()))
		}
		counted, unrested = p.worked, unrested+worked
		had, others := c.count(seat, worked)
		for ; others != nil && ctx.Err() == nil; _, others = c.count(seat, 0) {
			c.Leisure.without(turn, func() {
				select {
				case <-others:
				case <-ctx.Done():
				}
			})
		}
		if unrested >= leisureStint {
			unrested = 0
			c.Leisure.rest(ctx, turn)
		}
		spins = c.spins()
		// Other goroutines get the processor once for each quantum that counts. Or else they could show how long the work's steps are.
		for unyielded += worked; unyielded >= admission.Quantum; unyielded -= admission.Quantum {
			runtime.Gosched()
		}
		err := turn.Yield(left + had) // so that the slowest seat is the first to get a core
		clock = startThreadClock()
		return err
	}
	begin := func() {
		err := turn.Yield(left)
		p, counted, clock = startPace(c.Progress, c.Allowance, pause), 0, startThreadClock()
		p.err = err
	}
	defer c.Leisure.sit()()
	for begin(); p.proceed() && spins; {
		select {
		case task := <-c.tasks:
			task(p.proceed)
			p.endQuantum() // so that the next task is handed in soon. Their number follows from no row.
			unyielded += admission.Quantum
		default:
			spin(about(spinStep)) // which gives way to other goroutines only as often as a task does
		}
	}
	for {
		var task func(func() bool)
		c.Leisure.without(turn, func() {
			select {
			case task = <-c.tasks:
			case <-c.ended:
			}
		})
		if task == nil {
			return
		}
		begin()
		task(p.proceed)
	}
}

// count adds some time of one seat, and returns all that it has had. If that is too far ahead, it must wait for a channel and ask again.
func (c *Crew) count(seat int, worked time.Duration) (had time.Duration, others <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.spinsLocked() {
		return 0, nil
	}
	c.had[seat] += worked
	if c.used = slices.Min(c.had); c.used >= c.limit {
		select {
		case <-c.ended:
			c.isOver = true
		default:
			c.limit *= 2
		}
	}
	lead := max(shortestLead, min(c.Allowance/leadParts, longestLead))
	if c.used >= c.nextNotice || !c.spinsLocked() {
		close(c.advanced)
		c.advanced, c.nextNotice = make(chan struct{}), c.used+lead/4
	}
	if c.spinsLocked() && c.had[seat] >= c.used+lead {
		others = c.advanced
	}
	return c.had[seat], others
}

func (c *Crew) spins() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spinsLocked()
}

func (c *Crew) spinsLocked() bool {
	return !c.isOver && c.Allowance > 0 && c.limit <= mostAllowances*c.Allowance
}

// Allowances returns, after Run, how many the crew took: 1, 2, 4 or 8, or else 16 if the work outlasted those.
func (c *Crew) Allowances() int { return int(max(1, c.limit/max(1, c.Allowance))) }
