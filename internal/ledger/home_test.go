package ledger

import (
	"testing"
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

func TestAWaitingJobSurvivesARestartAndReachesItsWatcher(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.wantState(c.submit(newJob("job", 0, 6, 50)), pb.State_STATE_WAITING)
	c.members[0].restart()
	watch := c.send(0, &pb.Request{Kind: &pb.Request_Watch{Watch: &pb.JobKey{Analyst: 1, Id: "job"}}})
	c.unlockEarly(100_000)
	record := decode[pb.Record](c.await(watch).Record)
	c.wantState(record, pb.State_STATE_ANSWERED)
}

func TestTheFirstFinalStateWins(t *testing.T) {
	c := newCluster(t, 2, locked())
	cancel := func(job *pb.Job) *pb.Record {
		return decode[pb.Record](c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: 1, Id: job.Id}}}).Record)
	}
	cancelled, expired, answered := newJob("cancelled", 0, 40, 50), newJob("expired", 0, 40, 50), newJob("answered", 0, 40, 50)
	expired.PatienceMillis = 2000
	for _, job := range []*pb.Job{cancelled, expired, answered} {
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
	}
	c.wantState(cancel(cancelled), pb.State_STATE_CANCELLED)
	c.run(3 * time.Second)
	c.unlockEarly(1_000_000)
	c.run(5 * time.Second)
	c.wantState(c.submit(cancelled), pb.State_STATE_CANCELLED)
	c.wantState(cancel(expired), pb.State_STATE_EXPIRED)
	c.wantState(cancel(answered), pb.State_STATE_ANSWERED)
	c.wantBalance(0, 40, 0, 50)
}
