package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// busyPart returns the part of the cores that some heavy users keep busy, while another sends a job after each gap.
func busyPart(t *testing.T, heavyUsers int, gap time.Duration) (part float64) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		const cores, period, slice = 4, 20 * time.Second, time.Millisecond
		c := New(Config{Cores: cores, Processors: cores, MemoryBytes: 4 << 30, Descriptors: 1000})
		ctx, cancel := context.WithTimeout(t.Context(), period)
		defer cancel()
		submit := func(ctx context.Context) {
			place, _ := c.Window(ctx, Short, 0)
			place.Release()
		}
		var workers sync.WaitGroup
		var slices atomic.Int64
		for worker := range heavyUsers * cores {
			workers.Go(func() {
				heavy := For(ctx, uint32(2+worker%heavyUsers))
				for turn := c.Cores.Turn(heavy); turn.Yield(time.Second) == nil; slices.Add(1) {
					submit(heavy)
					time.Sleep(slice)
				}
			})
		}
		for submit(For(ctx, 1)); Sleep(ctx, gap) == nil; {
			submit(For(ctx, 1))
		}
		workers.Wait()
		part = float64(slices.Load()) * float64(slice) / float64(cores*period)
	})
	return part
}

func TestAHeavyUserIsHeldToAShareOnlyWhileALightOneSendsJobs(t *testing.T) {
	if part := busyPart(t, 1, 50*time.Millisecond); part < 0.45 || part > 0.55 {
		t.Errorf("beside a steady user, one has %.2f of the cores", part)
	}
	if part := busyPart(t, 1, 3*time.Second); part < 0.9 {
		t.Errorf("beside an occasional user, one has %.2f of the cores", part)
	}
	if part := busyPart(t, 3, 50*time.Millisecond); part < 0.98 {
		t.Errorf("beside a steady user, three have %.2f of the cores", part)
	}
}

func TestQueuedReadsAreSpacedOutAndDoNotHoldUpTheirUsersWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, heavy := newController(), as(t, 2)
		c.accountOf(1).share.noteJob()
		var reads atomic.Int64
		for range 1000 {
			go func() {
				if end, err := c.Read(heavy); err == nil {
					reads.Add(1)
					end()
				}
			}()
			synctest.Wait()
		}
		start, turn := time.Now(), c.Cores.Turn(heavy)
		if err := turn.Yield(Quantum); err != nil || time.Since(start) > 2*time.Second/readsPerShare {
			t.Errorf("work waits %v: %v", time.Since(start), err)
		}
		turn.End()
		if time.Sleep(companyTime / 2); reads.Load() > readsPerShare/4 {
			t.Errorf("%d reads ran in company", reads.Load())
		}
		if time.Sleep(companyTime); reads.Load() != 1000 {
			t.Errorf("%d reads ran once the company had gone", reads.Load())
		}
	})
}

func TestCompanyLastsWithTheNumberOfJobsAndIsNeverOnesOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		busy, other := c.accountOf(1).share, c.accountOf(2).share
		for range 1000 {
			busy.noteJob()
		}
		other.noteJob()
		now := time.Now()
		if !busy.inCompany(now) || busy.inCompany(now.Add(companyTime)) {
			t.Error("one job is not company for companyTime")
		}
		if !other.inCompany(now.Add(longestCompany-1)) || other.inCompany(now.Add(longestCompany)) {
			t.Error("many jobs are not company for longestCompany")
		}
	})
}

func TestAUserIsNotHeldBackBecauseTheMachineStalledDuringTheirSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{Cores: 1, Processors: 2, MemoryBytes: 4 << 30, Descriptors: 1000})
		for range 100 {
			c.accountOf(1).share.noteJob()
		}
		turn := c.Cores.Turn(as(t, 2))
		defer turn.End()
		for range 3 {
			if err := turn.Yield(Quantum); err != nil || c.Rested() > 0 {
				t.Errorf("the user has rested for %v: %v", c.Rested(), err)
			}
			time.Sleep(time.Second)
		}
	})
}
