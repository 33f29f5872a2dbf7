package leader

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

func TestAJobIsChargedOnceOnEveryShard(t *testing.T) {
	for _, shards := range []int{1, 3, 4} {
		c := newCluster(t, shards, immediate())
		job := newJob("wide", 5, 100, 10)
		twin := c.begin(job)
		first := c.submit(job)
		c.wantState(first, pb.State_STATE_ANSWERED)
		for _, m := range c.members {
			m.restart()
		}
		c.run(2 * reportTime)
		for _, again := range []*pb.Record{pb.Decode[pb.Record](c.await(twin).Record), c.submit(job)} {
			if again.State != first.State || !bytes.Equal(pb.Encode(again.Draw), pb.Encode(first.Draw)) ||
				!bytes.Equal(pb.Encode(again.Head), pb.Encode(first.Head)) {
				t.Fatalf("a retry got %v after %v", again, first)
			}
		}
		c.run(2 * time.Second)
		c.wantBalance(0, 4, 0, 0)
		c.wantBalance(5, 100, 0, 10)
		c.wantBalance(101, testDays-1, 0, 0)
	}
}

func TestRoomForThreeAnswersThreeWhateverTheirHomes(t *testing.T) {
	c := newCluster(t, 4, immediate())
	var jobs []*pb.Job
	for i := range 16 {
		jobs = append(jobs, newJob(fmt.Sprint("job", i), 0, int32(day.RunDays*(1+i%3)), testCap/3))
		c.begin(jobs[i])
	}
	c.run(10 * time.Second)
	states := map[pb.State]int{}
	for _, job := range jobs {
		states[c.lookup(job).State]++
	}
	if states[pb.State_STATE_ANSWERED] != 3 || states[pb.State_STATE_REFUSED] != 13 {
		t.Fatalf("the jobs ended as %v", states)
	}
	c.wantBalance(0, day.RunDays, 0, testCap/3*3)
}

func TestAJobThatOneShardCanNeverFitIsRefusedAndHoldsNothing(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.submit(newJob("most", 30, 30, testCap-1))
	record := c.submit(newJob("wide", 0, 100, 2))
	c.wantState(record, pb.State_STATE_REFUSED)
	if verdict := record.Obstacle.Verdict; verdict.Tightest != 30 || verdict.Free != 1 {
		t.Fatalf("the verdict is %v", verdict)
	}
	c.run(50 * time.Millisecond)
	c.wantBalance(31, 100, 0, 0)
}

func TestNoHoldsAreTakenWhileAShardIsUnreachable(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.members[1].down = true
	c.run(2 * outage)
	job := newJob("wide", 0, 100, 10)
	record := c.submit(job)
	c.wantState(record, pb.State_STATE_WAITING)
	c.run(10 * time.Second)
	for _, request := range c.sent {
		if slices.ContainsFunc(reserves(request), func(r *pb.Reserve) bool { return r.Attempt != nil }) {
			t.Fatalf("sent %v", request)
		}
	}
	if unreachable := record.Obstacle.Unreachable; len(unreachable) != 1 || unreachable[0] != 1 {
		t.Fatalf("the obstacle is %v", record.Obstacle)
	}
	c.members[1].restart()
	c.run(5 * time.Second)
	c.wantBalance(0, 100, 0, 10)
}

func TestHoldsAreReturnedIfAShardHasJustBecomeUnreachable(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.members[1].down = true
	c.wantState(c.submit(newJob("wide", 0, 100, 10)), pb.State_STATE_WAITING)
	c.run(time.Second)
	c.wantBalance(0, 27, 0, 0)
	c.wantBalance(56, 100, 0, 0)
}

func TestHoldsTakenUnderAnOldLimitAreNotCommitted(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.submit(newJob("earlier", 0, 6, 10))
	job := newJob("wide", 0, 40, 10)
	c.begin(job)
	for c.block(0).Held == 0 {
		c.run(5 * time.Millisecond)
		if len(c.sent) > 0 {
			c.members[1].down = true // so that the vote is lost
		}
	}
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Settings, dataset.SettingsVersion = pb.EncodeOrdered(&budget.Settings{Immediate: true, DefaultLimit: new(int64(15))}), version
	})
	c.members[1].down = false
	c.run(2 * time.Second)
	if record := c.submit(job); record.Obstacle.GetVerdict().GetObstacle() != budget.Obstacle_OBSTACLE_OVER_LIMIT {
		t.Fatalf("the job is %v", record)
	}
	c.wantBalance(7, 40, 0, 0)
}

func TestJobsShareARoundButNotItsOutcome(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.submit(newJob("most", 0, 0, testCap-1))
	c.run(time.Second)
	c.sent = nil
	blocked, calls := c.begin(newJob("blocked", 0, 100, 2)), []uint64{}
	for i := range 20 {
		calls = append(calls, c.begin(newJob(fmt.Sprint(i), 1, 100, 1)))
	}
	c.wantState(pb.Decode[pb.Record](c.await(blocked).Record), pb.State_STATE_REFUSED)
	for _, call := range calls {
		c.wantState(pb.Decode[pb.Record](c.await(call).Record), pb.State_STATE_ANSWERED)
	}
	if asking := slices.DeleteFunc(c.sent, func(request *pb.Request) bool { return reserves(request) == nil }); len(asking) != 3 {
		t.Errorf("three other shards were sent %d rounds", len(asking))
	}
}

func TestANarrowJobDoesNotWaitForAWiderOnesVotes(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.submit(newJob("first", 100, 100, 1)) // a leader's first job asks every shard about its ID
	c.lose = func(to int, _ *pb.Request) bool { return to == 0 }
	wide, start := c.begin(newJob("wide", 0, 100, 1)), c.now
	c.wantState(c.submit(newJob("narrow", 60, 100, 1)), pb.State_STATE_ANSWERED)
	if c.replies[wide] != nil || c.now.Sub(start) > 100*time.Millisecond {
		t.Errorf("after %v the wide job has %v", c.now.Sub(start), c.replies[wide])
	}
}
