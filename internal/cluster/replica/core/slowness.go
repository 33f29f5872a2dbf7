package core

import (
	"sync"
	"sync/atomic"
	"time"
)

// A leader that runs for a moment in every second keeps its followers' timers from
// expiring, and still serves nobody well. So each node measures the time that it
// loses, to pauses of its process and to syncs of its log. A leader that loses more
// than it keeps hands over, but only to a follower that does not: under a load that
// slows every node alike, nothing moves. How long a group's own work takes is never
// counted, since any leader would have that work.
const (
	// lateTick is the gap between ticks from which the process counts as paused.
	lateTick = 2 * TickInterval
	// mostLostAtOnce keeps one long pause, or a jump of the clock, from counting as a habit.
	mostLostAtOnce = 700 * time.Millisecond
	// A node's debt is its lost time less its kept time, within 0 and mostDebt.
	strainedDebt = 400 * time.Millisecond
	slowDebt     = 1200 * time.Millisecond
	mostDebt     = 2 * time.Second
	// probationTicks pass after a node was last slow, before it is handed a group.
	probationTicks = 600
)

type slowness struct {
	slow     atomic.Bool // it should hand over
	strained atomic.Bool // it should not be handed anything

	mutex     sync.Mutex
	lastTick  time.Time
	awaited   uint64 // the sync that the log awaited at the last tick, or 0
	debt      time.Duration
	probation int  // ticks left
	forgiving bool // see Config.NoProbation
}

// tick takes the time, and the number of the sync that writes are waiting for, or 0.
func (s *slowness) tick(now time.Time, awaited uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap := min(max(now.Sub(s.lastTick), 0), mostLostAtOnce)
	switch {
	case s.lastTick.IsZero():
	case gap > lateTick:
		s.debt += gap - TickInterval
	case awaited != 0 && awaited == s.awaited:
		s.debt += gap
	default:
		s.debt -= gap
	}
	s.lastTick, s.awaited, s.debt = now, awaited, min(max(s.debt, 0), mostDebt)
	s.probation = max(s.probation-1, 0)
	if s.debt >= slowDebt && !s.forgiving {
		s.probation = probationTicks
	}
	s.slow.Store(s.debt >= slowDebt)
	s.strained.Store(s.debt >= strainedDebt || s.probation > 0)
}

// Slow reports whether the node has lately lost more than half of its time.
func (n *Node) Slow() bool { return n.slowness.slow.Load() }
