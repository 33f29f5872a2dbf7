package core

import (
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
)

// A leader with a tenth of a processor, or with a slow disk, still sends its heartbeats, and yet
// holds up every job. So each node times two pieces of work that are the same on every member of
// a group: waking up when it is due, and syncing its log. The sum of the two mean times is the
// node's delay. Followers report theirs with each answer to a heartbeat, and a leader hands over
// when it is much slower than most of them.
//
// A load that slows all nodes alike therefore moves nothing. Nor does the group's own work
// count, since any leader would have that work.
const (
	// A delay is measured for each delayPeriod. The best of a leader's last bestPeriods is compared with
	// the worst of a follower's last delayPeriods, so one bad or good moment decides nothing.
	delayPeriod, bestPeriods, delayPeriods = 500 * time.Millisecond, 3, 6
	// A period waits up to longestPeriod for a sync to count, or a disk that hangs would look idle.
	longestPeriod = 2 * time.Second
	// slowDelay makes a node count as slow without any comparison, once it has lasted for
	// slowTime. One period counts for at most a third of that, however long a pause has made it.
	slowDelay, slowTime = 100 * time.Millisecond, 3 * time.Second
	// probationTicks pass after a node was last slow, before it is handed a group.
	probationTicks = 600
	// A group is idle once it has committed nothing for idleTicks. Its followers may then have
	// no syncs to time, so they are not compared with its leader.
	idleTicks = 40
)

type meanTime struct {
	sum   time.Duration
	count int
}

func (m *meanTime) add(sample time.Duration) { m.sum, m.count = m.sum+sample, m.count+1 }
func (m *meanTime) mean() time.Duration      { return m.sum / time.Duration(max(1, m.count)) }

// slowness measures a node's delay. It is safe for concurrent use.
type slowness struct {
	forgiving bool // see Config.NoProbation

	mutex          sync.Mutex
	periodStart    time.Time
	wakings, syncs meanTime                    // in this period
	stalled        bool                        // in this period
	delays         [delayPeriods]time.Duration // of the last periods, newest first
	slowFor        time.Duration               // for which they have been over slowDelay
	// tolerated is the delay that the node exceeded when it last had to hand over.
	// It is zero once the node has been within that again.
	tolerated time.Duration
	probation int // ticks left
}

// speed is what a node has measured of itself.
type speed struct {
	best, worst time.Duration // of its recent delays
	slow        bool          // see slowDelay
	outpaced    bool          // see slowness.tolerated
	strained    bool          // it is slow, outpaced or on probation, and should be handed no group
}

// NoteWaking records how late the node's process woke from a sleep, for other reasons than its own work.
func (n *Node) NoteWaking(late time.Duration) { n.slowness.note(&n.slowness.wakings, late) }

// NoteSync records how long one sync of the log took.
func (n *Node) NoteSync(took time.Duration) { n.slowness.note(&n.slowness.syncs, took) }

// Slowness reports whether pauses or its disk make the node too slow by any measure,
// and whether it has had to hand a group to a quicker node and is no quicker since.
func (n *Node) Slowness() (slow, outpaced bool) {
	own := n.slowness.speed()
	return own.slow, own.outpaced
}

func (s *slowness) note(kind *meanTime, sample time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kind.add(sample)
}

// noteStall counts this period as one in which the disk hung.
func (s *slowness) noteStall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stalled = true
}

// tick takes the time, and whether any write is waiting for a sync.
func (s *slowness) tick(now time.Time, writing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probation = max(s.probation-1, 0)
	elapsed, awaitsFirstSync := now.Sub(s.periodStart).Abs(), writing && s.syncs.count == 0
	if elapsed < delayPeriod || awaitsFirstSync && elapsed < longestPeriod {
		return
	}
	if awaitsFirstSync {
		s.syncs.add(longestPeriod)
	}
	copy(s.delays[1:], s.delays[:])
	s.delays[0] = s.wakings.mean() + s.syncs.mean()
	if s.stalled {
		s.delays[0], s.stalled = max(s.delays[0], longestPeriod), false
	}
	if s.slowFor += min(elapsed, slowTime/3); s.delays[0] <= slowDelay {
		s.slowFor = 0
	}
	s.periodStart, s.wakings, s.syncs = now, meanTime{}, meanTime{}
	if s.delays[0] <= s.tolerated {
		s.tolerated = 0
	}
	s.renewProbation()
}

func (s *slowness) speed() speed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return speed{
		// This period's syncs may be the first after a rest.
		best: slices.Min(s.delays[:bestPeriods]), worst: max(slices.Max(s.delays[:]), s.syncs.mean()),
		slow: s.isSlow(), outpaced: s.isOutpaced(), strained: s.isSlow() || s.isOutpaced() || s.probation > 0,
	}
}

// noteOutpaced makes the node count as outpaced for as long as its delay stays above tolerated.
func (s *slowness) noteOutpaced(tolerated time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tolerated = tolerated
	s.renewProbation()
}

// isSlow, isOutpaced and renewProbation need the mutex.
func (s *slowness) isSlow() bool     { return s.slowFor >= slowTime }
func (s *slowness) isOutpaced() bool { return s.tolerated > 0 }

func (s *slowness) renewProbation() {
	if (s.isSlow() || s.isOutpaced()) && !s.forgiving {
		s.probation = probationTicks
	}
}

// quickerSuccessor returns the voter to which a leader with this delay should hand over, or 0.
// There is one only if the leader is much slower than most of the followers that could lead.
func quickerSuccessor(self uint64, delay time.Duration, seats []seat, wanted []NodeID) uint64 {
	able := slices.DeleteFunc(seats, func(s seat) bool { return s.id == self || s.learner || !s.caughtUp || s.fitness == unfit })
	quicker := slices.DeleteFunc(slices.Clone(able), func(s seat) bool {
		return s.fitness == strained || delay <= transport.ToleratedBeside(s.fitness.delay())
	})
	if 2*len(quicker) <= len(unstrained(able)) {
		return 0
	}
	return successor(self, quicker, wanted, true)
}

func unstrained(seats []seat) []seat {
	return slices.DeleteFunc(seats, func(s seat) bool { return s.fitness == strained })
}

// handOverIfSlow reports whether this leader has begun to hand over to a quicker member.
func (r *replica) handOverIfSlow(wanted []NodeID) bool {
	own := r.node.slowness.speed()
	if own.best <= transport.ToleratedBeside(0) || r.leadership.ticksSinceCommit >= idleTicks && !own.slow && !own.outpaced {
		return false
	}
	to := quickerSuccessor(r.id, own.best, r.seats(), wanted)
	if to == 0 {
		return false
	}
	theirs := r.leadership.follower(to).fitness.delay()
	r.node.Logger.Warn("handing a group over, because this node is slow",
		"group", r.group.id, "to", nodeOf(to), "delay", own.best.String(), "successors_delay", theirs.String())
	r.node.slowness.noteOutpaced(transport.ToleratedBeside(theirs))
	r.handOver(to)
	return true
}
