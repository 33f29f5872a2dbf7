package leader

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func (c *cluster) notifyStored(job *pb.Job, nonce []byte) { c.notifyHash(job, nonce, "hash") }

func (c *cluster) notifyHash(job *pb.Job, nonce []byte, hash string) {
	stored := &pb.Stored{Job: &pb.JobKey{Analyst: job.Claim.Analyst, Id: job.Id}, Nonce: nonce, AnswerSha256: []byte(hash)}
	c.members[c.homeOf(job)].machine.Receive(1, pb.Encode(&pb.Message{Requests: []*pb.Request{{Kind: &pb.Request_Stored{Stored: pb.Encode(stored)}}}}))
	c.run(100 * time.Millisecond)
}

func (c *cluster) oldestPin() uint64 {
	return c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{Dataset: 1, Last: 6, OldestPin: true}}}).CatalogVersion
}

func TestAChargedJobIsPassedOnUntilItsAnswerIsStored(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	charged := c.submit(job).Draw
	c.reload(0, 6)
	c.members[0].restart()
	c.run(time.Minute)
	for node := uint32(1); node <= 3; node++ {
		if len(c.reminded[node]) == 0 || !bytes.Equal(pb.Encode(c.reminded[node][0].Draw), pb.Encode(charged)) {
			t.Fatalf("node %d was given %v, and the charge pinned %v", node, c.reminded[node], charged)
		}
	}
	c.notifyStored(job, []byte("another charge"))
	if pin := c.oldestPin(); pin != 1 {
		t.Fatalf("the oldest pin is %d before the answer is stored", pin)
	}

	c.notifyStored(job, charged.Nonce)
	clear(c.reminded)
	c.members[0].restart()
	c.run(time.Minute)
	if pin := c.oldestPin(); pin != 2 || len(c.reminded) > 0 {
		t.Fatalf("once it is stored the oldest pin is %d, and nodes are given %v", pin, c.reminded)
	}
	for key, value := range c.members[0].store {
		if bytes.Contains(value, charged.Seed) {
			t.Errorf("the seed is still under %q", key)
		}
	}
}

func TestANodeThatIsStillWorkingKeepsItsJob(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 0, 6, 10))
	for range 60 {
		c.run(time.Second)
		if len(c.reminded[1]) > 0 {
			c.send(0, &pb.Request{Kind: &pb.Request_Working{Working: &pb.JobKey{Analyst: 1, Id: "job"}}})
			delete(c.reminded, 1)
		}
	}
	if len(c.reminded[2])+len(c.reminded[3]) > 0 {
		t.Fatalf("other nodes were given %v", c.reminded)
	}
}

func TestANodeThatKeepsAskingAndFailingDoesNotKeepTheJob(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	for range 10 {
		c.submit(job)
		c.send(0, &pb.Request{Kind: &pb.Request_Unable{Unable: job.Key().Message()}})
	}
	if len(c.reminded[2])+len(c.reminded[3]) == 0 {
		t.Fatal("no other node was given the job")
	}
}

func TestARevokedUsersJobIsFinished(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 0, 6, 10))
	c.revoke(1)
	c.run(time.Minute)
	if len(c.reminded) == 0 {
		t.Fatal("no node was asked to finish it")
	}
}

func TestARevokedUsersJobThatOutlastsALeaderRestsForAWhile(t *testing.T) {
	for name, wake := range map[string]func(*cluster){
		"it keeps old rows alive": func(c *cluster) { c.reload(6, 6) },
		"time has passed":         func(c *cluster) { c.run(longestSleep) },
	} {
		c := newCluster(t, 1, immediate())
		c.submit(newJob("job", 0, 6, 10))
		c.revoke(1)
		c.members[0].restart()
		c.run(time.Minute)
		if len(c.reminded) > 0 {
			t.Fatalf("nodes were given %v", c.reminded)
		}
		wake(c)
		c.run(time.Second)
		if len(c.reminded) == 0 {
			t.Errorf("no node was asked to finish it, though %s", name)
		}
	}
}

func TestARestingJobKeepsNoOtherDaysRowsAlive(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 2, 4, 10))
	c.revoke(1)
	c.reload(0, 0)
	c.reload(6, 6)
	c.run(time.Second)
	if pin, newest := c.oldestPin(), c.members[0].machine.shard.CatalogVersion(); pin != newest {
		t.Fatalf("the oldest pin is %d, though the job needs nothing that version %d replaces", pin, newest)
	}
}

func TestOneNodeAtATimeHasTheSeed(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	charged := c.submit(job).Draw
	retry := func(node uint32) *pb.Draw {
		return pb.Decode[pb.Record](c.await(c.sendFrom(node, 0, &pb.Request{Kind: &pb.Request_Submit{Submit: pb.Encode(job)}})).Record).Draw
	}
	if retry(2).Seed != nil || retry(1).Seed == nil {
		t.Fatal("the seed is not for the first node alone")
	}
	c.downNode = 1
	if retry(2).Seed == nil || retry(3).Seed != nil {
		t.Fatal("the seed has not passed to one other node")
	}
	watch := c.sendFrom(3, 0, &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}})
	if c.run(time.Second); c.replies[watch] != nil {
		t.Fatalf("a watcher is given %v before the answer is stored", c.replies[watch])
	}
	if len(c.hurried) != 1 || c.hurried[0] != 2 {
		t.Errorf("nodes %v are told of the watcher, and node 2 has the job", c.hurried)
	}
	c.notifyStored(job, charged.Nonce)
	if draw := pb.Decode[pb.Record](c.await(watch).Record).Draw; draw.AnswerSha256 == nil {
		t.Fatalf("the watcher is given %v", draw)
	}
}

