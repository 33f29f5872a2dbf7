package core

import (
	"encoding/binary"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// A disk shows an entry as committed only some time after its answer may have been
// released. That is harmless unless a voter that had the entry was rolled back, and then
// helped to elect a leader without it. So a node that is exposed after it has run confesses
// the terms that its replicas have reached. A replica whose log ends in an earlier term
// doubts that end: it cannot tell how much was committed, and defends it as if all was.
// Others may have dropped such entries already, so the node that exposed it also has that reported.

// vouchWaitTicks is the longest that a replica keeps entries from a leader that would
// overwrite them, while another voter has not shown whether it was rolled back.
const vouchWaitTicks = 20

// testimony is what peers have shown of their disks since this node started.
type testimony struct {
	mutex     sync.Mutex
	trusted   map[NodeID]bool    // as of the last message, unless the link has broken since
	confessed map[GroupID]uint64 // the highest term, until the replica has considered it
}

type confession struct {
	Group GroupID
	Term  uint64
}

// doubt is a replica's part.
type doubt struct {
	doubted     *raftlog.Doubt
	withholding bool // an append has been ignored for want of a voter's word
	heldTicks   int  // since then
}

func (t *testimony) hear(peer NodeID, trusted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trusted[peer] = trusted
}

func (t *testimony) trusts(peer NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.trusted[peer]
}

func (t *testimony) hearConfessions(body []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for {
		var c confession
		size, err := binary.Decode(body, binary.LittleEndian, &c)
		if err != nil {
			return
		}
		t.confessed[c.Group], body = max(t.confessed[c.Group], c.Term), body[size:]
	}
}

func (t *testimony) hasConfession(group GroupID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.confessed[group] != 0
}

// takeConfession returns 0 if there is none.
func (t *testimony) takeConfession(group GroupID) (term uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	term = t.confessed[group]
	delete(t.confessed, group)
	return term
}

func (n *Node) confess(witness NodeID, unchecked bool) {
	var body []byte
	for _, id := range n.Log.Groups() {
		reached := confession{GroupID(id), n.Log.Group(id).HardState().GetTerm()}
		body, _ = binary.Append(body, binary.LittleEndian, reached) // its size is fixed
	}
	n.send(witness, message{verb: verbConfess, flag: unchecked, body: body})
	for _, peer := range n.neighbours() {
		if peer != witness {
			n.send(peer, message{verb: verbConfess, body: body})
		}
	}
}

func (n *Node) noteExposure(node NodeID, disk uint64) {
	exposure := &raftlog.Exposure{Node: uint32(node), Disk: disk}
	n.Log.Append(raftlog.Write{
		Amend: func(standing *raftlog.Standing) {
			standing.Exposures = append(otherExposures(standing, disk), exposure)
		},
		Done: func() {},
	})
}

// ForgetExposure follows its report, and then calls done.
func (n *Node) ForgetExposure(disk uint64, done func()) {
	n.Log.Append(raftlog.Write{Amend: func(standing *raftlog.Standing) { standing.Exposures = otherExposures(standing, disk) }, Done: done})
}

func otherExposures(standing *raftlog.Standing, disk uint64) []*raftlog.Exposure {
	return slices.DeleteFunc(standing.Exposures, func(e *raftlog.Exposure) bool { return e.Disk == disk })
}

func (r *replica) loadDoubt() {
	for _, saved := range r.node.Log.Standing().GetDoubts() {
		if GroupID(saved.Group) == r.group.id {
			r.doubted = saved
		}
	}
}

func (r *replica) tickDoubt() {
	if r.withholding && slices.ContainsFunc(r.members.Voters, r.unvouched) {
		r.heldTicks++
	} else {
		r.withholding, r.heldTicks = false, 0
	}
	if r.writes > 0 { // the log may be about to change
		return
	}
	last, _ := r.log.LastIndex()
	term, _ := r.log.Term(last)
	if r.node.testimony.takeConfession(r.group.id) <= term || r.store == nil {
		return
	}
	// The node that confessed has set its data aside, so it will not confess again.
	doubted := &raftlog.Doubt{Group: uint32(r.group.id), Index: last, Term: term}
	r.doubted = doubted
	r.node.Log.Append(raftlog.Write{
		Amend: func(standing *raftlog.Standing) {
			others := slices.DeleteFunc(standing.Doubts, func(d *raftlog.Doubt) bool { return d.Group == doubted.Group })
			standing.Doubts = append(others, doubted)
		},
		Done: func() {
			r.node.Logger.Warn("a voter ran after it was rolled back, so this replica's last entries may be committed",
				"group", doubted.Group, "index", doubted.Index)
		},
	})
}

// defended is the last entry that the group's history must have: committed, or doubted.
func (r *replica) defended() uint64 {
	if r.doubted != nil {
		if term, _ := r.log.Term(r.doubted.Index); term == r.doubted.Term {
			return max(r.loggedCommit(), r.doubted.Index)
		}
	}
	return r.loggedCommit()
}

// endsInDoubt reports whether the log ends where it was doubted, and before an entry.
func (r *replica) endsInDoubt(before uint64) bool {
	end := r.logPosition()
	return r.doubted != nil && r.doubted.Index == end.LastIndex && r.doubted.Term == end.LastTerm && end.LastIndex < before
}

// withholds reports whether an append or a snapshot must wait, because it would overwrite entries that
// may yet be doubted. The leader sends it again after a heartbeat.
func (r *replica) withholds(m *pb.Message) bool {
	awaited := r.unvouched
	switch {
	case m.GetTerm() < r.term:
		return false
	case m.GetType() == pb.MsgSnap && r.store != nil: // too dear to send twice for a node that is down
		awaited = r.upAndUnvouched
	case m.GetType() != pb.MsgApp || !slices.ContainsFunc(m.Entries, r.overwrites):
		return false
	}
	return r.awaitsWord(awaited)
}

// awaitsWord reports whether the replica must keep its entries a little longer, since some voter may yet confess.
func (r *replica) awaitsWord(awaited func(voter uint64) bool) bool {
	// A confession comes before its node's next disk is trusted, so it is looked for last.
	if r.heldTicks < vouchWaitTicks && slices.ContainsFunc(r.members.Voters, awaited) ||
		r.node.testimony.hasConfession(r.group.id) {
		r.withholding = true
		return true
	}
	r.withholding, r.heldTicks = false, 0
	return false
}

func (r *replica) overwrites(entry *pb.Entry) bool {
	term, err := r.log.Term(entry.GetIndex())
	return err == nil && term != entry.GetTerm()
}

func (r *replica) unvouched(voter uint64) bool {
	return voter != r.id && !r.node.testimony.trusts(nodeOf(voter))
}

func (r *replica) upAndUnvouched(voter uint64) bool {
	return r.unvouched(voter) && r.node.Network.Up(nodeOf(voter))
}
