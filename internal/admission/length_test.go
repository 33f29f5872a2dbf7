package admission

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"
)

func TestShorterWorkFindsRoomHoweverMuchLongerWorkWaits(t *testing.T) {
	for _, amount := range []int64{1, 30, 500, 1000, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			const room, capacity = 1000, 8000
			p := newPoolKeeping(room, capacity)
			ctx, cancel := context.WithCancel(t.Context())
			for _, length := range []Length{Long, Medium} {
				for i := range uint32(2 * capacity / min(amount, room)) {
					go func() {
						held, _ := p.TakeFor(For(ctx, 1+i%40), length, amount)
						<-ctx.Done()
						held.Release()
					}()
				}
				synctest.Wait()
				for _, user := range []uint32{1, 100} {
					held := p.TryTakeFor(For(ctx, user), length-1, room/4)
					if held.Release(); held == nil {
						t.Errorf("beside takes of %d and length %d, user %d finds no room in %+v", amount, length, user, p.Usage())
					}
				}
			}
			cancel()
			synctest.Wait()
			for part := p; part != nil; part = part.longer {
				if usage := part.Usage(); usage.Used != 0 || usage.Waiting != 0 {
					t.Errorf("a part is left with %+v", usage)
				}
			}
		})
	}
}

func TestLongPlanningLeavesRoomForShortPlanning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finish, steppedAside := newController(), make(chan struct{}), make(chan struct{}, 400)
		for user := range uint32(cap(steppedAside)) {
			ctx := OnStepAside(as(t, 1+user), func() { steppedAside <- struct{}{} })
			go func() {
				_ = c.Plan(ctx, func(p *Planning) error {
					err := p.Compute(2*mostShortPlanning, func() {})
					if err == nil {
						<-finish
					}
					return err
				})
			}()
		}
		time.Sleep(time.Minute)
		if err := c.Plan(as(t, 1000), (*Planning).Pause); err != nil || len(steppedAside) != cap(steppedAside) {
			t.Errorf("a short plan ends with %v, and %d long ones have stepped aside", err, len(steppedAside))
		}
		close(finish)
		time.Sleep(time.Minute)
	})
}

func TestLongJobsLeaveMostOfTheClustersWindow(t *testing.T) {
	withUshers(t, func(u *ushers) {
		long := cohortJob
		long.Time = time.Minute
		for user := range uint32(2 * leastWidth) {
			u.windows[0].TryEnter(For(u.t.Context(), user), long)
		}
		if free := len(u.fill()); free < 2*leastWidth/3 {
			u.t.Errorf("%d places are left", free)
		}
	})
}

func TestAnUsherTakesTheCallsOfRelease6(t *testing.T) {
	payload, _ := binary.Append(nil, binary.BigEndian, placeCall{Verb: takeIfFree, LeastWidth: leastWidth})
	if reply, err := newUsher().serve(t.Context(), 0, payload[:len(payload)-1]); len(reply) > 0 || err != nil {
		t.Errorf("the reply is %q, with %v", reply, err)
	}
}

func TestUsersWithLongWorkShareOneTurnAmongShortPlans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		for user := range uint32(20) {
			if _, err := c.Window(as(t, 1+user), Long, 0); err != nil {
				t.Fatal(err)
			}
			for range 100 {
				go func() { _, _ = c.takePlanner(as(t, 1+user), Short) }()
			}
		}
		synctest.Wait()
		if c.planners.TryTake(as(t, 100), 1) == nil {
			t.Errorf("another user finds no room in %+v", c.planners.Usage())
		}
	})
}

func TestAReadPassesALineOfLargeReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		for user := range uint32(40) {
			go func() { _, _ = c.Memory.Take(as(t, 1+user), c.Memory.LargestTake()) }()
		}
		synctest.Wait()
		if c.Memory.TryTake(as(t, 100), readBytes) == nil {
			t.Errorf("it finds no room in %+v", c.Memory.Usage())
		}
	})
}
