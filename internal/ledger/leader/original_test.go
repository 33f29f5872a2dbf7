package leader

import (
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/privacy"
)

func TestOneNodesBrokenLinksMakeNoJobPay(t *testing.T) {
	for _, node := range []uint32{1, 2} { // the leader's own is 2
		c := newCluster(t, 1, immediate())
		first, again := newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
		again.Fingerprint, again.Reuse, again.Indexing = first.Fingerprint, true, pb.Indexing_INDEXING_HERE
		c.notifyStored(first, c.submit(first).Draw.Nonce)
		c.run(lazyDelay * 2)
		c.lameNode = node
		reply := c.await(c.sendFrom(node, 0, &pb.Request{Kind: &pb.Request_Submit{Submit: pb.Encode(again)}}))
		c.wantState(pb.Decode[pb.Record](reply.Record), pb.State_STATE_REUSED)
	}
}

func TestADrawThatIsStoredDuringAnAttemptIsReused(t *testing.T) {
	for name, test := range map[string]struct {
		first      int32
		cost       int64
		unreadable bool
		want       pb.State
	}{
		"it would pay":                 {28, 10, false, pb.State_STATE_REUSED},
		"it would be refused":          {28, testCap, false, pb.State_STATE_REUSED},
		"it holds":                     {27, 10, false, pb.State_STATE_REUSED},
		"it holds, and cannot read it": {27, 10, true, pb.State_STATE_REFUSED},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, immediate())
			c.submit(newJob("tells the home what each shard lacks", 30, 30, 10))
			slow, quick := newJob("slow", test.first, 28, test.cost), newJob("quick", test.first, 28, test.cost)
			slow.Claim.Analyst, slow.Fingerprint, slow.Reuse = 2, quick.Fingerprint, true
			c.unreadable = test.unreadable
			c.lose = func(to int, request *pb.Request) bool { return to == 2 && request.GetRound() != nil } // its analyst's index
			call := c.begin(slow)
			c.notifyStored(quick, c.submit(quick).Draw.Nonce)
			if c.replies[call] != nil {
				t.Fatal("the slow job was decided first")
			}
			c.lose = nil
			c.wantState(c.afterOutage(slow, pb.Decode[pb.Record](c.await(call).Record)), test.want)
			c.run(time.Second)
			c.wantBalance(day.Day(test.first), 28, 0, privacy.Rho(test.cost))
		})
	}
}

func TestSilenceRefusesNoJobThatMayOnlyReuse(t *testing.T) {
	c := newCluster(t, 1, immediate())
	first, again := newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
	again.Fingerprint, again.Reuse, again.Indexing = first.Fingerprint, true, pb.Indexing_INDEXING_HERE
	c.notifyStored(first, c.submit(first).Draw.Nonce)
	submit := func() *pb.Reply {
		return c.ask(0, &pb.Request{Kind: &pb.Request_SubmitReuseOnly{SubmitReuseOnly: pb.Encode(again)}})
	}
	c.unchecking, c.downNode = true, 1
	if reply := submit(); reply.Status != pb.Status_STATUS_BEHIND || c.lookup(again) != nil {
		t.Fatalf("with no word of its source it gets %v, and is %v", reply.Status, c.lookup(again).GetState())
	}
	c.unchecking, c.downNode = false, 0
	c.wantState(pb.Decode[pb.Record](submit().Record), pb.State_STATE_REUSED)
}

// afterOutage takes a new job's record. While answers cannot be read, it checks that the job waits its time, and returns its record after that.
func (c *cluster) afterOutage(job *pb.Job, first *pb.Record) *pb.Record {
	if !c.unreadable {
		return first
	}
	c.run(ledger.LongestWaitForFree - 10*time.Second)
	c.wantState(c.lookup(job), pb.State_STATE_WAITING)
	c.run(30 * time.Second)
	return c.members[c.homeOf(job)].machine.Record(job.Claim.Analyst, job.Id)
}

func (c *cluster) wantRefusedForFree(job *pb.Job) {
	c.t.Helper()
	if record := c.record(job); record.State != pb.State_STATE_REFUSED || !record.Obstacle.Unchecked {
		c.t.Fatalf("the record is %v", record)
	}
}

