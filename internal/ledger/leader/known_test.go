package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

func TestKnownStoredCountersDoNotShrinkToFitTheNodesMemory(t *testing.T) {
	const mostBytes = 64 << 10
	c := newCluster(t, 1, immediate())
	for value := range uint32(400) {
		job := newJob(fmt.Sprint(value), 0, 0, 2)
		job.Claim.Slice, job.Claim.SlicedCost = []byte(slicing.New(1, slicing.Range{First: value, Last: value})), 1
		c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
	}
	c.memoryBytes = counterParts * mostBytes
	c.finishUpgrade()
	if c.members[0].machine.shard.Dataset(1).Book().CounterBytes() <= mostBytes {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: counters that were stored before the upgrade, or under a larger leader, stay over a node's bound")
}

func TestKnownAHoldLastsWhileNoNodeCanWriteToTheVault(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Limited: true})
	for _, m := range c.members {
		m.vault.slow = true
	}
	c.begin(newJob("wide", 0, day.RunDays, 10))
	c.run(time.Second)
	for _, m := range c.members {
		m.vault.slow, m.vault.down, m.vault.barred = false, true, true
	}
	if c.run(time.Minute); c.block(0).Held == 0 {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: an abort binds only once the vault has it, so a hold outlasts its 30 seconds")
}

func TestKnownEachAnalystMayQueueJobsWhateverTheNodesMemory(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.memoryBytes, c.waitingElsewhere = 8<<20, 1_000_000
	if c.await(c.begin(newJob("one more", 0, 0, 50))).Status == pb.Status_STATUS_QUEUE_FULL {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: an analyst's first 100 waiting jobs are taken however full the node is")
}

func TestKnownAJobThatFitsIsRefusedIfItsFreeAnswerCannotBeRead(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.askQuestion("first", 20, true, pb.State_STATE_ANSWERED)
	c.unreadable = true
	c.askQuestion("again", 10, true, pb.State_STATE_REFUSED)
	t.Skip("KNOWN BUG: to pay would spend budget for good on an answer that may come back")
}

func TestKnownTwoRequestsThatRaceForAnIDAreBothRefused(t *testing.T) {
	c := newCluster(t, 4, immediate())
	first, second := rivals()
	// A partition has let each claim the ID on one shard that the other needs, and has then cut it short.
	for shard, job := range []*pb.Job{second, first} {
		c.ask(shard, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{job.Listing(4)}}}})
	}
	c.run(10 * time.Minute)
	for _, job := range []*pb.Job{first, second} {
		if c.await(c.begin(job)).Status != pb.Status_STATUS_CONFLICT {
			t.Fatal("the bug has gone, so take it out of the README's known issues")
		}
	}
	c.wantBalance(0, 66, 0, 0)
	t.Skip("KNOWN BUG: a claim of an ID yields only to a job, so two claims can refuse each other for good")
}
