package admission

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// station has convoys of three seats on one core, each of which ends when the test says.
type station struct {
	*Convoys[string]
	t     *testing.T
	left  chan departure
	ended chan string
}

type departure struct {
	turn  *Turn
	names []string
	end   chan struct{}
}

func newStation(t *testing.T) *station {
	s := &station{t: t, left: make(chan departure, 10), ended: make(chan string, 10)}
	s.Convoys = NewConvoys(NewCores(1), 3, func(turn *Turn, names []string) {
		d := departure{turn, names, make(chan struct{})}
		s.left <- d
		<-d.end
	})
	return s
}

func (s *station) send(user uint32, class int, name string) context.CancelFunc {
	ctx, cancel := context.WithCancel(For(s.t.Context(), user))
	go func() {
		if _, err := s.Ride(ctx, class, time.Second, name); errors.Is(err, context.Canceled) {
			name += " was cancelled"
		}
		s.ended <- name
	}()
	synctest.Wait()
	return cancel
}

// expect returns the one convoy that has left since the last call.
func (s *station) expect(names ...string) departure {
	s.t.Helper()
	if synctest.Wait(); len(s.left) != 1 {
		s.t.Fatalf("%d convoys have left, want one of %v", len(s.left), names)
	}
	d := <-s.left
	if !slices.Equal(d.names, names) {
		s.t.Fatalf("a convoy has %v, want %v", d.names, names)
	}
	return d
}

func (s *station) expectEnded(names ...string) {
	s.t.Helper()
	var ended []string
	for synctest.Wait(); len(s.ended) > 0; {
		ended = append(ended, <-s.ended)
	}
	if slices.Sort(ended); !slices.Equal(ended, names) {
		s.t.Fatalf("%q have returned, want %q", ended, names)
	}
}

func TestUsersTakeAConvoysSeatsInTurnAndNobodyWaitsForAnotherClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(t)
		for _, name := range []string{"a1", "a2", "a3", "a4", "a5"} {
			s.send(1, 0, name)
		}
		s.send(2, 0, "b")
		first := s.expect("a1")
		s.send(1, 1, "other class")
		close(s.expect("other class").end)
		s.expectEnded("other class")

		close(first.end)
		second := s.expect("a2", "b", "a3")
		s.expectEnded("a1")
		close(second.end)
		close(s.expect("a4", "a5").end)
		s.expectEnded("a2", "a3", "a4", "a5", "b")
	})
}

func TestItemsGatherWhileWorkWaitsForACoreButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(t)
		s.cores = NewCores(3)
		s.send(1, 0, "a")
		defer close(s.expect("a").end)
		s.send(1, 0, "b")
		defer close(s.expect("b").end)
		for range 4 {
			go func() {
				if turn := s.cores.Turn(t.Context()); turn.Yield(time.Second) == nil {
					<-t.Context().Done()
					turn.End()
				}
			}()
		}
		synctest.Wait()
		s.send(1, 0, "c")
		time.Sleep(boardingPatience)
		s.send(2, 0, "d")
		close(s.expect("c", "d").end)
	})
}

func TestASeatedRiderReturnsOnlyWithItsConvoyWhichStopsWhenAllHaveGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(t)
		s.send(1, 0, "first")
		cancelA, cancelB, cancelC := s.send(1, 0, "a"), s.send(2, 0, "b"), s.send(3, 0, "c")
		cancelB()
		s.expectEnded("b was cancelled")
		close(s.expect("first").end)
		convoy := s.expect("a", "c")

		cancelA()
		if s.expectEnded("first"); convoy.turn.Yield(time.Second) != nil {
			t.Error("one rider stopped the other's work")
		}
		cancelC()
		if s.expectEnded(); convoy.turn.Yield(time.Second) == nil {
			t.Error("the work goes on for nobody")
		}
		close(convoy.end)
		s.expectEnded("a was cancelled", "c was cancelled")
	})
}

func TestAConvoysTimeIsDividedAtItsEndAndItQueuesAsItsLightestUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(t)
		s.send(3, 0, "first")
		s.send(1, 0, "a1")
		s.send(1, 0, "a2")
		s.send(2, 0, "b1")
		close(s.expect("first").end)
		convoy := s.expect("a1", "b1", "a2")
		used := func(user uint32) time.Duration { return s.cores.userOf(user).share.ahead(time.Now()) / coreParts }
		for range 30 {
			if err := convoy.turn.Yield(time.Second); err != nil || used(1)+used(2) > 0 {
				t.Fatalf("on the way the users have used %v and %v: %v", used(1), used(2), err)
			}
			time.Sleep(time.Millisecond)
		}
		s.send(1, 0, "a3")
		s.send(2, 0, "b2")
		close(convoy.end)
		convoy = s.expect("a3", "b2")
		if used(1) != 20*time.Millisecond || used(2) != 10*time.Millisecond || UserOf(convoy.turn.ctx) != 2 {
			t.Errorf("the users have used %v and %v, and the next convoy is user %d's", used(1), used(2), UserOf(convoy.turn.ctx))
		}
		close(convoy.end)
	})
}
