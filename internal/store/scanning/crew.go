package scanning

import (
	"context"
	"runtime"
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
	// A longer quantum has lost its processor meanwhile. If all that counted, a busy machine would bring the work nearer to its allowance.
	longestQuantum = 3 * admission.Quantum
)

// A Crew hides the time of work that follows rows for which nobody has paid. Its seats hold turns on the cores, and spin whenever
// they have no task. They leave when their time adds up to the allowance, or if the work has not ended by then, to the first
// of 2, 4 and 8 allowances by which it has. journal/slabs-in-nodes.md has the argument.
type Crew struct {
	Cores     *admission.Cores
	Progress  *Progress
	Seats     int
	Allowance time.Duration // must follow from no row

	tasks chan func(proceed func() bool)
	ended chan struct{} // is closed when the work has

	mutex       sync.Mutex
	used, limit time.Duration
	isOver      bool
}

// Run calls work, which gives all that it computes to Do, and waits for disks and nodes by itself. A failure takes as long as a success.
// The time counts against the context's user.
func (c *Crew) Run(ctx context.Context, work func() error) error {
	c.tasks, c.ended, c.limit = make(chan func(func() bool)), make(chan struct{}), c.Allowance
	began := time.Now()
	var seats sync.WaitGroup
	for range c.Seats {
		seats.Go(func() { c.sit(ctx) })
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

func (c *Crew) sit(ctx context.Context) {
	turn := c.Cores.Turn(ctx)
	defer turn.End()
	var p *pace
	counted, spins := time.Duration(0), c.Allowance > 0
	pause := func(time.Duration) error {
		spins, counted = c.count(min(p.worked-counted, longestQuantum)), p.worked
		runtime.Gosched()
		return turn.Yield(c.Allowance + admission.Quantum)
	}
	begin := func() {
		err := turn.Yield(c.Allowance + admission.Quantum)
		p, counted = startPace(c.Progress, c.Allowance, pause), 0
		p.err = err
	}
	for begin(); p.proceed() && spins; {
		select {
		case task := <-c.tasks:
			task(p.proceed)
		default:
			spin(about(spinStep))
			runtime.Gosched() // or else the goroutines that read for it would wait for a processor
		}
	}
	for {
		turn.End()
		select {
		case task := <-c.tasks:
			begin()
			task(p.proceed)
		case <-c.ended:
			return
		}
	}
}

// count adds some time of one seat, and reports whether the seats should go on spinning.
func (c *Crew) count(worked time.Duration) (spins bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.used += worked; c.used >= c.limit && c.limit <= mostAllowances*c.Allowance && !c.isOver {
		select {
		case <-c.ended:
			c.isOver = true
		default:
			c.limit *= 2
		}
	}
	return !c.isOver && c.Allowance > 0 && c.limit <= mostAllowances*c.Allowance
}

// Overran reports, after Run, whether the work outlasted its allowance.
func (c *Crew) Overran() bool { return c.limit > c.Allowance }
