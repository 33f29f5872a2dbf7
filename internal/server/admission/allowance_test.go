package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// aloneAndInCompany returns how long user 1 takes over a task, before and after a job of user 2.
func aloneAndInCompany(t *testing.T, task func(context.Context, *Controller)) (alone, accompanied time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newController(), time.Now()
		task(as(t, 1), c)
		alone, start = time.Since(start), time.Now()
		job, _ := c.AdmitJob(as(t, 2), Size{})
		job.End()
		task(as(t, 1), c)
		accompanied = time.Since(start)
	})
	return alone, accompanied
}

func TestAUserInCompanyHasHalfOfTheCores(t *testing.T) {
	alone, accompanied := aloneAndInCompany(t, func(ctx context.Context, c *Controller) {
		ended := make(chan time.Duration)
		go func() { ended <- work(ctx, c.Cores, time.Second) }()
		work(ctx, c.Cores, time.Second)
		<-ended
	})
	if alone != time.Second || (accompanied-2*time.Second).Abs() > 2*coreBurst {
		t.Errorf("%v alone, and %v in company", alone, accompanied)
	}
}

func TestReadsAreSpacedOutInCompany(t *testing.T) {
	alone, accompanied := aloneAndInCompany(t, func(ctx context.Context, c *Controller) {
		for range 10 * readsPerSecond {
			end, _ := c.Read(ctx)
			end()
		}
	})
	if alone != 0 || (accompanied-10*time.Second).Abs() > 2*ledgerBurst {
		t.Errorf("%v alone, and %v in company", alone, accompanied)
	}
}

func TestOnlyLargeWritesAreSpacedOutInCompany(t *testing.T) {
	for bytes, want := range map[int]time.Duration{smallWriteBytes: 0, writtenBytesPerSecond: 10 * time.Second} {
		alone, accompanied := aloneAndInCompany(t, func(ctx context.Context, c *Controller) {
			for range 11 {
				job, _ := c.AdmitJob(ctx, Size{AnswerBytes: int64(bytes)})
				c.Stored(ctx, bytes)
				job.End()
			}
		})
		if alone != 0 || (accompanied-want).Abs() > want/10 {
			t.Errorf("writes of %d bytes: %v alone, and %v in company", bytes, alone, accompanied)
		}
	}
}

func TestAFillingDiskStopsAHeavyUserLongBeforeALightOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const disk, answer = 10 << 30, 1 << 20
		c := New(Config{Cores: 2, Processors: 3, MemoryBytes: 4 << 30, StoredBytesPerDay: DefaultStoredBytesPerDay})
		free := uint64(disk)
		for c.FollowDisk(free); c.MayStore(as(t, 1)) == nil && free > 0; c.FollowDisk(free) {
			c.Stored(as(t, 1), answer)
			free -= answer
		}
		if free < disk*9/10 {
			t.Errorf("a heavy user left %d bytes of %d", free, disk)
		}
		c.FollowDisk(0)
		c.Stored(as(t, 2), answer)
		if err := c.MayStore(as(t, 2)); err != nil {
			t.Errorf("a light user: %v", err)
		}
	})
}
