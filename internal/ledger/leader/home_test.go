package leader

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestAWaitingJobSurvivesARestartAndReachesItsWatcher(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.wantState(c.submit(newJob("job", 0, 6, 50)), pb.State_STATE_WAITING)
	c.members[0].restart()
	watch := c.send(0, &pb.Request{Kind: &pb.Request_Watch{Watch: &pb.JobKey{Analyst: 1, Id: "job"}}})
	c.unlockEarly(100_000)
	record := pb.Decode[pb.Record](c.await(watch).Record)
	c.wantState(record, pb.State_STATE_ANSWERED)
}

func TestTheFirstFinalStateWins(t *testing.T) {
	c := newCluster(t, 2, locked())
	cancel := func(job *pb.Job) *pb.Record {
		return pb.Decode[pb.Record](c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: 1, Id: job.Id}}}).Record)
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

func TestACancellationThatOvertakesItsJobBindsIt(t *testing.T) {
	c := newCluster(t, 2, immediate())
	job := newJob("job", 0, 40, 10)
	c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_Cancel{Cancel: job.Key().Message()}})
	c.wantState(c.submit(job), pb.State_STATE_CANCELLED)
	c.wantBalance(0, 40, 0, 0)
}

func TestARepeatIsNeverLogged(t *testing.T) {
	for _, shards := range []int{1, 4} {
		c := newCluster(t, shards, immediate())
		job := newJob("job", 0, 100, 10)
		c.notifyStored(job, c.submit(job).Draw.Nonce)
		c.run(time.Second)
		before := c.commands
		c.notifyStored(job, c.submit(job).Draw.Nonce)
		for shard := range shards {
			for _, request := range slices.Clone(c.sent) {
				if round := request.GetRound(); round != nil && round.Listings == nil && shard != c.homeOf(job) {
					c.send(shard, request)
				}
			}
		}
		if c.run(time.Second); c.commands != before {
			t.Errorf("with %d shards, repeats logged %d commands", shards, c.commands-before)
		}
	}
}

// Allocation stands for time here: a watch that copies the others takes both in proportion to their number.
func TestAWatchCostsNoMoreBesideThousandsOfOthers(t *testing.T) {
	c, job := newCluster(t, 1, locked()), newJob("job", 0, 6, 500)
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	const watches = 5000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range watches {
		c.send(0, &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}})
	}
	c.run(50 * time.Millisecond)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / watches; each > 20_000 {
		t.Errorf("a watch allocates %d bytes", each)
	}
}
