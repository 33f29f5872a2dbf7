package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestKnownAFailedDeletionCancelsWaitingJobs(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.finishUpgrade()
	job := newJob("job", 0, 6, 600)
	job.PatienceMillis = time.Minute.Milliseconds()
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	for _, isClosed := range []bool{true, false} {
		c.change(func(_ uint64, dataset *pb.DatasetChange) { dataset.Closed = isClosed })
		c.run(time.Second)
	}
	if c.lookup(job).State == pb.State_STATE_WAITING {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	c.wantState(c.lookup(job), pb.State_STATE_CANCELLED)
	t.Skip("KNOWN BUG: closing a dataset cancels its waiting jobs, even if it is then opened again")
}