func TestAWatcherTakesTheLeaseOfANodeThatFallsSilent(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	charged := c.submit(job).Draw
	watch := c.sendFrom(2, 0, &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}})
	if c.run(leaseInterval); c.replies[watch] != nil {
		t.Fatalf("the watcher is given %v while the first node is well", c.replies[watch])
	}
	c.downNode = 1
	c.run(2 * leaseInterval)
	if draw := pb.Decode[pb.Record](c.replies[watch].GetRecord()).GetDraw(); !bytes.Equal(draw.GetSeed(), charged.Seed) {
		t.Fatalf("the watcher is given %v", draw)
	}
}

func TestANewLeaderLendsOnlyTheJobsThatNoNodeReports(t *testing.T) {
	c := newCluster(t, 1, immediate())
	running, lost := newJob("running", 0, 6, 10), newJob("lost", 0, 6, 10)
	c.submit(running)
	c.submit(lost)
	c.members[0].restart()
	watch := func(job *pb.Job) uint64 {
		return c.sendFrom(2, 0, &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}})
	}
	ofRunning, ofLost := watch(running), watch(lost)
	c.run(reportTime / 2)
	c.sendFrom(1, 0, &pb.Request{Kind: &pb.Request_Working{Working: running.Key().Message()}})
	c.run(2 * reportTime)
	if c.replies[ofRunning] != nil {
		t.Error("a job is lent though its node has reported it")
	}
	if pb.Decode[pb.Record](c.replies[ofLost].GetRecord()).GetDraw().GetSeed() == nil {
		t.Error("a job that no node has is not lent")
	}
}

func TestAWatcherMakesTheHomeLookForTheNodeThatHasItsJob(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	charged := c.submit(job).Draw
	c.unnoticedNode = 1
	watch := c.sendFrom(2, 0, &pb.Request{Kind: &pb.Request_Watch{Watch: job.Key().Message()}})
	c.run(2 * leaseInterval)
	if draw := pb.Decode[pb.Record](c.replies[watch].GetRecord()).GetDraw(); !bytes.Equal(draw.GetSeed(), charged.Seed) {
		t.Fatalf("the watcher is given %v", draw)
	}
}

func TestASecondAnswerToOneChargeIsAnAlarm(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	nonce := c.submit(job).Draw.Nonce
	for _, step := range []struct {
		hash   string
		alarms int
	}{{"first", 0}, {"first", 0}, {"second", 1}} {
		if c.notifyHash(job, nonce, step.hash); c.alarms != step.alarms {
			t.Fatalf("%d alarms after %+v", c.alarms, step)
		}
	}
}

func TestALongQueueIsChargedAtOnceAndHandedOutAsNodesHaveRoom(t *testing.T) {
	const jobs = 200
	c := newCluster(t, 1, locked())
	for i := range jobs {
		c.begin(newJob(fmt.Sprint(i), 0, 6, 5))
	}
	c.run(5 * time.Second)
	c.unlockEarly(1_000_000)
	for len(c.reminded) == 0 {
		c.run(100 * time.Millisecond)
	}
	c.run(time.Second)
	c.wantBalance(0, 6, 0, 5*jobs)
	first := c.reminded[1][0]
	if len(c.reminded[1]) != handedPerNode || len(c.reminded[2]) != handedPerNode {
		t.Fatalf("two nodes were given %d and %d jobs", len(c.reminded[1]), len(c.reminded[2]))
	}
	if c.notifyStored(first.Job, first.Draw.Nonce); len(c.reminded[1]) != handedPerNode+2 {
		t.Fatalf("a node that finished one job has been given %d", len(c.reminded[1]))
	}
	if c.lookup(newJob(fmt.Sprint(jobs-1), 0, 6, 5)).Draw.Seed == nil {
		t.Fatal("a resting job is not given to the node that asks for it")
	}
}

func TestAnAbandonedJobKeepsItsIDAndSpendAndNothingElse(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	c.submit(job)
	c.reload(0, 6)
	c.send(0, &pb.Request{Kind: &pb.Request_Unable{Unable: job.Key().Message()}})
	if stuck := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{ListStuck: true}}}).Stuck; len(stuck) != 1 {
		t.Fatalf("the stuck jobs are %v", stuck)
	}
	c.ask(0, &pb.Request{Kind: &pb.Request_Abandon{Abandon: job.Key().Message()}})
	c.members[0].restart()
	if record := c.submit(job); record.State != pb.State_STATE_ABANDONED || record.Draw.Seed != nil || c.oldestPin() != 2 {
		t.Fatalf("the job is %v, and the oldest pin is %d", record, c.oldestPin())
	}
	c.wantBalance(0, 6, 0, 10)
}

func TestANewLeaderListsTheJobsThatMayBeStuck(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 0, 6, 10))
	c.members[0].restart()
	if stuck := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{ListStuck: true}}}).Stuck; len(stuck) != 1 {
		t.Errorf("it lists %v", stuck)
	}
}
