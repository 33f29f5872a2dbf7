package core

import (
	"encoding/binary"
	"math"
	"slices"

	"ration/internal/cluster/replica/raftlog"
)

// After the founding, a replica is created only at a leader's invitation, and deleted
// only on the word of a replica that has applied its removal. One that has been a
// member never joins again: its node deletes it and offers a new one.

func (g *group) answerInvitation(from NodeID) {
	offer := func() { g.node.send(from, g.replica.introduction(verbOffer)) }
	switch {
	case g.recreating || g.hasEnded():
	case g.replica != nil:
		offer()
	default:
		id := g.node.drawReplicaID()
		g.recreate(&raftlog.Origin{Replica: id, Created: g.node.Log.Mark().Sequence}, nil, offer)
	}
}

// introduction names the replica and its last defended entry.
func (r *replica) introduction(v verb) message {
	last := r.defended()
	term, _ := r.log.Term(last) // 0 if a snapshot has just replaced it
	body := binary.LittleEndian.AppendUint64(nil, term)
	return message{verb: v, flag: r.store != nil, group: r.group.id, replica: r.id, number: last, body: body}
}

// dismiss answers an introduction from a replica that is no member, and reports
// whether it was one of those.
func (r *replica) dismiss(from NodeID, m message) bool {
	if r.store == nil || slices.ContainsFunc(r.seats(), func(s seat) bool { return s.id == m.replica }) {
		return false
	}
	if r.unsavedChanges > 0 {
		return true // it will ask again
	}
	var term uint64
	_, _ = binary.Decode(m.body, binary.LittleEndian, &term) // without one there is nothing to compare
	lost := term != 0 && r.contradicts(m.number, term)
	r.node.send(from, message{verb: verbRemoved, flag: lost, group: r.group.id, replica: m.replica, number: r.applied})
	return true
}

func (r *replica) receiveRemoval(from NodeID, m message) {
	switch {
	case m.replica != r.id || r.divergence != nil:
	case m.flag && r.store != nil:
		r.diverge(nil, newReplicaID(from, 0), r.term+1)
	case m.number < max(r.commit, r.origin.GetFloor().GetIndex()) || r.store == nil && !r.unwanted():
	case r.store != nil && r.endsInDoubt(math.MaxUint64): // the other's log may start too late to tell
		r.diverge(nil, newReplicaID(from, 0), r.term+1)
	case r.store != nil && r.awaitsWord(r.upAndUnvouched): // it will be told again
	default:
		r.node.Logger.Info("deleting a replica that its group no longer has", "group", r.group.id)
		store := r.origin.Store
		r.recreate(&raftlog.Origin{}, nil, func() { r.node.Stores.Drop(store) })
	}
}
