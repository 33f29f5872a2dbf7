package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWindowLetsAJobInOnlyWhenAnotherEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, admitted := newController(), make(chan *Allotment, 1000)
		for user := range uint32(cap(admitted)) {
			go func() {
				if place, err := c.Window(as(t, 1+user), Short, 100); err == nil {
					admitted <- place
				}
			}()
		}
		synctest.Wait()
		full := int(windowPlaces(c.config)) - 1 // the last place is never given
		if len(admitted) != full {
			t.Fatalf("%d jobs got in, and the window is %+v", len(admitted), c.window.Usage())
		}
		(<-admitted).Release()
		synctest.Wait()
		if len(admitted) != full {
			t.Errorf("%d jobs are under way after one has ended", len(admitted))
		}
	})
}

func TestFewLongPlansAreMadeAtOnceAndShortOnesNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finish := newController(), make(chan struct{})
		var underWay, ended atomic.Int64
		const plans = 700
		for range plans {
			go func() {
				err := c.Plan(as(t, 1), func(p *Planning) error {
					if err := p.Pause(); err != nil {
						return err
					}
					p.End()
					underWay.Add(1)
					<-finish
					return nil
				})
				if err == nil {
					ended.Add(1)
				}
			}()
		}
		synctest.Wait()
		if half := c.planners.Usage().Capacity / 2; underWay.Load() != half {
			t.Errorf("one user has %d long plans under way, want %d", underWay.Load(), half)
		}
		if err := c.Plan(as(t, 1), func(p *Planning) error { return p.Compute(trivialWork, func() {}) }); err != nil {
			t.Error(err)
		}
		close(finish)
		synctest.Wait()
		if ended.Load() != plans {
			t.Errorf("%d of %d plans were made", ended.Load(), plans)
		}
	})
}

func TestOnlyOneLargePlanIsMadeAtOnceOnASmallNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finish := New(Config{Cores: 8, Processors: 8, MemoryBytes: 1 << 30, Descriptors: 1000}), make(chan struct{})
		var underWay atomic.Int64
		for user, estimate := range []time.Duration{time.Second, time.Second, time.Second, 100 * time.Millisecond} {
			go func() {
				err := c.Plan(as(t, uint32(user+1)), func(p *Planning) error {
					if err := p.Compute(estimate, func() {}); err != nil {
						return err
					}
					underWay.Add(int64(estimate))
					<-finish
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			}()
		}
		time.Sleep(time.Minute)
		if got := time.Duration(underWay.Load()); got != 1100*time.Millisecond {
			t.Errorf("plans of %v are under way, want one large one and the small one", got)
		}
		close(finish)
		if time.Sleep(time.Minute); time.Duration(underWay.Load()) != 3100*time.Millisecond {
			t.Error("some plans were never made")
		}
	})
}

func TestLargeScansWaitForTheirWholeMemoryAndOneUserLeavesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, running := newController(), make(chan func(), 4)
		for i, user := range []uint32{1, 1, 2, 3} {
			go func() {
				if release, err := c.TakeForScan(as(t, user), Short, c.MostScanBytes()); err == nil {
					running <- release
				}
			}()
			if synctest.Wait(); len(running) != 1+i/2 {
				t.Fatalf("%d of %d scans run", len(running), i+1)
			}
		}
		for range cap(running) {
			(<-running)()
		}
	})
}

func TestJobsThatNeedMostOfTheMemoryRunOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, running := newController(), make(chan *Allotment, 3)
		for user := range uint32(cap(running)) {
			go func() {
				allotment, _ := c.TakeGiant(as(t, 1+user), Relaying, c.Memory.capacity)
				running <- allotment
			}()
		}
		for range cap(running) {
			if synctest.Wait(); len(running) != 1 {
				t.Fatalf("%d run at once", len(running))
			}
			scan, _ := c.TakeGiant(as(t, 9), Scanning, c.Memory.capacity) // which a relay may be waiting for
			scan.Release()
			if _, err := c.TakeGiant(as(t, 9), Relaying, c.Memory.LargestTake()); err != nil {
				t.Errorf("a smaller job got %v", err)
			}
			(<-running).Release()
		}
	})
}

func TestAShortPlanDoesNotWaitOutAWideScansStint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, planned := newController(), new(atomic.Bool)
		c.Cores = NewCores(1)
		scan := c.Cores.Turn(as(t, 1))
		defer scan.End()
		_ = scan.Yield(time.Second)
		go func() { planned.Store(c.Plan(as(t, 2), (*Planning).Pause) == nil) }()
		time.Sleep(Quantum)
		_ = scan.Yield(time.Second)
		if synctest.Wait(); !planned.Load() {
			t.Error("the scan kept its core")
		}
	})
}
