package core

import pb "go.etcd.io/raft/v3/raftpb"

// A machine that is rolled back forgets its votes. If terms only counted up, it could help
// to elect a second leader in a term that had one, and Raft would splice the two histories,
// since it takes entries with one index and term for the same. Or the forgotten history
// could have the higher term, and displace all that has happened since.
//
// So a candidate's term is the time in microseconds, plus a random amount. Terms rise
// whatever the clocks say: a wrong one costs only the order between two such histories.
const termSpread = 1 << 16

// standInLaterTerm has a replica that has just become a candidate in a term stand in a later one.
func (r *replica) standInLaterTerm(term uint64) {
	later := max(term, uint64(max(0, r.now.UnixMicro()))) + 1 + r.node.Random()%termSpread
	// Raft takes on this message's term, and at once stands in the next.
	_ = r.raft.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: new(r.id), Term: new(later)})
}
