package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// queueFromConnection returns a connection's waiting job, which nobody has watched yet.
func queueFromConnection(t *testing.T, shards int) (*cluster, *pb.Job) {
	c, job := newCluster(t, shards, locked()), newJob("query", 0, 40, 600)
	job.Mark = ledger.ConnectionMark
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	return c, job
}

// watch accepts no invitation if it is given 0.
func (c *cluster) watch(job *pb.Job, accepts *uint64) (call uint64) {
	return c.send(c.homeOf(job), &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}, Accepts: accepts})
}

func (c *cluster) awaitInvitation(job *pb.Job) uint64 {
	c.t.Helper()
	reply := c.await(c.watch(job, new(uint64(0))))
	if reply.Invitation == 0 {
		c.t.Fatalf("the watch got %v", reply)
	}
	return reply.Invitation
}

func TestAConnectionsJobPaysOnlyIfItsInvitationIsAcceptedInTime(t *testing.T) {
	for _, shards := range []int{1, 2} {
		c, job := queueFromConnection(t, shards)
		c.unlockEarly(1_000_000)
		missed := c.awaitInvitation(job)
		c.run(invitationLife + time.Second)
		c.watch(job, &missed) // as a node that wakes does
		c.run(time.Minute)
		c.wantBalance(0, 40, 0, 0)
		if reply := c.ask(c.homeOf(job), lookupOf(job)); !reply.Obstacle.GetUnawaited() {
			t.Errorf("the job waits for %v", reply.Obstacle)
		}

		c.members[c.homeOf(job)].restart()
		c.run(time.Minute)
		c.wantBalance(0, 40, 0, 0)
		number := c.awaitInvitation(job)
		c.wantState(c.lookup(job), pb.State_STATE_WAITING) // which must not wait for the invitation to end
		c.wantState(pb.Decode[pb.Record](c.await(c.watch(job, &number)).Record), pb.State_STATE_ANSWERED)
	}
}

func lookupOf(job *pb.Job) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: job.Claim.Analyst, Id: job.Id}}}
}

func TestAPausedLeaderTakesNoLateAcceptance(t *testing.T) {
	c, job := queueFromConnection(t, 1)
	c.unlockEarly(1_000_000)
	c.watch(job, new(c.awaitInvitation(job)))
	c.now = c.now.Add(time.Minute)
	c.run(time.Minute)
	c.wantBalance(0, 40, 0, 0)
}

func TestAnInvitedJobKeepsItsRoom(t *testing.T) {
	for _, shards := range []int{1, 2} {
		c, job := queueFromConnection(t, shards)
		c.wantState(c.submit(newJob("ranks lower", 0, 40, 700)), pb.State_STATE_WAITING)
		c.unlockEarly(1_000_000)
		number := c.awaitInvitation(job)
		c.run(time.Second)
		for _, day := range []int32{0, 40} {
			c.wantState(c.submit(newJob(fmt.Sprint("new on ", day), day, day, 500)), pb.State_STATE_WAITING)
		}
		c.run(invitationLife / 2)
		c.wantState(pb.Decode[pb.Record](c.await(c.watch(job, &number)).Record), pb.State_STATE_ANSWERED)
	}
}

func TestACancellationEndsAnInvitationAtOnce(t *testing.T) {
	c, job := queueFromConnection(t, 2)
	c.unlockEarly(1_000_000)
	number := c.awaitInvitation(job)
	reply := c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_Cancel{Cancel: job.Key().Message()}, Deserted: true})
	if record := pb.Decode[pb.Record](reply.Record); record.State != pb.State_STATE_CANCELLED || !record.Obstacle.GetDeserted() {
		t.Errorf("the record is %v", record)
	}
	c.watch(job, &number)
	c.run(time.Second)
	c.wantBalance(0, 40, 0, 0)
}

func TestJobsThatNoConnectionAwaitsKeepNoOtherOut(t *testing.T) {
	c := newCluster(t, 1, locked())
	for i := range 100 {
		job := newJob(fmt.Sprint(i), 0, 40, 600)
		job.Mark = ledger.ConnectionMark
		c.submit(job)
		c.watch(job, new(uint64(0)))
	}
	c.wantState(c.submit(newJob("later", 0, 40, 700)), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(2 * ledger.WatchLife)
	c.wantBalance(0, 40, 0, 700)
}

func TestAJobThatNoConnectionAwaitsIsRefusedOnceItCanNeverFit(t *testing.T) {
	c, job := queueFromConnection(t, 1)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.submit(newJob("smaller", 0, 40, 450)), pb.State_STATE_ANSWERED)
	c.run(time.Minute)
	c.wantState(c.record(job), pb.State_STATE_REFUSED)
}

func TestALookAtAConnectionsJobChangesNothing(t *testing.T) {
	c, job := queueFromConnection(t, 2)
	c.run(2 * obstacleLife)
	if reply := c.ask(c.homeOf(job), lookupOf(job)); reply.Obstacle.GetVerdict() == nil || reply.Obstacle.Unawaited {
		t.Errorf("before its turn the job waits for %v", reply.Obstacle)
	}
	c.unlockEarly(1_000_000)
	for range 5 {
		c.run(2 * obstacleLife)
		c.wantState(c.lookup(job), pb.State_STATE_WAITING)
	}
}
