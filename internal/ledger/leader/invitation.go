package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// A database connection can close, or its node can die, without a word to its job's home. So an attempt on a
// connection's waiting job only invites its watchers, and charges it if one of them accepts. That counts as one more
// vote: the attempt keeps the job's room meanwhile, as it does while other shards vote.
//
// Silence never ends the job, since a live connection's node can be paused or cut off. It only leaves
// the job out of passes, until somebody watches it again. See journal/doubt-never-charges.md.

// invitationLife is how long a watcher has to accept. A job whose watcher has just gone keeps its room that long.
const invitationLife = 4 * time.Second

// invitation is an attempt's wait for a watcher of its job to accept.
type invitation struct {
	*leader
	attempt *attempt
	// number is that of the leader's call, so nothing that was sent earlier can name it.
	number uint64
	sentAt time.Time
}

// invite has an attempt await an acceptance. If nobody watches its job, it becomes a probe.
func (l *leader) invite(a *attempt) {
	waiter := l.Waiter(a.key)
	if waiter == nil {
		a.probe = true
		return
	}
	note := l.noteOn(a.key)
	watching := slices.DeleteFunc(slices.Clone(note.watchers.list), func(w watcher) bool { return !l.pending(w.until, ledger.WatchLife) })
	watchMayBeOnItsWay := l.recently(l.ledAt, invitationLife) || l.recently(time.UnixMilli(waiter.ArrivalMillis), invitationLife)
	if len(watching) == 0 && !watchMayBeOnItsWay {
		note.unawaited, a.probe = true, true
		return
	}
	i := &invitation{leader: l, attempt: a, sentAt: l.now}
	request := &pb.Request{}
	awaited := l.await(toNode, request, i.end)
	awaited.node, awaited.limit, i.number = l.env.Self(), invitationLife, request.Call
	note.invitation, note.watchers = i, watchers{} // a reply ends each watch
	a.awaited++
	for _, w := range watching {
		i.send(w.caller)
	}
}

// send does not wait for the vault, since an invitation tells a client nothing.
func (i *invitation) send(to caller) { i.post(to, &pb.Reply{Invitation: i.number}) }

// answer takes a watch that comes while the invitation is open. It reports whether that watch has been replied to.
func (i *invitation) answer(from caller, accepts uint64) (isOver bool) {
	switch {
	case !i.recently(i.sentAt, invitationLife): // this leader has been paused, and its next tick ends the call
	case accepts == i.number:
		i.finishCall(i.number, &pb.Reply{})
	default:
		i.send(from)
		return true
	}
	return false
}

// end takes the acceptance, or nil.
func (i *invitation) end(acceptance *pb.Reply) {
	a := i.attempt
	if note := i.notes[a.key]; note != nil {
		note.invitation, note.unawaited = nil, acceptance == nil
	}
	if a.needsAcceptance = false; acceptance == nil {
		a.probe = true // so that nothing charges it, even if it starts over
		a.block()
	}
	i.heard(a)
}
