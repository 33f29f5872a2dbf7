package leader

import (
	"maps"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

// newIntentCluster has the four shards of rivals.
func newIntentCluster(t *testing.T) *cluster {
	c := newVaultedCluster(t, 4, tenth())
	c.change(func(uint64, *pb.DatasetChange) { c.catalog.Meanings, c.catalog.Release = 1, 7 })
	c.run(time.Second)
	return c
}

func (c *cluster) submitWith(job *pb.Job, intent *pb.Intent, want pb.Status) *pb.Reply {
	c.t.Helper()
	job.Indexing = job.IndexingAt(c.homeOf(job), len(c.members))
	reply := c.ask(c.homeOf(job), &pb.Request{Intent: intent, Kind: &pb.Request_Submit{Submit: pb.Encode(job)}})
	if reply.Status != want {
		c.t.Fatalf("the reply is %v, want %v", reply, want)
	}
	return reply
}

func (c *cluster) intentFor(job *pb.Job, homes ...uint32) *pb.Intent {
	c.t.Helper()
	c.members[c.homeOf(job)].machine.leader.intents.failedAt = c.now
	return &pb.Intent{IsOwnId: true, Homes: homes, Ticket: c.submitWith(job, &pb.Intent{IsOwnId: true}, pb.Status_STATUS_NEEDS_INTENT).Ticket}
}

func (c *cluster) beginSettling(shard int) (call uint64) {
	return c.send(shard, &pb.Request{Kind: &pb.Request_SettleIds{}})
}

func TestAJobWaitsForTheHomeOfItsIDsOtherIntent(t *testing.T) {
	c := newIntentCluster(t)
	first, second := rivals()
	c.cut(1, 2, 3)
	c.submitWith(first, c.intentFor(first), pb.Status_STATUS_OK)
	c.submitWith(first, &pb.Intent{IsOwnId: true}, pb.Status_STATUS_OK) // a retry needs none
	c.members[0].down = true
	c.members[2].restart()
	c.submitWith(second, c.intentFor(second, 0), pb.Status_STATUS_RIVAL_SILENT)
	c.lose = func(_ int, request *pb.Request) bool { return request.GetLearn() != nil }
	c.members[0].restart()
	c.run(time.Second)
	c.submitWith(second, c.intentFor(second, 0), pb.Status_STATUS_CONFLICT)
	c.wantBalance(60, 66, 0, 0)
}

func TestAnIDThatEveryShardHasKeptNeedsNoIntent(t *testing.T) {
	c := newIntentCluster(t)
	first, second := rivals()
	c.lose = func(_ int, request *pb.Request) bool { return request.GetLearn() != nil }
	c.submitWith(first, &pb.Intent{IsOwnId: true}, pb.Status_STATUS_OK)
	c.members[2].restore()
	c.cut(0, 1, 3)
	c.submitWith(second, &pb.Intent{IsOwnId: true}, pb.Status_STATUS_CONFLICT)
}

func TestAJobTakesAnIntentIfAShardCannotKeepItsID(t *testing.T) {
	for _, fault := range []testVault{{down: true}, {slow: true}} {
		c, job := newIntentCluster(t), newJob("job", 0, 40, 10)
		c.members[3].vault.down, c.members[3].vault.slow = fault.down, fault.slow
		ticket := c.submitWith(job, &pb.Intent{IsOwnId: true}, pb.Status_STATUS_NEEDS_INTENT).Ticket
		c.submitWith(job, &pb.Intent{IsOwnId: true, Ticket: ticket}, pb.Status_STATUS_OK)
		c.run(time.Second)
		c.wantBalance(0, 40, 0, 10)
	}
}

func TestABoundIDNeedsAnIntentOnlyWithoutItsIndex(t *testing.T) {
	c := newIntentCluster(t)
	c.submitWith(newJob("listed", 0, 6, 10), &pb.Intent{}, pb.Status_STATUS_OK)
	c.members[1].down = true
	job := newJob("unlisted", 0, 6, 10)
	ticket := c.submitWith(job, &pb.Intent{}, pb.Status_STATUS_NEEDS_INTENT).Ticket
	c.wantBalance(0, 6, 0, 10)
	c.submitWith(job, &pb.Intent{Ticket: ticket}, pb.Status_STATUS_OK)
	c.wantBalance(0, 6, 0, 20)
}

func TestATicketLapsesWithASettlingAndWithItsLeader(t *testing.T) {
	c := newIntentCluster(t)
	job := newJob("job", 0, 6, 10)
	for _, lapse := range []func(){func() { c.await(c.beginSettling(0)) }, c.members[0].restart} {
		intent := c.intentFor(job)
		lapse()
		c.cut(3)
		c.submitWith(job, intent, pb.Status_STATUS_NEEDS_INTENT)
		c.members[3].restart()
	}
	c.wantBalance(0, 6, 0, 0)
}

func TestAHomeSettlesOnlyOnceNoRestoreCanForgetItsIDs(t *testing.T) {
	c := newIntentCluster(t)
	first, second := rivals()
	c.members[2].vault.down = true
	c.lose = func(_ int, request *pb.Request) bool { return request.GetRound() != nil }
	c.begin(first)
	call := c.beginSettling(0) // while that job's attempt runs
	c.run(100 * time.Millisecond)
	c.lose = nil
	if c.run(5 * time.Second); c.replies[call] != nil || c.lookup(first) == nil {
		t.Fatalf("the reply is %v, and the job %v", c.replies[call], c.lookup(first))
	}
	c.members[2].restore()
	c.await(call)
	c.cut(0, 1, 3)
	c.wantConflict(second)
}

func TestAnIndexThatIsRolledBackToItsVaultsHeadLearnsItsIDsAgain(t *testing.T) {
	c := newIntentCluster(t)
	first, second := rivals()
	index := c.members[1]
	index.vault.slow = true
	c.wantState(c.submit(first), pb.State_STATE_ANSWERED)
	index.machine, index.store, index.vault.slow = nil, maps.Clone(index.vault.state), false
	index.restart()
	c.run(5 * time.Second)
	if claims := c.ask(1, &pb.Request{Kind: &pb.Request_Find{Find: second.Key().Message()}}).Listings; len(claims) != 1 {
		t.Fatalf("the index has the claims %v", claims)
	}
}

// tellsOver counts how often the shards tell each other of IDs, for a while.
func (c *cluster) tellsOver(duration time.Duration) (count int) {
	c.sent = nil
	c.run(duration)
	for _, request := range c.sent {
		if request.GetLearn() != nil {
			count++
		}
	}
	return count
}

// Each repeat costs a write, and over a slow vault that can keep a job waiting for minutes.
func TestAShardWithASlowVaultIsSeldomToldItsIDsAgain(t *testing.T) {
	c := newIntentCluster(t)
	c.members[3].vault.slow = true
	c.members[3].machine.Slow()
	c.wantState(c.submit(newJob("job", 0, 6, 10)), pb.State_STATE_ANSWERED)
	c.run(time.Second)
	if count := c.tellsOver(time.Minute); count > 0 {
		t.Errorf("it is told %d more times in a minute", count)
	}
	c.members[3].vault.slow = false
	c.run(slowRepeatPause)
	if reply := c.await(c.beginSettling(0)); reply.Status != pb.Status_STATUS_OK {
		t.Errorf("its home can't settle afterwards: %v", reply)
	}
}

func TestAHomeRepeatsNoIDsUntilItsOwnVaultHasBeenPromptForAWhile(t *testing.T) {
	c := newIntentCluster(t)
	home := c.members[0]
	c.members[3].vault.down = true
	c.wantState(c.submit(newJob("job", 0, 6, 10)), pb.State_STATE_ANSWERED)
	c.run(time.Second)
	if c.tellsOver(5*time.Second) == 0 {
		t.Fatal("a shard in an outage is not told again")
	}
	home.vault.slow = true
	home.machine.Slow()
	c.run(time.Second)
	home.vault.slow = false
	home.machine.Shipped(home.vault.head, home.vault.ceilings) // as a slow write does when it ends
	if count := c.tellsOver(time.Minute); count > 0 {
		t.Errorf("it is told %d more times in the minute after a slow write", count)
	}
	if c.tellsOver(calmBeforeRepeats) == 0 {
		t.Error("it is never told again")
	}
}
