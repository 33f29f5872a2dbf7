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
	// A longer quantum has lost its processor meanwhile. If all that counted, a busy machine would bring the work nearer to its allowance.
	longestQuantum = 3 * admission.Quantum
	// An allowance is counted in about so many rounds, of at most longestRound. No seat has more than leadRounds in one.
	rounds, longestRound, leadRounds = 128, 4 * time.Millisecond, 3
)

// A Crew hides the time of work that follows rows for which nobody has paid. Its seats hold turns on the cores, and spin whenever
// they have no task. They leave when each has had the allowance, or if the work has not ended by then, the first
// of 2, 4 and 8 allowances by which it has.
//
// Time counts in short rounds, each of which ends when all seats have had it. So while a busy machine holds up one seat, and the
// task that the others wait for, they use up nothing. journal/slabs-in-nodes.md has the argument.
type Crew struct {
	Cores     *admission.Cores
	Progress  *Progress
	Seats     int
	Allowance time.Duration // of each seat, which must follow from no row
	Leisure   *Leisure      // may be nil

	tasks chan func(proceed func() bool)
	ended chan struct{} // is closed when the work has

	mutex       sync.Mutex
	had         []time.Duration // by each seat, in this round
	roundEnded  chan struct{}
	used, limit time.Duration
	isOver      bool
}

// Run calls work, which gives all that it computes to Do, and waits for disks and nodes by itself. A failure takes as long as a success.
// The time counts against the context's user.
func (c *Crew) Run(ctx context.Context, work func() error) error {
	c.tasks, c.ended, c.limit = make(chan func(func() bool)), make(chan struct{}), c.Allowance
	c.had, c.roundEnded = make([]time.Duration, c.Seats), make(chan struct{})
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
	var counted, unrested time.Duration
	spins, left := c.Allowance > 0, c.Allowance*time.Duration(c.Seats)+admission.Quantum
	pause := func(time.Duration) error {
		worked := min(p.worked-counted, longestQuantum)
		counted, unrested = p.worked, unrested+worked
		if others := c.count(seat, worked); others != nil {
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
		runtime.Gosched()
		return turn.Yield(left)
	}
	begin := func() {
		err := turn.Yield(left)
		p, counted = startPace(c.Progress, c.Allowance, pause), 0
		p.err = err
	}
	defer c.Leisure.sit()()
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

// count adds some time of one seat. If that is now too far ahead of another, it returns a channel that is closed when it may go on.
func (c *Crew) count(seat int, worked time.Duration) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.spinsLocked() {
		return nil
	}
	c.had[seat] += worked
	round, least := max(admission.Quantum, min(c.Allowance/rounds, longestRound)), slices.Min(c.had)
	if least < round {
		if c.had[seat] >= leadRounds*round {
			return c.roundEnded
		}
		return nil
	}
	clear(c.had)
	close(c.roundEnded)
	if c.used, c.roundEnded = c.used+least, make(chan struct{}); c.used >= c.limit {
		select {
		case <-c.ended:
			c.isOver = true
		default:
			c.limit *= 2
		}
	}
	return nil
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
