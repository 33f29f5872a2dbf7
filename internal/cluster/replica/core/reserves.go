package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A commit needs only a majority, and on a small machine a leader's cost is its number of
// messages. So a busy leader sends each entry at once to just enough followers, or in a large
// group that is not hot to one more. The others are reserves: their appends are joined into one,
// which is sent every other tick, or at once when a commit is late. To Raft that is only a slow
// link, so safety does not depend on it.
const (
	// busyEntries in busyTicks make a leader busy. So does being hot, as the busiest make few entries.
	busyEntries, busyTicks = 3, 3
	reserveTicks           = 2
	// A reserve must be leadToSwap entries ahead of a follower to take its place, as a change ends the chain.
	leadToSwap = 2
	// lateCommit covers a round trip and a sync. A large entry gets latePerKB more, up to latestCommit, since
	// on a slow machine that is what its leader takes to make it, and a follower to apply the one before.
	lateCommit, latePerKB, latestCommit = 30 * time.Millisecond, time.Millisecond, 150 * time.Millisecond
	// mostJoined keeps a reserve from using up the appends that Raft lets it have in flight.
	mostJoined = maxInflight / 2
)

// reserves is a leader's part, for one term.
type reserves struct {
	held        []heldAppend // one for each reserve
	sent        uint64       // the last entry that any follower was sent
	sentAtTicks [busyTicks]uint64

	// The commit of awaited has been due since then. It was then the last that had been sent.
	awaited uint64
	since   time.Time
	// entryBytes is the size of the last proposal.
	entryBytes int
}

type heldAppend struct {
	to           uint64
	append       *pb.Message // nil if there is nothing to send
	joined, size int
}

// holdBack reports whether a message is for a reserve and will be sent later.
func (r *replica) holdBack(m *pb.Message) bool {
	if r.leadership == nil {
		return false
	}
	x := &r.leadership.reserves
	if m.GetType() == pb.MsgApp {
		x.sent = max(x.sent, m.GetIndex()+uint64(len(m.Entries)))
	}
	all := x.held
	i := slices.IndexFunc(all, func(h heldAppend) bool { return h.to == m.GetTo() })
	if i < 0 || m.GetType() == pb.MsgHeartbeat { // which says nothing of entries that are not confirmed
		return false
	}
	h := &all[i]
	continues := h.append != nil && m.GetIndex() == h.append.GetIndex()+uint64(len(h.append.Entries))
	if m.GetType() != pb.MsgApp || !continues || h.joined >= mostJoined || h.size >= maxMessageBytes {
		r.release(h) // so that its messages stay in order
	}
	switch {
	case m.GetType() != pb.MsgApp:
		return false
	case h.append == nil:
		h.append, m.Entries = m, slices.Clip(m.Entries) // Raft's own log lies behind them
	default:
		h.append.Entries, h.append.Commit = append(h.append.Entries, m.Entries...), m.Commit
	}
	h.joined, h.size = h.joined+1, h.size+dataBytes(m.Entries)
	return true
}

func (r *replica) release(h *heldAppend) {
	if h.append != nil {
		r.sendRaft(h.append, unfit)
	}
	*h = heldAppend{to: h.to}
}

func (r *replica) releaseAll() {
	for i := range r.leadership.reserves.held {
		r.release(&r.leadership.reserves.held[i])
	}
}

// releaseIfLate runs whenever the leader does.
func (r *replica) releaseIfLate(now time.Time) {
	x := &r.leadership.reserves
	if r.commit >= x.awaited {
		x.awaited, x.since = x.sent, now
	}
	if r.commit < x.awaited && now.Sub(x.since) > min(lateCommit+time.Duration(x.entryBytes>>10)*latePerKB, latestCommit) {
		r.releaseAll()
		x.since = now
	}
}

// tickReserves chooses the reserves anew. Those who are furthest on are served at once, so
// a follower that falls behind a reserve changes places with it.
func (r *replica) tickReserves() {
	l := r.leadership
	before := &l.reserves.sentAtTicks[l.ticks%busyTicks]
	isBusy := l.isHot || *before > 0 && l.reserves.sent >= *before+busyEntries
	*before = l.reserves.sent
	if isBusy && l.ticks%reserveTicks != 0 && len(l.reserves.held) > 0 {
		return
	}
	match := map[uint64]uint64{}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != r.id && progress.State == tracker.StateReplicate && r.node.Network.Up(nodeOf(id)) {
			match[id] = progress.Match
		}
	})
	var followers []uint64
	if isBusy && !l.handingOver && len(r.members.VotersOutgoing) == 0 {
		followers = slices.DeleteFunc(slices.Clone(r.members.Voters), func(id uint64) bool { return match[id] == 0 })
	}
	standing := func(id uint64) uint64 { return l.reserves.standing(id, match[id], r.node.Network) }
	slices.SortFunc(followers, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(standing(b), standing(a)), r.preference(a)-r.preference(b))
	})
	needed := min(len(followers), len(r.members.Voters)/2)
	if !l.isHot && needed+1 < len(followers) {
		needed++ // or a job on many shards would nearly always meet a follower that has stalled
	}
	r.setReserves(followers[:needed], followers[needed:], match)
	l.chain.setChain(followers[:needed])
}

// standing is higher for a follower that should sooner be served at once. A slow node
// comes last, since it may have caught up in a moment when it ran.
func (x *reserves) standing(follower, match uint64, network Network) uint64 {
	switch {
	case network.Slow(nodeOf(follower)):
		return 0
	case slices.ContainsFunc(x.held, func(h heldAppend) bool { return h.to == follower }):
		return match
	}
	return match + leadToSwap
}

// setReserves passes on what is held, through the followers that are served at once if it can.
func (r *replica) setReserves(served, reserves []uint64, match map[uint64]uint64) {
	x := &r.leadership.reserves
	next := make([]heldAppend, len(reserves))
	for i, id := range reserves {
		next[i].to = id
	}
	for _, h := range x.held {
		i := slices.Index(reserves, h.to)
		if i >= 0 && r.haveCopied(&h, served[i%len(served)], match) {
			next[i] = h
		} else {
			r.release(&h)
		}
	}
	x.held = next
}
