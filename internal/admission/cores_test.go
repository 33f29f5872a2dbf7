package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// work keeps a core for this long in all, a quantum at a time, and returns how long that took.
func work(ctx context.Context, c *Cores, length time.Duration) time.Duration {
	start, turn := time.Now(), c.Turn(ctx)
	defer turn.End()
	for left := length; left > 0 && turn.Yield(left) == nil; left -= Quantum {
		time.Sleep(Quantum)
	}
	return time.Since(start)
}

// flood keeps jobs of a user queued until the returned function is called.
func flood(t *testing.T, c *Cores, user uint32, jobs int, job func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(as(t, user))
	var running sync.WaitGroup
	for range jobs {
		running.Go(func() {
			for ctx.Err() == nil {
				job(ctx)
			}
		})
	}
	time.Sleep(time.Second)
	return func() {
		cancel()
		running.Wait()
		if usage := c.Usage(); usage.Used != 0 || usage.Waiting != 0 {
			t.Errorf("after the flood: %+v", usage)
		}
	}
}

func TestUsersShareTheCoresHoweverManyJobsEachHas(t *testing.T) {
	for _, floodLength := range []time.Duration{Quantum, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := NewCores(1)
			defer flood(t, c, 1, 50, func(ctx context.Context) { work(ctx, c, floodLength) })()
			if took := work(as(t, 2), c, Quantum); took > 3*Quantum {
				t.Errorf("beside jobs of %v, a narrow one took %v", floodLength, took)
			}
			if took := work(as(t, 3), c, time.Second); took > 2*time.Second+3*horizon {
				t.Errorf("beside jobs of %v, one of a second took %v", floodLength, took)
			}
		})
	}
}

func TestAUsersNarrowJobsGoFirstButDoNotStarveTheirWideOnes(t *testing.T) {
	const wide = 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := NewCores(1)
		defer flood(t, c, 1, 20, func(ctx context.Context) { work(ctx, c, time.Hour) })()
		if took := work(as(t, 1), c, Quantum); took > 3*Quantum {
			t.Errorf("a narrow job took %v", took)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		c := NewCores(1)
		defer flood(t, c, 1, 20, func(ctx context.Context) { work(ctx, c, Quantum) })()
		if took := work(as(t, 1), c, wide); took > mostOvertaking+2*wide {
			t.Errorf("a wide job took %v", took)
		}
	})
}

func TestWorkThatCannotPauseLeavesACore(t *testing.T) {
	const length = 300 * time.Millisecond
	for _, count := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			c := NewCores(count)
			compute := func(ctx context.Context) { _ = c.Compute(ctx, length, func() { time.Sleep(length) }) }
			defer flood(t, c, 1, 30, compute)()
			if took := work(as(t, 2), c, 4*Quantum); took > 4*Quantum {
				t.Errorf("%d cores: a scan took %v", count, took)
			}
			start := time.Now()
			if compute(as(t, 2)); time.Since(start) > 3*length {
				t.Errorf("%d cores: another user's computation took %v", count, time.Since(start))
			}
		})
	}
}

func TestWideJobsTakeTurnsByStints(t *testing.T) {
	const length = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, last, changes := NewCores(1), uint32(0), 0
		var running sync.WaitGroup
		for _, user := range []uint32{1, 2} {
			running.Go(func() {
				turn := c.Turn(as(t, user))
				defer turn.End()
				for left := length; left > 0 && turn.Yield(time.Hour) == nil; left -= Quantum {
					if last != user {
						last, changes = user, changes+1
					}
					time.Sleep(Quantum)
				}
			})
		}
		if running.Wait(); changes < int(length/stint)/2 || changes > int(2*length/stint)+2 {
			t.Errorf("the core changed hands %d times", changes)
		}
	})
}
