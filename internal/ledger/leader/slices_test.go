package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

// slicedJob costs 301 on days 20 to 40, of which 300 is on one value.
func slicedJob(id string, value uint32) *pb.Job {
	job := newJob(id, 20, 40, 301)
	job.Claim.Slice, job.Claim.SlicedCost = []byte(slicing.New(1, slicing.Range{First: value, Last: value})), 300
	return job
}

func TestOnlyALoadThatMayChangeRowsFoldsItsDays(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.wantState(c.submit(slicedJob("a", 1)), pb.State_STATE_ANSWERED)
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 20, Last: 40, Version: version, Appends: true}}
	})
	c.wantState(c.submit(slicedJob("b", 2)), pb.State_STATE_ANSWERED)
	c.reload(25, 30)
	for _, m := range c.members {
		m.restart()
	}
	c.wantState(c.submit(slicedJob("c", 3)), pb.State_STATE_ANSWERED)
	c.run(5 * time.Second)
	c.wantBalance(20, 24, 0, 303)
	c.wantBalance(25, 30, 0, 603)
	c.wantBalance(31, 40, 0, 303)
}

// The hold is on the old rows' counters, so the job must not be answered from the new rows.
func TestAJobIsNotChargedAcrossAFoldOfItsHold(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.submit(slicedJob("a", 1))
	c.run(time.Second)
	job := slicedJob("b", 2)
	call := c.begin(job)
	c.members[1].turn()
	for c.block(20).Held == 0 {
		c.members[0].turn()
	}
	c.reload(20, 20)
	if reply := c.await(call); reply.Status != pb.Status_STATUS_BEHIND {
		t.Fatalf("the job's node is not told to send it again: %v", reply)
	}
	record := c.submit(job)
	c.run(5 * time.Second)
	if c.wantState(record, pb.State_STATE_ANSWERED); record.Draw.DataVersion != 2 {
		t.Errorf("it pins version %d", record.Draw.DataVersion)
	}
	c.wantBalance(20, 20, 0, 602)
	c.wantBalance(21, 40, 0, 302)
}

// The home would pin the old rows, so its claim must not share the new rows' counters.
func TestAShardHoldsNoSliceForAHomeThatLacksItsFold(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.reload(20, 20)
	for version, wantRefusals := range map[uint64]int{1: 1, 2: 0} {
		reserve := &pb.Reserve{Attempt: &pb.Attempt{Home: 1, Term: 9, Sequence: version}, Claim: slicedJob("a", 1).Claim.At(version)}
		reply := c.ask(0, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Reserves: []*pb.Reserve{reserve}}}})
		if len(reply.Refusals) != wantRefusals {
			t.Errorf("a hold for version %d got %v", version, reply)
		}
	}
}

func TestJobsOnOtherValuesThatArriveTogetherAllRun(t *testing.T) {
	c := newCluster(t, 1, immediate())
	var calls []uint64
	for value := range uint32(20) {
		job := slicedJob(fmt.Sprint(value), value)
		job.PatienceMillis = 0
		calls = append(calls, c.begin(job))
	}
	for _, call := range calls {
		c.wantState(pb.Decode[pb.Record](c.await(call).Record), pb.State_STATE_ANSWERED)
	}
}
