package ledger

import (
	"bytes"
	"testing"
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

func (c *cluster) notifyStored(job *pb.Job, nonce []byte) {
	stored := &pb.Stored{Job: &pb.JobKey{Analyst: job.Claim.Analyst, Id: job.Id}, Nonce: nonce, AnswerSha256: []byte("hash")}
	c.members[c.homeOf(job)].machine.Receive(1, Encode(&pb.Message{Requests: []*pb.Request{{Kind: &pb.Request_Stored{Stored: stored}}}}))
	c.run(100 * time.Millisecond)
}

func (c *cluster) oldestPin() uint64 {
	return c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{Dataset: 1, Last: 6, OldestPin: true}}}).CatalogVersion
}

func TestAChargedJobIsPassedOnUntilItsAnswerIsStored(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := newJob("job", 0, 6, 10)
	charged := c.submit(job).Release
	c.reload(0, 6)
	c.members[0].restart()
	c.run(time.Minute)
	for node := uint32(1); node <= 3; node++ {
		if len(c.reminded[node]) == 0 || !bytes.Equal(Encode(c.reminded[node][0].Release), Encode(charged)) {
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

func TestARevokedUsersJobRestsUntilItKeepsOldRowsAlive(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 0, 6, 10))
	c.revoke(1)
	c.run(time.Minute)
	if len(c.reminded) > 0 {
		t.Fatalf("nodes were given %v", c.reminded)
	}
	c.reload(6, 6)
	c.run(time.Second)
	if len(c.reminded) == 0 {
		t.Fatal("no node was asked to finish it")
	}
}

func TestARestingJobKeepsNoOtherDaysRowsAlive(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("job", 2, 4, 10))
	c.revoke(1)
	c.reload(0, 0)
	c.reload(6, 6)
	c.run(time.Second)
	if pin, newest := c.oldestPin(), c.members[0].machine.shard.catalogVersion; pin != newest {
		t.Fatalf("the oldest pin is %d, though the job needs nothing that version %d replaces", pin, newest)
	}
}
