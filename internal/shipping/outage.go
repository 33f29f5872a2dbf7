package shipping

import (
	"sync/atomic"
	"time"
)

// A leader may use its allowance only if the vault has really failed, and its own log is known not to be a
// backup. Mere silence lets it say why jobs wait, and nothing more. See journal/default-allowance.md.

const (
	// OutageAfter is how long calls must keep failing for an outage to begin.
	OutageAfter = time.Second
	// SilentAfter is how long a leader waits for a vault whose calls have not failed.
	SilentAfter = 3 * time.Second
	// longestTurnGap is the most that the time between two turns counts for, so that a node's own stall is no outage.
	longestTurnGap = 250 * time.Millisecond
	// longestCall is the most that a call counts as having taken, since the node may have paused or its clock jumped.
	longestCall = time.Minute
)

// A wait is the time since the vault last owed a leader nothing.
type wait struct {
	owed     bool // at the last turn
	waited   time.Duration
	failures int
	failed   bool // a call has failed that was not the first, or that was long overdue

	outage, mayUseAllowance, slow bool // as the machine was told
}

func (w *wait) noteFailure() {
	w.failures++
	w.failed = w.failed || w.failures > 1 && w.waited >= OutageAfter || w.waited >= SilentAfter
}

func (l *leader) watchForOutage(sinceLastTurn time.Duration) {
	if l.Fenced() || l.known != nil && !l.calling && !l.behind() {
		l.owed, l.waited, l.failures, l.failed = false, 0, 0, false
		return
	}
	if l.owed {
		l.waited += min(sinceLastTurn.Abs(), longestTurnGap)
	}
	l.owed = true
	isOverdue := l.waited >= SilentAfter && l.passed(2*l.lastCall, l.calledAt)
	if node, watches := l.Env.(Watcher); watches && (l.unchecked || isOverdue) && !l.awaitsFirstReading() && node.LacksVault() {
		l.failed = true
	}
	if !l.failed && l.waited < SilentAfter || l.awaitsFirstReading() {
		return
	}
	l.unchecked = false
	mayUseAllowance := l.failed && l.isVerified()
	slow := l.calling && l.failures == 0 && !l.mayUseAllowance && !l.passed(2*l.slowCall.Took(), l.calledAt)
	if l.history.Applied == nil || l.outage && slow == l.slow && (l.mayUseAllowance || !mayUseAllowance) {
		return
	}
	if l.outage, l.mayUseAllowance, l.slow = true, mayUseAllowance, slow; slow {
		l.Machine.Slow()
	} else {
		l.Machine.Outage(mayUseAllowance)
	}
}

// noteSuccess follows a reading or swap of the record. See journal/slow-vaults.md.
func (l *leader) noteSuccess() {
	l.lastCall = min(l.now.Sub(l.calledAt).Abs(), longestCall)
	l.slowCall.Note(l.lastCall)
	l.Machine.CallTook(l.lastCall) // one stall must not lengthen the holds of later jobs
}

func (l *leader) awaitsFirstReading() bool {
	if !l.unchecked {
		return false
	}
	node, knowsStart := l.Env.(Starter)
	machine, knowsBoot := l.Env.(Booter)
	return knowsStart && node.Starting() || knowsBoot && machine.Booted() && !l.isVerified()
}

// A verification shows that a replica's log has all that the vault had at some time since the replica opened.
// Followers make one too, so that they can take over in an outage.
type verification struct {
	verified bool
	reading  atomic.Bool
	record   atomic.Pointer[Record] // one that has a head, without its entries
}

// isVerified starts to read the record if it needs one.
func (s *Shipper) isVerified() bool {
	if s.verified || s.history.Applied == nil {
		return s.verified
	}
	if record := s.record.Load(); record != nil {
		s.verified = record.Epoch == s.history.Epoch && (record.Serial <= s.history.Noted.GetSerial() || s.history.contains(record.Head))
	} else if s.leader == nil && s.reading.CompareAndSwap(false, true) {
		s.Env.Do(func(files Files) {
			if found, err := Read(files, s.Group); err == nil && found.GetHead() != nil {
				s.record.Store(&Record{Epoch: found.Epoch, Serial: found.Serial, Head: found.Head})
			}
		}, func() { s.reading.Store(false) })
	}
	return s.verified
}

// distrustLog follows a record that the node cannot open. A restore may have written it, and since removed this node.
func (l *leader) distrustLog() {
	l.verified = false
	l.record.Store(nil)
	if l.mayUseAllowance {
		l.unguarded, l.mayUseAllowance = l.history.Applied.GetIndex(), false
		l.Machine.Outage(false)
	}
}

// Abstains reports whether another replica had better lead, since this one could not use its allowance.
// A follower must be asked regularly.
func (s *Shipper) Abstains() bool {
	return s.history.Applied != nil && !s.isVerified() && (s.leader == nil || s.leader.outage)
}

// Stays reports whether this replica had better go on leading. While the vault fails, no other could learn what it has.
func (s *Shipper) Stays() bool { return s.leader != nil && (s.leader.outage || s.leader.failures > 0) }
