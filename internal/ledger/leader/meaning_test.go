package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func claimsAnID(request *pb.Request) bool { return len(request.GetRound().GetListings()) > 0 }

// Turning it away would leave a claim that the job's next meaning conflicts with.
func TestAJobThatIsClaimingItsIDKeepsItsMeaningThroughAnUpdate(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.finishUpgrade()
	job := newJob("job", 0, 6, 1)
	job.Meanings, job.Indexing = 1, job.IndexingAt(0, 2)
	c.lose = func(_ int, request *pb.Request) bool { return claimsAnID(request) }
	call := c.begin(job)
	c.run(50 * time.Millisecond)
	c.change(func(version uint64, _ *pb.DatasetChange) { c.catalog.Meanings = version })
	c.run(50 * time.Millisecond)
	c.lose = nil
	if reply := c.await(call); reply.Status != pb.Status_STATUS_OK {
		t.Errorf("the job got %v", reply)
	}
	job.Id = "late"
	if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_STALE {
		t.Errorf("a job that came after the update got %v", reply)
	}
}
