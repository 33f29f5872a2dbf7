package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

func (c *cluster) knowsID(shard int, job *pb.Job) bool {
	return c.members[shard].machine.shard.Find(job.Key()) != nil
}

func TestWithManyShardsIDsAndCommitsRideWithTheNextHold(t *testing.T) {
	c := newCluster(t, 40, immediate())
	c.submit(newJob("first", 0, 100, 10)) // after which the shards know that no index has missed a job
	c.run(2 * time.Second)
	before, early := c.members[0].applied, newJob("early", 0, 100, 10)
	c.submit(early)
	c.submit(newJob("late", 0, 100, 10))
	if entries := c.members[0].applied - before; entries != 2 || !c.knowsID(0, early) {
		t.Errorf("two jobs made %d entries, and the first one's ID is known: %v", entries, c.knowsID(0, early))
	}
	c.wantBalance(0, 27, 10, 20)
}

func TestAnIDThatFindsNoRideTravelsAloneAndOnce(t *testing.T) {
	c, job := newCluster(t, 40, immediate()), newJob("lone", 0, 100, 10)
	c.submit(job)
	c.run(2 * time.Second)
	told := 0
	for _, request := range c.sent {
		if request.GetLearn() != nil {
			told++
		}
		if request.GetInquire() != nil {
			t.Error("a shard had to ask for the outcome")
		}
	}
	if told != 39 || !c.knowsID(39, job) {
		t.Errorf("the ID was sent %d times, and is known: %v", told, c.knowsID(39, job))
	}
	c.wantBalance(0, 100, 0, 10)
}

func TestAnArrivalThatUnlocksDaysWaitsForNoRide(t *testing.T) {
	c, job := newCluster(t, 40, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10}), newJob("paced", 0, 100, 10)
	c.submit(job)
	c.run(longestRide / 4)
	if !c.knowsID(39, job) {
		t.Error("the last shard has not heard of the job")
	}
}

func TestJobsInTurnMakeOneEntryEach(t *testing.T) {
	const jobs = 10
	c := newVaultedCluster(t, 1, &pb.Allowance{Limited: true})
	m := c.members[0]
	before := m.applied
	for i := range uint32(jobs) {
		job := slicedJob(fmt.Sprint(i), i)
		c.notifyStored(job, c.submit(job).Draw.Nonce)
		c.run(longestRide / 2)
	}
	if entries := m.applied - before; entries != jobs {
		t.Errorf("%d jobs made %d entries", jobs, entries)
	}
	c.run(3 * unusedPeriod)
	if m.machine.shard.Dataset(1).Book().HasSavings() || m.machine.shard.Unfinished(pb.Key{Analyst: 1, ID: fmt.Sprint(jobs - 1)}) != nil {
		t.Error("what found no ride was never logged")
	}
}

func TestAStoredAnswerWaitsForNoRideOnceItsExcerptIsWanted(t *testing.T) {
	c := newVaultedCluster(t, 1, &pb.Allowance{Limited: true})
	c.finishUpgrade()
	whole, part := newWhole("whole"), newJob("part", 0, 6, 10)
	part.Reuse, part.Wholes = true, whole.Whole
	c.notifyStored(whole, c.submit(whole).Draw.Nonce)
	c.await(c.begin(part))
	if reply := c.await(c.begin(part)); pb.Decode[pb.Record](reply.Original).GetDraw().GetAnswerSha256() == nil {
		t.Errorf("the second reply is %v", reply)
	}
}
