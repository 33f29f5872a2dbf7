package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

const (
	testHolders = 5
	leastWidth  = leastScansPerCore * testHolders
)

var cohortJob = Demand{Dataset: 1, Holders: testHolders, IsCohort: true}

// ushers is a network of nodes with one core, in which each call takes a millisecond.
type ushers struct {
	t       *testing.T
	view    catalog.View
	servers []func(context.Context, transport.NodeID, []byte) ([]byte, error)
	windows []*ClusterWindow
	// Calls to the nodes from firstLost on fail, though none is known to be silent.
	firstLost atomic.Uint32
}

func withUshers(t *testing.T, test func(*ushers)) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 4
		u := &ushers{t: t}
		u.firstLost.Store(nodes + 1)
		for id := range transport.NodeID(nodes) {
			u.view.Nodes = append(u.view.Nodes, catalog.Node{ID: id + 1, State: catalog.Active})
			u.windows = append(u.windows, NewClusterWindow(u, func() *catalog.View { return &u.view }, NewCores(1)))
		}
		test(u)
		time.Sleep(time.Minute)
	})
}

func (*ushers) Silent(transport.NodeID) bool { return false }

func (u *ushers) Serve(_ transport.Kind, serve func(context.Context, transport.NodeID, []byte) ([]byte, error)) {
	u.servers = append(u.servers, serve)
}

func (u *ushers) Call(ctx context.Context, to transport.NodeID, _ transport.Kind, payload []byte) ([]byte, error) {
	if time.Sleep(time.Millisecond); uint32(to) >= u.firstLost.Load() {
		return nil, transport.ErrUnreachable
	}
	return u.servers[to-1](ctx, 0, payload)
}

// fill takes places for ever new users, through all nodes in turn, until none is free.
func (u *ushers) fill() (places []*Place) {
	for user := uint32(1000); ; user++ {
		place, isFull := u.windows[int(user)%len(u.windows)].TryEnter(For(u.t.Context(), user), cohortJob)
		if isFull {
			return places
		} else if place == nil {
			u.t.Fatal("no usher has answered")
		}
		places = append(places, place)
	}
}

// run is a job that waits for a place, and then takes a second, in which it meets a queue.
func (u *ushers) run(ctx context.Context, user uint32, queue int64) (waited time.Duration) {
	began := time.Now()
	place, _ := u.windows[int(user)%len(u.windows)].Enter(For(ctx, user), cohortJob)
	if waited = time.Since(began); place != nil {
		NoteQueue(place.Keep(ctx), queue)
		time.Sleep(time.Second)
		place.Leave()
	}
	return waited
}

func TestAPlaceLapsesUnlessItsJobIsCharged(t *testing.T) {
	withUshers(t, func(u *ushers) {
		places := u.fill()
		if len(places) != leastWidth-1 { // which the pool keeps free
			u.t.Fatalf("all nodes together got %d places", len(places))
		}
		for _, place := range places[10:] {
			place.Keep(u.t.Context())
			defer place.Leave()
		}
		time.Sleep(time.Hour)
		if free := len(u.fill()); free != 10 {
			u.t.Errorf("%d places have lapsed, of 10", free)
		}
	})
}

func TestAJobIsRefusedOnceItMayQueueNoLonger(t *testing.T) {
	withUshers(t, func(u *ushers) {
		for _, place := range u.fill() {
			place.Keep(u.t.Context())
			defer place.Leave()
		}
		began := time.Now()
		ctx := context.WithValue(u.t.Context(), callerKey{}, &caller{user: 1, queueUntil: began.Add(time.Second)})
		if place, err := u.windows[0].Enter(ctx, cohortJob); place != nil || !errors.Is(err, ErrClusterFull) || time.Since(began) != leastWaitForPlace {
			u.t.Errorf("after %v the job has the place %v, and %v", time.Since(began), place, err)
		}
	})
}

