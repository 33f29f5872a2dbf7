package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

// A deletion's closing makes a job due, and a load opens the dataset again before the entry that ends the job.
func TestAJobWhoseDatasetIsOpenedAgainExpiresOnlyInItsOwnTime(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.finishUpgrade()
	job := newJob("job", 0, 6, 600)
	job.PatienceMillis = time.Minute.Milliseconds()
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	l := c.members[0].machine.leader
	l.expiries = nil
	l.proposeEnd(job.Key(), pb.State_STATE_EXPIRED, nil, func() {})
	c.run(time.Second)
	c.wantState(c.lookup(job), pb.State_STATE_WAITING)
	c.run(time.Minute)
	c.wantState(c.lookup(job), pb.State_STATE_EXPIRED)
}
