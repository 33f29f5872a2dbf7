package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// Every leader has every committed entry, unless a machine was rolled back while
// those who could expose it were away. A replica that finds one of its committed
// entries missing from the group's present history has proof of that, and may have the
// only copy of what was lost. It applies its whole log, since it cannot tell how much was
// committed, keeps that state beside the replicas, and starts again from the leader's snapshot.

// A divergence is the proof, from when it is found until the state has been kept.
type divergence struct {
	// rival is an entry of the present history. It is nil if the replica is no member.
	rival *raftlog.EntryName
	// heartbeat commits the whole log, once its Commit is set. It is nil after that.
	heartbeat *pb.Message
	flushing  bool
}

// contradicts reports whether a log that has this entry must lack one that this
// replica has committed.
func (r *replica) contradicts(index, term uint64) bool {
	return r.log.Contradicts(r.loggedCommit(), index, term)
}

// loggedCommit is the highest committed entry that is known to be in the log.
func (r *replica) loggedCommit() uint64 {
	if r.writes > 0 {
		return r.log.HardState().GetCommit()
	}
	return r.commit
}

// checkHistory compares the start of a leader's append with the defended entries.
func (r *replica) checkHistory(m *pb.Message) {
	if r.divergence != nil || m.GetType() != pb.MsgApp || m.GetTerm() < r.term {
		return
	}
	index, term := m.GetIndex(), m.GetLogTerm()
	defended := r.defended()
	for next := 0; !r.log.Contradicts(defended, index, term); next++ {
		if next == len(m.Entries) || index >= max(r.commit, defended) {
			return
		}
		index, term = m.Entries[next].GetIndex(), m.Entries[next].GetTerm()
	}
	r.diverge(&raftlog.EntryName{Index: index, Term: term}, m.GetFrom(), m.GetTerm())
}

// checkSnapshot does the same for a snapshot. One from beyond a doubted end shows nothing of
// that end, so the state is kept in any case.
func (r *replica) checkSnapshot(m *pb.Message) {
	if m.GetType() != pb.MsgSnap || m.GetTerm() < r.term {
		return
	}
	at := m.GetSnapshot().GetMetadata()
	if r.log.Contradicts(r.defended(), at.GetIndex(), at.GetTerm()) || r.endsInDoubt(at.GetIndex()) || r.isLackedBy(m.GetSnapshot()) {
		r.diverge(&raftlog.EntryName{Index: at.GetIndex(), Term: at.GetTerm()}, m.GetFrom(), m.GetTerm())
	}
}

// isLackedBy reports whether a snapshot from beyond the last defended entry is of a history without that entry.
func (r *replica) isLackedBy(snapshot *pb.Snapshot) bool {
	index := r.defended()
	term, err := r.log.Term(index)
	return r.store != nil && err == nil && index <= snapshot.GetMetadata().GetIndex() && decodeTermStarts(snapshot.GetData()).lack(index, term)
}

// answerUnproven reports whether it has dealt with an append in Raft's place. Raft answers
// one that starts below its commit index with that index, and compares nothing. If the
// histories differ up to there, the leader would count on entries that this replica is about
// to give up. So a leader of a later term is told only as much as checkHistory has compared.
func (r *replica) answerUnproven(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || m.GetIndex() >= r.commit || m.GetTerm() < r.term || m.GetTerm() == r.appliedTerm {
		return false
	}
	end := m.GetIndex() + uint64(len(m.Entries))
	if end >= r.commit && r.loggedCommit() == r.commit {
		return false
	}
	if r.writes == 0 && m.GetTerm() == r.term { // otherwise the leader asks again after a heartbeat
		answer := &pb.Message{Type: new(pb.MsgAppResp), From: new(r.id), To: m.From, Term: new(r.term), Index: new(end)}
		r.sendRaft(answer, unfit)
	}
	return true
}