func TestJobsTurnToTheNextUsherAndThenGoAhead(t *testing.T) {
	withUshers(t, func(u *ushers) {
		u.fill()
		u.firstLost.Store(3)
		if free := len(u.fill()); free != leastWidth-1 {
			u.t.Errorf("the third usher gave %d places", free)
		}
		u.firstLost.Store(1)
		if place, err := u.windows[0].Enter(u.t.Context(), cohortJob); place != nil || err != nil {
			u.t.Errorf("with no usher a job has the place %v, and %v", place, err)
		}
	})
}

func TestTheWindowIsWideOnlyWhileItIsUsedAndQueuesAreShort(t *testing.T) {
	withUshers(t, func(u *ushers) {
		widthAfter := func(clients uint32, queue int64) int {
			var jobs sync.WaitGroup
			ctx, cancel := context.WithTimeout(u.t.Context(), 10*time.Minute)
			defer cancel()
			for user := range clients {
				jobs.Go(func() {
					for ctx.Err() == nil {
						u.run(ctx, user, queue)
					}
				})
			}
			jobs.Wait()
			defer time.Sleep(2 * placeLease)
			return len(u.fill())
		}
		for _, step := range []struct {
			clients uint32
			queue   int64
			isWide  bool
		}{{200, longQueue, true}, {200, longQueue + 1, false}, {200, 0, true}, {10, 0, false}} {
			if width := widthAfter(step.clients, step.queue); step.isWide && width < 200 || !step.isWide && width > leastWidth {
				u.t.Errorf("after %+v the window has %d places", step, width)
			}
		}
	})
}

func TestALightUserPassesAFloodAndNewJobsPassItsBacklog(t *testing.T) {
	withUshers(t, func(u *ushers) {
		var jobs sync.WaitGroup
		defer jobs.Wait()
		for i := range uint32(100 * leastWidth) {
			jobs.Go(func() { u.run(u.t.Context(), 1+i%10, longQueue+1) })
		}
		time.Sleep(time.Second / 2)
		if waited := u.run(u.t.Context(), 100, 0); waited > time.Second {
			u.t.Errorf("a light user waited for %v", waited)
		}
		time.Sleep(lateTime)
		if waited := u.run(u.t.Context(), 1, 0); waited > time.Second {
			u.t.Errorf("a new job of a heavy user waited for %v", waited)
		}
	})
}

func TestSlowShortJobsKeepTheWindowNarrow(t *testing.T) {
	withUshers(t, func(u *ushers) {
		for range 3 {
			var jobs sync.WaitGroup
			for _, place := range u.fill() {
				jobs.Go(func() {
					NoteQueue(place.Keep(u.t.Context()), 0)
					time.Sleep(slowTime)
					place.Leave()
				})
			}
			jobs.Wait()
			time.Sleep(time.Second)
		}
		if width := len(u.fill()); width >= leastWidth {
			u.t.Errorf("the window has %d places", width)
		}
	})
}

func TestABacklogDrainsQuicklyOnlyWhileQueuesAreShort(t *testing.T) {
	for _, queue := range []int64{lullQueue, lullQueue + 1} {
		withUshers(t, func(u *ushers) {
			const jobs, seconds = 100 * leastWidth, 20
			var backlog sync.WaitGroup
			var late atomic.Int64
			ctx, cancel := context.WithTimeout(u.t.Context(), lateTime+seconds*time.Second)
			defer cancel()
			for user := range uint32(jobs) {
				backlog.Go(func() {
					if u.run(ctx, user, queue) > lateTime && ctx.Err() == nil {
						late.Add(1)
					}
				})
			}
			backlog.Wait()
			if paced := int64(seconds * time.Second / longestLullWait); late.Load() < paced/2 || late.Load() > paced != (queue == lullQueue) {
				u.t.Errorf("%d latecomers got in past queues of %d", late.Load(), queue)
			}
		})
	}
}
