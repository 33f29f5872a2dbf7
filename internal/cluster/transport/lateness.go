package transport

import (
	"slices"
	"time"
)

// A node with a tenth of a processor answers every ping, and holds up every job that meets it. So each
// node times how late it wakes from sleeps, and adds any change to what it is sending to a peer anyway.
// All nodes compare those figures in the same way, so a load that slows them alike marks none as slow.
const (
	// A node's lateness is a running mean in which the newest waking has one part in wakingsInMean.
	wakingsInMean = 16
	// longestWaking keeps a node that was paused slow for about a second, in which it catches up.
	longestWaking = 500 * time.Millisecond
	// compareBeats pass between two comparisons.
	compareBeats = 4
)

// ToleratedBeside returns the longest delay of one node that is not much worse than another's.
func ToleratedBeside(other time.Duration) time.Duration { return 2*other + 8*time.Millisecond }

// NoteWaking records how late this node woke from a sleep. One goroutine may call it.
func (t *Transport) NoteWaking(late time.Duration) {
	t.lateness.Add((int64(min(late, longestWaking)) - t.lateness.Load()) / wakingsInMean)
}

// SetWarming makes this node count as one that wakes very late, while it is busy with its start.
func (t *Transport) SetWarming(isWarming bool) { t.isWarming.Store(isWarming) }

func (t *Transport) ownLateness() int64 {
	if t.isWarming.Load() {
		return int64(longestWaking)
	}
	return t.lateness.Load()
}

// Slow reports whether a node, which may be this one, wakes much later than most, or has just returned from a long silence.
// It should be given no new work that another can do.
func (t *Transport) Slow(node NodeID) bool {
	if node == t.self {
		return t.isTooLate(t.ownLateness())
	}
	p := t.knownPeer(node)
	return p != nil && (t.isTooLate(p.lateness.Load()) || p.returning.Load() > 0)
}

func (t *Transport) isTooLate(lateness int64) bool {
	return time.Duration(lateness) > ToleratedBeside(time.Duration(t.usualLateness.Load()))
}

// compareLateness finds the median. It pings the slow peers, which might otherwise have no occasion to say that they have recovered.
func (t *Transport) compareLateness(peers []*peer) {
	all := []int64{t.ownLateness()}
	for _, p := range peers {
		if !p.isSilent() {
			all = append(all, p.lateness.Load())
		}
	}
	slices.Sort(all)
	t.usualLateness.Store(all[len(all)/2])
	for _, p := range peers {
		if t.isTooLate(p.lateness.Load()) && !p.isSilent() && p.idleBeats >= pingBeats {
			p.owed.Store(true)
			p.quickestLane().offer(frame{verb: verbPing})
		}
	}
}

// withLateness adds this node's lateness to frames for the peer, unless that has it to the millisecond.
func (p *peer) withLateness(frames []frame) []frame {
	own := int64(time.Duration(p.transport.ownLateness()).Truncate(time.Millisecond))
	if p.toldLateness.Swap(own) == own {
		return frames
	}
	return append(frames, frame{verb: verbLateness, call: uint64(own)})
}
