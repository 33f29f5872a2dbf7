package core

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A busy leader's bytes are mostly copies of its entries. So it has a follower that already has
// a reserve's entries send them. The leader gives it the append with only the names of the
// entries before and at its end. Two logs that share those share all between, so the reserve
// gets just what the leader would have sent, and answers the leader. Raft takes any failure
// for a lost message.
const (
	// copyPatience is how many copies may be unconfirmed before the leader sends its own again. That
	// is a second, since a small machine that writes a savepoint may confirm nothing for a third of one.
	copyPatience = 10
	// directTicks is how long it then does so.
	directTicks = 200
)

// copying is what a leader knows of the copies that it has asked for, for one follower.
type copying struct {
	lastCopied  uint64 // the end of the oldest copy that is not confirmed
	unconfirmed int
	directTicks int
}

// haveCopied asks a follower to send as much of a held append as it is known to have.
// It reports false if the leader should send the append itself.
func (r *replica) haveCopied(h *heldAppend, via uint64, match map[uint64]uint64) bool {
	c, whole := &r.leadership.follower(h.to).copying, h.append
	if match[h.to] >= c.lastCopied {
		c.unconfirmed = 0
	}
	if c.unconfirmed >= copyPatience {
		*c = copying{directTicks: directTicks}
	}
	if whole == nil || c.directTicks > 0 || len(whole.Entries) == 0 {
		return false
	}
	if match[via] <= whole.GetIndex() {
		return true // it has none of them yet, and if it has stalled, a commit will be late
	}
	count := min(len(whole.Entries), int(match[via]-whole.GetIndex()))
	last := whole.Entries[count-1]
	stripped := &pb.Message{
		Type: whole.Type, To: whole.To, From: whole.From, Term: whole.Term, Commit: whole.Commit,
		Index: whole.Index, LogTerm: whole.LogTerm, Entries: []*pb.Entry{{Index: last.Index, Term: last.Term}},
	}
	body, _ := proto.Marshal(stripped) // a Raft message has no field that can be invalid
	r.node.send(nodeOf(via), message{verb: verbCopy, group: r.group.id, body: body})
	if c.unconfirmed == 0 {
		c.lastCopied = last.GetIndex()
	}
	c.unconfirmed++

	whole.Index, whole.LogTerm, whole.Entries = last.Index, last.Term, slices.Clone(whole.Entries[count:])
	h.joined, h.size = len(whole.Entries), dataBytes(whole.Entries)
	if len(whole.Entries) == 0 {
		h.append = nil
	}
	return true
}

// sendCopy fills a stripped append from this replica's log, and passes it on.
func (r *replica) sendCopy(body []byte) {
	m := new(pb.Message)
	if proto.Unmarshal(body, m) != nil || len(m.Entries) != 1 {
		return
	}
	before, err := r.log.Term(m.GetIndex())
	if err != nil || before != m.GetLogTerm() {
		return
	}
	last := m.Entries[0]
	m.Entries, _ = storage{r.log, r}.Entries(m.GetIndex()+1, last.GetIndex()+1, math.MaxUint64) // none if it lacks any
	if len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].GetTerm() == last.GetTerm() {
		r.sendRaft(m, unfit)
	}
}

func dataBytes(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
