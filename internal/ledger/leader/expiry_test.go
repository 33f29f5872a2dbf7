package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestPatienceIsNotCutShortByAClock(t *testing.T) {
	c := newCluster(t, 1, locked())
	job := newJob("job", 0, 6, 500)
	job.PatienceMillis = 60_000
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.now = c.now.AddDate(1, 0, 0)
	c.run(30 * time.Second)
	c.now = c.now.AddDate(1, 0, 0)
	c.members[0].restart()
	c.run(25 * time.Second)
	c.wantState(c.lookup(job), pb.State_STATE_WAITING)
	c.now = c.now.AddDate(-5, 0, 0)
	c.run(5*time.Second + clockInterval)
	c.wantState(c.lookup(job), pb.State_STATE_EXPIRED)
}
