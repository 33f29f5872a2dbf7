package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A machine that is rolled back forgets its votes. If terms only counted up, it could help
// to elect a second leader in a term that had one, and Raft would splice the two histories,
// since it takes entries with one index and term for the same. Or the forgotten history
// could have the higher term, and displace all that has happened since.
//
// So a candidate's term is the time in microseconds, plus a random amount. Terms rise
// whatever the clocks say: a wrong one costs only the order between two such histories.
// Two rules keep that order when one clock is wrong:
//
//   - The time is the latest among the candidate's and its voters'. A machine that is resumed
//     from a snapshot has the snapshot's time, but it is not a majority.
//   - A term's top bits count eras. If a clock that was far ahead has left a term in the
//     future, the next term begins a new era at the right time.
const (
	termSpread = 1 << 16
	timeBits   = 52 // hold the microseconds until the year 2112
	lastEra    = 1<<(63-timeBits) - 1
	// farAhead is more than the clocks of working machines differ by.
	farAhead = time.Hour
)

func microseconds(now time.Time) uint64 { return uint64(min(max(0, now.UnixMicro()), 1<<timeBits-1)) }

// termAt returns the least term to stand in, at a time in microseconds.
func termAt(current, now uint64) uint64 {
	era, began := current>>timeBits, current%(1<<timeBits)
	if began > now+uint64(farAhead.Microseconds()) && era < lastEra {
		era++
	}
	return max(current, era<<timeBits|now)
}

// showClock puts the time in a field that Raft leaves empty in the answer to a pre-vote.
func (r *replica) showClock(response *pb.Message) {
	if response.GetType() == pb.MsgPreVoteResp {
		response.RejectHint = new(microseconds(r.now))
	}
}

// standInLaterTerm has a replica that has just become a candidate in a term stand in a later one.
func (r *replica) standInLaterTerm(term uint64) {
	later := termAt(term, max(microseconds(r.now), r.votersClock)) + 1 + r.node.Random()%termSpread
	// Raft takes on this message's term, and at once stands in the next.
	_ = r.raft.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: new(r.id), Term: new(later)})
}
