package core

import (
	"testing"
	"time"

	"ration/internal/cluster/transport"
)

const ms = time.Millisecond

// live gives a node some seconds in which each waking and each sync take these times.
func (s *slowness) live(seconds int, waking, sync time.Duration) {
	start := s.periodStart
	for passed := TickInterval; passed <= time.Duration(seconds)*time.Second; passed += TickInterval {
		s.note(&s.wakings, waking)
		if sync > 0 && passed%max(sync, TickInterval) == 0 {
			s.note(&s.syncs, sync)
		}
		s.tick(start.Add(passed), sync > 0)
	}
}

func TestALeaderHandsOverOnlyIfItIsMuchSlowerThanMostFollowers(t *testing.T) {
	for name, c := range map[string]struct {
		waking, sync time.Duration
		followers    []fitness
		handsOver    bool
	}{
		"all are quick":                    {ms, 2 * ms, []fitness{well, well}, false},
		"it stops for 45 ms in every 50":   {20 * ms, 0, []fitness{well + 2, well + 3}, true},
		"its syncs take 30 ms":             {0, 30 * ms, []fitness{well + 5, well + 5}, true},
		"its syncs take 1.5 s":             {0, 1500 * ms, []fitness{well, well}, true},
		"its sync never ends":              {0, time.Hour, []fitness{well, well}, true},
		"every disk is slow":               {0, 80 * ms, []fitness{well + 50, well + 60}, false},
		"every processor is overloaded":    {40 * ms, ms, []fitness{well + 25, well + 30}, false},
		"one of four followers is quicker": {0, 30 * ms, []fitness{well, well + 30, well + 30, well + 30}, false},
		"a follower is slow too":           {0, 30 * ms, []fitness{strained, well}, true},
		"both followers are on probation":  {0, 30 * ms, []fitness{strained, strained}, false},
	} {
		var s slowness
		s.live(6, c.waking, c.sync)
		seats := []seat{{id: 1}}
		for i, fit := range c.followers {
			seats = append(seats, seat{id: uint64(2 + i), follower: follower{caughtUp: true, fitTicks: 1, fitness: fit}})
		}
		if to := quickerSuccessor(1, s.speed().best, seats, nil); (to != 0) != c.handsOver {
			t.Errorf("%s: the successor is %d", name, to)
		}
	}
}

// A slow node makes the cluster unhealthy, which holds up rolling restarts and every removal.
func TestHandingOverDoesNotMakeANodeCountAsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		waking, sync time.Duration
		slow         bool
	}{
		"syncs of 12 ms":              {0, 12 * ms, false},
		"late by the scheduler":       {30 * ms, ms, false},
		"stopped 0.2 s in every 0.22": {150 * ms, 0, true},
		"syncs of 0.15 s":             {0, 150 * ms, true},
		"syncs of 1 s":                {0, time.Second, true},
	} {
		var n Node
		n.slowness.noteOutpaced(transport.ToleratedBeside(ms))
		n.slowness.live(4, c.waking, c.sync)
		if slow, outpaced := n.Slowness(); slow != c.slow || !outpaced {
			t.Errorf("%s: slow is %v, and outpaced is %v", name, slow, outpaced)
		}
		n.slowness.live(2, 0, ms)
		if slow, outpaced := n.Slowness(); slow || outpaced {
			t.Errorf("%s, and then mended: slow is %v, and outpaced is %v", name, slow, outpaced)
		}
	}
}

func TestOnePauseIsForgivenAndAHabitIsNot(t *testing.T) {
	for seconds, want := range map[int]bool{1: false, delayPeriods: true} {
		var s slowness
		if s.live(seconds, time.Hour, 0); s.speed().slow != want {
			t.Errorf("after %d pauses: %+v", seconds, s.speed())
		}
		if s.live(15, 0, 0); s.speed().slow || s.speed().strained != want {
			t.Errorf("15 seconds after %d pauses: %+v", seconds, s.speed())
		}
		if s.live(30, 0, 0); s.speed().strained {
			t.Errorf("after %d pauses the probation never ends", seconds)
		}
	}
}

func TestANodeIsSlowWhileAnotherOfItsDisksStallsHoweverQuickItsLog(t *testing.T) {
	var s slowness
	s.live(1, ms, ms)
	for start, passed := s.periodStart, TickInterval; passed < 4*time.Second; passed += TickInterval {
		s.noteStall()
		s.note(&s.syncs, ms)
		s.tick(start.Add(passed), true)
	}
	seats := []seat{{id: 1}, {id: 2, follower: follower{caughtUp: true, fitTicks: 1, fitness: well}}}
	if own := s.speed(); !own.slow || quickerSuccessor(1, own.best, seats, nil) != 2 {
		t.Errorf("in the stall its speed is %+v", own)
	}
	if s.live(2, ms, ms); s.speed().slow {
		t.Error("it is still slow after the stall")
	}
}
