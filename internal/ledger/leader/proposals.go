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
	// longestRide lets a call that rides be answered before its firstResend. Few shards have too little background work for any ride to pay.
	longestRide, leastShardsToRide = 200 * time.Millisecond, 8
)

// proposals are a leader's log entries that it has not applied yet. Raft
// applies a term's entries in the order proposed, so a queue matches them up.
type proposals struct {
	*termState

	entries    []*entry
	inFlight   int // entries[:inFlight] have been proposed
	proposedAt time.Time
}

type entry struct {
	batch    pb.Batch
	applied  []func(state.Result) // one for each command, nil if nobody waits
	barriers []func()
	dueAt    time.Time
	sentAt   time.Time
	bytes    int
	data     []byte
}

// openEntry returns the entry that new commands join.
func (p *proposals) openEntry(delay time.Duration) *entry {
	dueAt := p.now.Add(delay)
	if len(p.entries) > p.inFlight {
		if last := p.entries[len(p.entries)-1]; last.bytes < entryBytes && len(last.applied) < entryCommands {
			if dueAt.Before(last.dueAt) {
				last.dueAt = dueAt
			}
			return last
		}
	}
	p.entries = append(p.entries, &entry{dueAt: dueAt})
	return p.entries[len(p.entries)-1]
}

// propose logs a command, and calls applied, if given, once it is committed.
func (p *proposals) propose(command *pb.Command, applied func(state.Result)) {
	p.openEntry(0).add(pb.Encode(command), applied)
}

// proposeLazily is propose for a command that nobody is in a hurry for.
func (p *proposals) proposeLazily(command *pb.Command, applied func(state.Result)) {
	p.openEntry(max(lazyDelay, p.ridingTime())).add(pb.Encode(command), applied)
}

// ridingTime is how long the background work between shards waits for a job's message or entry to travel with.
// By itself it would cost every shard an entry and a write to the vault, for which a job's hold might have to wait.
func (t *termState) ridingTime() time.Duration {
	if t.shards < leastShardsToRide {
		return 0
	}
	return min(time.Duration(t.shards)*spreadGapPerShard, longestRide)
}

// hurryEntry ends the wait of any commands that were proposed lazily.
func (p *proposals) hurryEntry() {
	if len(p.entries) > p.inFlight {
		p.entries[len(p.entries)-1].dueAt = p.now
	}
}

func (e *entry) add(command []byte, applied func(state.Result)) {
	e.batch.Commands = append(e.batch.Commands, command)
	e.applied = append(e.applied, applied)
	e.bytes += len(command)
}

// barrier calls then once the state includes all that was committed before
// now, which a deposed leader can never show.
func (p *proposals) barrier(then func()) {
	open := p.openEntry(0)
	open.barriers = append(open.barriers, then)
}

func (p *proposals) nextEntry() []byte {
	if p.inFlight == len(p.entries) {
		return nil
	}
	next, open := p.entries[p.inFlight], p.inFlight == len(p.entries)-1
	if open && (p.inFlight >= maxEntriesInFlight || p.pending(next.dueAt, longestRide)) {
		return nil
	}
	if gap := p.env.EntryGap(); open && p.recently(p.proposedAt, gap) {
		p.env.Wake(p.proposedAt.Add(gap).Sub(p.now))
		return nil
	}
	p.inFlight, p.proposedAt, next.sentAt = p.inFlight+1, p.now, p.now
	next.batch.Format, next.batch.NowMillis, next.batch.ClockMillis = p.WriteFormat(), p.now.UnixMilli(), p.clock.Milliseconds()
	next.data = pb.EncodeEntry(&next.batch)
	return next.data
}

// pending reports whether a timer that was set at most longest ahead has yet
// to fire. One that is further off was set before the clock went back.
func (t *termState) pending(timer time.Time, longest time.Duration) bool {
	left := timer.Sub(t.now)
	return left > 0 && left <= longest
}

// applyOwn applies the oldest entry in flight, which saves unpacking it.
func (p *proposals) applyOwn(data []byte) {
	if p.inFlight == 0 || !bytes.Equal(p.entries[0].data, data) {
		panic("ledger: an entry of this leader's term is not the one that it proposed next")
	}
	oldest := p.entries[0]
	p.entries[0], p.entries, p.inFlight = nil, p.entries[1:], p.inFlight-1
	p.Apply(p.leadTerm, &oldest.batch, func(command int, r state.Result) {
		if applied := oldest.applied[command]; applied != nil {
			applied(r)
		}
	})
	for _, then := range oldest.barriers {
		then()
	}
}

// recently reports whether less than gap has passed since then.
func (t *termState) recently(then time.Time, gap time.Duration) bool {
	return t.pending(then.Add(gap), gap)
}
