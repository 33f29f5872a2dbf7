package leader

import (
	"strconv"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestTheShardsDivideWhatAnAnalystMayHaveWaiting(t *testing.T) {
	const limit = 244 // 250,000 for 4 GiB, so 976 for 16 MiB, among four shards
	c := newCluster(t, 4, locked())
	c.memoryBytes = 16 << 20
	isRefused := func(job *pb.Job) bool { return c.await(c.begin(job)).Status == pb.Status_STATUS_QUEUE_FULL }
	for i := range limit {
		c.wantState(c.submit(newJob(strconv.Itoa(i), 0, 0, 50)), pb.State_STATE_WAITING)
	}
	if !isRefused(newJob("beyond", 0, 0, 50)) {
		t.Error("a job beyond the shard's part was taken")
	}
	c.wantState(c.submit(newJob("0", 0, 0, 50)), pb.State_STATE_WAITING) // a retry

	long, next := newJob("long", 0, 0, 50), newJob("next", 0, 0, 50)
	long.Claim.Analyst, next.Claim.Analyst, long.Request = 2, 2, make([]byte, 256<<10)
	c.wantState(c.submit(long), pb.State_STATE_WAITING)
	if !isRefused(next) {
		t.Error("a job beyond the shard's part of the bytes was taken")
	}
}

func TestAFullQueueTurnsAwayOnlyJobsThatWouldWait(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.memoryBytes = 1
	c.change(func(_ uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 20, Last: 30, PartsPerMillion: 1_000_000}}
	})
	c.run(time.Second)
	for i := range 100 {
		c.wantState(c.submit(newJob(strconv.Itoa(i), 40, 40, 50)), pb.State_STATE_WAITING)
	}
	c.wantState(c.submit(newJob("fits", 20, 30, testCap)), pb.State_STATE_ANSWERED)
	free := newJob("free", 20, 30, testCap)
	free.Fingerprint, free.Reuse = []byte("fits"), true
	c.wantState(c.submit(free), pb.State_STATE_REUSED)

	c.change(func(_ uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 84, Last: 84, PartsPerMillion: 1_000_000}}
	})
	c.run(time.Second)
	for _, job := range []*pb.Job{newJob("locked at home", 41, 41, 50), newJob("locked elsewhere", 83, 84, 50), newJob("again", 83, 84, 50)} {
		if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_QUEUE_FULL || c.lookup(job) != nil {
			t.Errorf("job %q gets %v", job.Id, reply)
		}
	}
	c.run(time.Second)
	c.wantBalance(83, 84, 0, 0)

	c.change(func(_ uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 83, Last: 83, PartsPerMillion: 10_000}}
	})
	c.run(time.Second)
	cheaper := newJob("again", 83, 84, 10)
	cheaper.Request = []byte("cheaper")
	c.wantState(c.submit(cheaper), pb.State_STATE_ANSWERED)
	cheaper = newJob("locked elsewhere", 84, 84, 10)
	cheaper.Request = []byte("cheaper")
	c.wantState(c.submit(cheaper), pb.State_STATE_ANSWERED) // a job that was turned away has not taken its ID
}

func TestAFullQueueHidesNoOtherOutcome(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.memoryBytes = 1
	c.change(func(_ uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 27, Last: 27, PartsPerMillion: 1_000_000}, {First: 30, Last: 30, PartsPerMillion: 1_000_000}}
	})
	c.run(time.Second)
	c.wantState(c.submit(newJob("spends elsewhere", 27, 27, testCap)), pb.State_STATE_ANSWERED)
	c.wantState(c.submit(newJob("spends at home", 30, 30, testCap)), pb.State_STATE_ANSWERED)
	for i := range 100 {
		c.wantState(c.submit(newJob(strconv.Itoa(i), 40, 40, 50)), pb.State_STATE_WAITING)
	}
	c.run(time.Second)
	dataless := func(job *pb.Job) *pb.Reply {
		return c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_SubmitDataless{SubmitDataless: pb.Encode(job)}})
	}
	used, free := newJob("spends elsewhere", 41, 41, 50), newJob("free", 30, 30, testCap)
	used.Request = []byte("another")
	free.Fingerprint, free.Reuse = []byte("spends at home"), true
	for name, test := range map[string]struct {
		reply  *pb.Reply
		status pb.Status
		state  pb.State
	}{
		"spent at home":       {reply: c.await(c.begin(newJob("a", 30, 30, 50))), state: pb.State_STATE_REFUSED},
		"spent elsewhere":     {reply: c.await(c.begin(newJob("b", 27, 28, 50))), state: pb.State_STATE_REFUSED},
		"a used ID":           {reply: c.await(c.begin(used)), status: pb.Status_STATUS_CONFLICT},
		"dataless and spent":  {reply: dataless(newJob("c", 30, 30, 50)), state: pb.State_STATE_REFUSED},
		"dataless and free":   {reply: dataless(free), state: pb.State_STATE_REUSED},
		"dataless and locked": {reply: dataless(newJob("d", 41, 41, 50)), status: pb.Status_STATUS_QUEUE_FULL},
	} {
		if state := pb.Decode[pb.Record](test.reply.Record).GetState(); test.reply.Status != test.status || state != test.state {
			t.Errorf("%s: got %v and %v", name, test.reply.Status, state)
		}
	}
}

func TestAllAnalystsQueuesTogetherFitTheNodesMemory(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.memoryBytes, c.waitingElsewhere = 8<<20, 560 // 488 jobs for one analyst, and 2,048 for all
	for analyst, want := range []int{488, 488, 256, 128, 100, 100} {
		taken := 0
		for ; taken < 1000; taken++ {
			job := newJob(strconv.Itoa(taken), 0, 0, 50)
			job.Claim.Analyst = uint32(analyst + 1)
			if c.await(c.begin(job)).Status == pb.Status_STATUS_QUEUE_FULL {
				break
			}
		}
		if taken != want {
			t.Errorf("analyst %d has %d jobs waiting, want %d", analyst+1, taken, want)
		}
	}
}
