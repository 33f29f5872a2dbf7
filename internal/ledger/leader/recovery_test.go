package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestHoldsThatEveryShardTookWaitForTheHome(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) }
	c.wantState(c.submit(newJob("wide", 0, 100, 10)), pb.State_STATE_ANSWERED)
	c.members[3].down = true
	c.run(time.Minute)
	c.wantBalance(0, 83, 10, 0)
	if holds := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{}}}).Holds; len(holds) != 1 {
		t.Fatalf("the holds in doubt are %v", holds)
	}
	c.members[3].restart()
	c.run(3 * time.Second)
	c.wantBalance(0, 100, 0, 10)
}

func TestAShardThatKnowsTheOutcomeTellsTheOthers(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.lose = func(to int, request *pb.Request) bool { return resolves(request) && to != 1 }
	c.submit(newJob("wide", 0, 100, 10))
	c.run(outcomeDelay + 100*time.Millisecond)
	c.members[3].down = true
	c.run(3 * time.Second)
	c.wantBalance(0, 100, 0, 10)
}

func TestAShardThatNeverHeldFreesTheOthersAndRefusesALateCopy(t *testing.T) {
	c := newCluster(t, 4, immediate())
	var late *pb.Request
	c.lose = func(to int, request *pb.Request) bool {
		if to == 1 && reserves(request) != nil {
			late = request
			return true
		}
		return false
	}
	c.begin(newJob("wide", 0, 100, 10))
	c.run(100 * time.Millisecond)
	c.wantBalance(0, 27, 10, 0)
	c.members[3].down = true
	c.run(3 * time.Second)
	c.members[1].restart()
	if vote := c.ask(1, late); len(vote.Refusals) != 1 {
		t.Fatalf("the vote is %v", vote)
	}
	c.wantBalance(0, 100, 0, 0)
}

func TestALateCopyOfACommittedReservationHoldsNothing(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.submit(newJob("wide", 0, 50, 10))
	c.run(time.Second)
	c.members[0].restart()
	for _, request := range c.sent {
		if reserves(request) != nil {
			c.ask(0, request)
		}
	}
	c.wantBalance(0, 50, 0, 10)
}

func TestABalanceWaitsForAReleasedAnswersHolds(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) }
	c.submit(newJob("wide", 0, 50, 10))
	c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{Dataset: 1, Last: 50, Freshness: pb.Freshness_FRESHNESS_SETTLED}}})
	c.wantBalance(0, 50, 0, 10)
}

func TestAJobBehindAHoldInDoubtIsToldSo(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) }
	c.submit(newJob("wide", 0, 50, testCap))
	c.members[1].down = true
	c.run(3 * time.Second)
	if record := c.submit(newJob("behind", 0, 6, 1)); !record.Obstacle.GetVerdict().GetInDoubt() {
		t.Fatalf("the job is %v", record)
	}
}

// Shard 0 is slow: it goes on replying, but not to a request for a hold.
func TestTheHoldsOfALostAttemptDoNotWaitForASlowShard(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		c, job := newCluster(t, 4, locked()), newJob("wide", 0, 100, 600)
		if cancelled {
			c.wantState(c.submit(job), pb.State_STATE_WAITING)
		}
		c.lose = func(to int, request *pb.Request) bool { return to == 0 && reserves(request) != nil }
		c.unlockEarly(1_000_000)
		if !cancelled {
			c.wantState(c.submit(newJob("takes", 30, 30, 600)), pb.State_STATE_ANSWERED)
			c.begin(job)
		}
		for c.block(60).Held == 0 {
			c.run(5 * time.Millisecond)
		}
		if cancelled {
			c.ask(3, &pb.Request{Kind: &pb.Request_Cancel{Cancel: job.Key().Message()}})
		}
		c.run(2 * overdueAfter)
		c.wantBalance(56, 100, 0, 0)
		later := newJob("later", 100, 100, 600)
		later.Claim.Analyst = 3
		c.wantState(c.submit(later), pb.State_STATE_ANSWERED)
	}
}
