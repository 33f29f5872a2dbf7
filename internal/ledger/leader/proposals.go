package leader

import (
	"bytes"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

const (
	// maxEntriesInFlight is what makes batches: commands gather while earlier
	// entries commit, and an idle shard proposes at once. A full entry does not wait.
	maxEntriesInFlight = 2
	// An entry is closed once it passes either size.
	entryBytes    = 1 << 20
	entryCommands = 4096
	// lazyDelay is how long a command that nobody waits for waits for others to share its entry.
	lazyDelay = 40 * time.Millisecond
)

// proposals are a leader's log entries that it has not applied yet. Raft
// applies a term's entries in the order proposed, so a queue matches them up.
type proposals struct {
	entries    []*entry
	inFlight   int // entries[:inFlight] have been proposed
	proposedAt time.Time
}

type entry struct {
	batch    pb.Batch
	applied  []func(state.Result) // one for each command, nil if nobody waits
	barriers []func()
	dueAt    time.Time
	bytes    int
	data     []byte
}

// openEntry returns the entry that new commands join.
func (l *leader) openEntry(delay time.Duration) *entry {
	dueAt := l.now.Add(delay)
	if len(l.entries) > l.inFlight {
		if last := l.entries[len(l.entries)-1]; last.bytes < entryBytes && len(last.applied) < entryCommands {
			if dueAt.Before(last.dueAt) {
				last.dueAt = dueAt
			}
			return last
		}
	}
	l.entries = append(l.entries, &entry{dueAt: dueAt})
	return l.entries[len(l.entries)-1]
}

// propose logs a command, and calls applied, if given, once it is committed.
func (l *leader) propose(command *pb.Command, applied func(state.Result)) {
	l.openEntry(0).add(pb.Encode(command), applied)
}

// proposeLazily is propose for a command that nobody is in a hurry for.
func (l *leader) proposeLazily(command *pb.Command, applied func(state.Result)) {
	l.openEntry(lazyDelay).add(pb.Encode(command), applied)
}

func (e *entry) add(command []byte, applied func(state.Result)) {
	e.batch.Commands = append(e.batch.Commands, command)
	e.applied = append(e.applied, applied)
	e.bytes += len(command)
}

// barrier calls then once the state includes all that was committed before
// now, which a deposed leader can never show.
func (l *leader) barrier(then func()) {
	open := l.openEntry(0)
	open.barriers = append(open.barriers, then)
}

func (l *leader) nextEntry() []byte {
	if l.inFlight == len(l.entries) {
		return nil
	}
	next, open := l.entries[l.inFlight], l.inFlight == len(l.entries)-1
	if open && (l.inFlight >= maxEntriesInFlight || l.pending(next.dueAt, lazyDelay)) {
		return nil
	}
	if gap := l.env.EntryGap(); open && l.recently(l.proposedAt, gap) {
		l.env.Wake(l.proposedAt.Add(gap).Sub(l.now))
		return nil
	}
	l.inFlight, l.proposedAt = l.inFlight+1, l.now
	next.batch.Format, next.batch.NowMillis, next.batch.ClockMillis = l.WriteFormat(), l.now.UnixMilli(), l.clock.Milliseconds()
	next.data = pb.EncodeEntry(&next.batch)
	return next.data
}

// pending reports whether a timer that was set at most longest ahead has yet
// to fire. One that is further off was set before the clock went back.
func (l *leader) pending(timer time.Time, longest time.Duration) bool {
	left := timer.Sub(l.now)
	return left > 0 && left <= longest
}

// applyOwn applies the oldest entry in flight, which saves unpacking it.
func (l *leader) applyOwn(data []byte) {
	if l.inFlight == 0 || !bytes.Equal(l.entries[0].data, data) {
		panic("ledger: an entry of this leader's term is not the one that it proposed next")
	}
	oldest := l.entries[0]
	l.entries[0], l.entries, l.inFlight = nil, l.entries[1:], l.inFlight-1
	l.Apply(l.leadTerm, &oldest.batch, func(command int, r state.Result) {
		if applied := oldest.applied[command]; applied != nil {
			applied(r)
		}
	})
	for _, then := range oldest.barriers {
		then()
	}
}

// recently reports whether less than gap has passed since then.
func (l *leader) recently(then time.Time, gap time.Duration) bool {
	return l.pending(then.Add(gap), gap)
}