// diverge is given another replica for Raft to follow meanwhile, in a term that this one does not lead.
func (r *replica) diverge(rival *raftlog.EntryName, leader, term uint64) {
	if r.divergence == nil {
		r.node.Logger.Error("the group has lost committed entries, so another machine was rolled back; keeping them",
			"group", r.group.id, "committed", r.commit)
		heartbeat := &pb.Message{Type: new(pb.MsgHeartbeat), From: new(leader), To: new(r.id), Term: new(term)}
		r.divergence = &divergence{rival: rival, heartbeat: heartbeat}
	}
}

// ignores picks out the messages that Raft must not see. A replica that has diverged
// takes no entries. Once it has emptied its log, it still votes only for a candidate
// that has all that the two histories share.
func (r *replica) ignores(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgTimeoutNow:
		return r.divergence != nil
	case pb.MsgVote, pb.MsgPreVote:
		floor := r.origin.GetFloor()
		return m.GetLogTerm() < floor.GetTerm() || m.GetLogTerm() == floor.GetTerm() && m.GetIndex() < floor.GetIndex()
	default:
		return false
	}
}

// keepState takes the next step towards a durable state with every entry.
func (r *replica) keepState() {
	switch {
	case r.divergence.heartbeat != nil:
		r.commitWholeLog()
	case r.divergence.flushing || r.applied < r.commit || r.store.Busy():
	case r.unsavedBytes > 0:
		r.savepoint()
	default:
		r.divergence.flushing = true
		r.node.Runner.Flush(func() {
			r.post(event{action: func() {
				if r.replica == r {
					r.startAfresh()
				}
			}})
		})
	}
}

// commitWholeLog goes through Raft, so that a leader steps down before it applies anything.
func (r *replica) commitWholeLog() {
	if r.writes > 0 {
		return
	}
	last, _ := r.log.LastIndex()
	heartbeat := r.divergence.heartbeat
	heartbeat.Commit, heartbeat.Term = new(last), new(max(r.term, heartbeat.GetTerm()))
	r.divergence.heartbeat = nil
	r.step(heartbeat)
	r.handleReady()
}

// startAfresh leaves the store to Kept. A member keeps its ID, term and vote, since
// the group has just lost another replica and may have no majority without this one.
func (r *replica) startAfresh() {
	kept := &raftlog.KeptState{Group: uint32(r.group.id), Store: r.origin.Store, Applied: r.applied}
	r.node.Log.Append(raftlog.Write{
		Amend: func(standing *raftlog.Standing) { standing.Kept = append(without(standing.Kept, kept.Store), kept) },
		Done:  func() {},
	})
	if r.divergence.rival == nil {
		r.recreate(&raftlog.Origin{}, nil, func() {})
		return
	}
	origin := &raftlog.Origin{Replica: r.id, Created: r.origin.Created, Floor: r.divergence.rival}
	r.recreate(origin, &pb.HardState{Term: new(r.term), Vote: new(r.vote)}, func() {})
}

func without(kept []*raftlog.KeptState, store uint64) []*raftlog.KeptState {
	return slices.DeleteFunc(kept, func(k *raftlog.KeptState) bool { return k.Store == store })
}

// Kept lists the states that have committed entries which their groups have lost.
// No replica uses their stores.
func (n *Node) Kept() []*raftlog.KeptState {
	return slices.DeleteFunc(slices.Clone(n.Log.Standing().Kept), func(k *raftlog.KeptState) bool {
		return n.Log.Group(k.Group).Origin().GetStore() == k.Store // it is about to be replaced
	})
}

// Discard deletes a kept state, once nothing in it is needed, and then calls done.
func (n *Node) Discard(store uint64, done func()) {
	n.Log.Append(raftlog.Write{
		Amend: func(standing *raftlog.Standing) { standing.Kept = without(standing.Kept, store) },
		Done: func() {
			n.Stores.Drop(store)
			done()
		},
	})
}