func TestAJobThatAwaitsAPurchasePaysOnlyOnceThatIsRead(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		c, job := newCluster(t, 1, immediate()), newJob("job", 0, 6, 10)
		job.Reuse, job.Indexing, c.unreadable = true, pb.Indexing_INDEXING_HERE, true
		c.ask(0, &pb.Request{Kind: &pb.Request_Submit{Submit: pb.Encode(job)}, AwaitsFree: true})
		if !comesBack {
			c.afterOutage(job, nil)
			c.wantRefusedForFree(job)
			continue
		}
		c.members[0].restart()
		c.run(time.Minute)
		c.wantBalance(0, 6, 0, 0)
		c.unreadable = false
		c.run(10 * time.Second)
		c.wantBalance(0, 6, 0, 10)
	}
}

// withLostAnswer has a job wait for an answer that can't be read. It may first have been queued for want of its rows.
func withLostAnswer(t *testing.T, wasQueued bool) (*cluster, *pb.Job) {
	c, first, again := newCluster(t, 1, immediate()), newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
	c.change(func(uint64, *pb.DatasetChange) { c.catalog.Release = 7 })
	again.Fingerprint, again.Reuse, again.Indexing = first.Fingerprint, true, pb.Indexing_INDEXING_HERE
	if c.noData = wasQueued; wasQueued {
		c.ask(0, &pb.Request{Kind: &pb.Request_SubmitDataless{SubmitDataless: pb.Encode(again)}})
	}
	call := c.begin(first)
	c.notifyStored(first, pb.Decode[pb.Record](c.await(call).Record).Draw.Nonce)
	c.unreadable = true
	c.wantState(c.submit(again), pb.State_STATE_WAITING)
	return c, again
}

func TestANewLeaderStartsNoNewWaitForALostAnswer(t *testing.T) {
	for _, wasQueued := range []bool{false, true} {
		c, again := withLostAnswer(t, wasQueued)
		c.run(100 * time.Second)
		c.members[0].restart()
		c.run(time.Minute)
		c.wantRefusedForFree(again)
	}
}

func TestAJobThatHasLongBeenQueuedStillWaitsForALostAnswer(t *testing.T) {
	c, again := withLostAnswer(t, false)
	c.run(ledger.LongestWaitForFree - time.Second)
	c.members[0].restart()
	c.run(15 * time.Second)
	c.unreadable = false
	c.run(time.Minute)
	c.wantState(c.lookup(again), pb.State_STATE_REUSED)
}

func TestAJobThatNewSettingsLetReuseDuringItsAttemptDoesNotPay(t *testing.T) {
	c := newCluster(t, 3, immediate())
	setLimits := func(limits map[uint32]int64) {
		c.change(func(version uint64, dataset *pb.DatasetChange) {
			dataset.Settings, dataset.SettingsVersion = pb.EncodeOrdered(&budget.Settings{Immediate: true, Limits: limits}), version
		})
		c.run(50 * time.Millisecond)
	}
	c.catalog.ReadableFormat = state.FormatV4
	first, again := newJob("first", 28, 28, 10), newJob("again", 28, 28, 10)
	again.Claim.Analyst, again.Fingerprint, again.Reuse = 2, first.Fingerprint, true
	c.notifyStored(first, c.submit(first).Draw.Nonce)
	setLimits(map[uint32]int64{2: 0})
	c.lose = func(to int, request *pb.Request) bool { return to == 2 && request.GetRound() != nil } // its analyst's index
	call := c.begin(again)
	c.run(50 * time.Millisecond)
	setLimits(nil)
	c.lose = nil
	c.wantState(pb.Decode[pb.Record](c.await(call).Record), pb.State_STATE_REUSED)
}

// The first job's draw is not stored yet. It read version 1, and this node's catalog gives that the history 1001.
func TestAnUnfinishedDrawIsNotReusedAcrossARollback(t *testing.T) {
	for name, test := range map[string]struct {
		paid, asked uint64
		isReused    bool
	}{"one history": {1001, 1002, true}, "the draw's is lost": {77, 1002, false}, "the job's is another": {1001, 77, false}} {
		c, first, again := newCluster(t, 1, immediate()), newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
		first.DataHistory = test.paid
		c.submit(first)
		c.change(func(uint64, *pb.DatasetChange) {})
		c.run(50 * time.Millisecond)
		again.Fingerprint, again.Reuse, again.DataVersion, again.DataHistory = first.Fingerprint, true, 2, test.asked
		reply := c.await(c.begin(again))
		if isReused := pb.Decode[pb.Record](reply.Record).GetState() == pb.State_STATE_REUSED; isReused != test.isReused {
			t.Errorf("%s: the job got %v", name, reply)
		}
		c.wantBalance(0, 6, 0, 10)
	}
}
