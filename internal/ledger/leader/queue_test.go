package leader

import (
	"strconv"
	"testing"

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
