package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func as(t *testing.T, user uint32) context.Context { return For(t.Context(), user) }

func TestEachGreedyUserLeavesRoomForTheNext(t *testing.T) {
	p := NewPool(1024)
	for user, want := range []int{512, 256, 128, 64} {
		taken := 0
		for p.TryTake(as(t, uint32(user)), 1) != nil {
			taken++
		}
		if taken != want {
			t.Errorf("user %d took %d, want %d", user, taken, want)
		}
	}
}

func TestAUsersLargestTakesLeaveRoomForTheirSmallOnes(t *testing.T) {
	p, taken := NewPool(1000), 0
	for p.TryTake(as(t, 1), 1000) != nil {
		taken++
	}
	if small := p.TryTake(as(t, 1), 1); taken != 2 || small == nil {
		t.Errorf("after %d large takes, a small one got %v", taken, small)
	}
}

func TestWhoeverHoldsLeastGoesFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(100)
		p.Count(as(t, 1), 10)
		p.capacity = 0
		var order []int64
		for _, c := range []struct {
			user   uint32
			amount int64
		}{{1, 9}, {1, 2}, {2, 15}, {3, 14}} {
			go func() {
				if _, err := p.Take(as(t, c.user), c.amount); err == nil {
					order = append(order, c.amount)
				}
			}()
			synctest.Wait()
		}
		for range 100 {
			p.mutex.Lock()
			p.capacity++
			p.grantWaiting()
			p.mutex.Unlock()
			synctest.Wait()
		}
		if want := []int64{15, 14, 9, 2}; !slices.Equal(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}

func TestRepliesThatOverdrawThePoolHoldUpOnlyTheirUser(t *testing.T) {
	p := NewPool(1000)
	replies := []*Allotment{p.Count(as(t, 1), 700), p.Count(as(t, 1), 700), p.Count(as(t, 2), 2000)}
	own, others := p.TryTake(as(t, 1), 1), p.TryTake(as(t, 3), 100)
	if own != nil || others == nil {
		t.Errorf("its own user got %v, and another %v", own, others)
	}
	for _, allotment := range append(replies, others) {
		allotment.Release()
	}
	if p.used != 0 || p.debt != 0 {
		t.Errorf("%d is still used, and %d owed", p.used, p.debt)
	}
}

func TestRequestsThatFillThePoolAndNeedMoreFinishInTurn(t *testing.T) {
	for _, users := range []uint32{1, 60} {
		synctest.Test(t, func(t *testing.T) {
			c := newController()
			capacity := c.Memory.capacity
			var requests sync.WaitGroup
			for i := range uint32(60) {
				requests.Go(func() {
					ctx, request, _ := c.Enter(t.Context(), Arrival{User: 1 + i%users, Wait: time.Hour})
					defer request.Leave()
					first, _ := c.Memory.Take(ctx, capacity/20)
					defer first.Release()
					ctx, end := c.Outlive(ctx, t.Context())
					defer end()
					ctx, cancel := context.WithTimeout(ctx, time.Hour)
					defer cancel()
					for _, more := range []int64{capacity / 20, capacity / 5} {
						time.Sleep(time.Second)
						if err := c.Reserve(ctx, more); err != nil || c.Memory.Usage().Used > 3*capacity {
							t.Errorf("with %d users: %v, at %+v", users, err, c.Memory.Usage())
						}
					}
				})
			}
			requests.Wait()
			if p := c.Memory; p.used != 0 || p.debt != 0 || p.idle != 0 {
				t.Errorf("%d is still used, %d owed and %d idle", p.used, p.debt, p.idle)
			}
		})
	}
}

func TestATakeQueuesForAsLongAsItsCallerOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController()
		c.Memory.Count(as(t, 1), c.Memory.Usage().Capacity/2)
		for offered, want := range map[time.Duration]time.Duration{0: LeastQueueing, 30 * time.Second: 30 * time.Second} {
			ctx, request, _ := c.Enter(t.Context(), Arrival{User: 1, Wait: offered})
			start := time.Now()
			if err := c.Reserve(ctx, 1); err != ErrOverloaded || time.Since(start) != want {
				t.Errorf("offered %v: got %v after %v", offered, err, time.Since(start))
			}
			request.Leave()
		}
		if err := c.Reserve(as(t, 2), 1<<20); err != nil {
			t.Errorf("another user got %v", err)
		}
	})
}

func TestAPoolLosesNothingWhateverIsCancelledOrResized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(40)
		var takers sync.WaitGroup
		for i := range 500 {
			takers.Go(func() {
				ctx, cancel := context.WithTimeout(as(t, uint32(i%7)), rand.N(50*time.Second))
				defer cancel()
				if i%2 == 0 {
					ctx = as(t, uint32(i%7))
				}
				allotment, err := p.Take(ctx, 1+rand.Int64N(30))
				if err != nil && i%2 == 0 {
					t.Error(err)
				}
				time.Sleep(time.Second)
				allotment.Release()
				allotment.Release()
			})
		}
		takers.Wait()
		if usage := p.Usage(); usage.Used != 0 || usage.Waiting != 0 {
			t.Errorf("got %+v", usage)
		}
	})
}

func TestAUserWhoAsksSeldomPassesThoseWithABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(2) // which has room for one take at a time
		var order []uint32
		var takers sync.WaitGroup
		for _, user := range []uint32{1, 2, 1, 2, 1, 2, 3} {
			takers.Go(func() {
				allotment, _ := pool.Take(For(t.Context(), user), 1)
				order = append(order, user)
				time.Sleep(time.Second)
				allotment.Release()
			})
			synctest.Wait()
		}
		takers.Wait()
		if want := []uint32{1, 2, 3, 1, 2, 1, 2}; !slices.Equal(order, want) {
			t.Errorf("the users were served in the order %v", order)
		}
	})
}
