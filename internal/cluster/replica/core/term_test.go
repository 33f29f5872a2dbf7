package core

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestOfTwoHistoriesTheLaterElectionHasTheHigherTerm(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, shared := range map[string]uint64{
		"after right clocks":         microseconds(start),
		"after a clock a year ahead": microseconds(start.AddDate(1, 0, 0)),
	} {
		lost := termAt(shared, microseconds(start.Add(time.Second)))
		lost = termAt(lost+termSpread, microseconds(start.Add(2*time.Second)))
		present := termAt(shared, microseconds(start.Add(time.Minute)))
		if lost < shared || present <= lost+termSpread {
			t.Errorf("%s, term %d is followed by %d, and later by %d", name, shared, lost, present)
		}
	}
}

func TestACandidateTakesTheTimeFromItsVoters(t *testing.T) {
	voter, candidate := &replica{group: &group{now: time.Unix(2e9, 0)}}, new(replica)
	response := &pb.Message{Type: new(pb.MsgPreVoteResp)}
	voter.showClock(response)
	candidate.noteForElection(response)
	if candidate.votersClock != 2e15 {
		t.Errorf("the candidate takes the time for %d", candidate.votersClock)
	}
}
