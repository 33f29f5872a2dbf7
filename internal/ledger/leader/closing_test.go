package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func (m *member) IsDeleted(uint32) bool { return m.deleted }

func (c *cluster) setClosed(isClosed bool) {
	c.change(func(_ uint64, dataset *pb.DatasetChange) { dataset.Closed = isClosed })
}

func TestOnlyADeletionThatSucceedsCancelsWaitingJobs(t *testing.T) {
	for _, succeeds := range []bool{false, true} {
		c, job := newCluster(t, 2, locked()), newJob("job", 0, 40, 600)
		c.finishUpgrade()
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
		c.setClosed(true)
		c.run(time.Second)
		c.unlockEarly(1_000_000)
		c.run(10 * time.Second)
		c.members[c.homeOf(job)].restart()
		c.run(10 * time.Second)
		c.wantState(c.lookup(job), pb.State_STATE_WAITING)
		c.wantBalance(0, 40, 0, 0)

		want := pb.State_STATE_CANCELLED
		if c.deleted = succeeds; !succeeds {
			c.setClosed(false)
			want = pb.State_STATE_ANSWERED
		}
		c.run(10 * time.Second)
		c.wantState(c.record(job), want)
	}
}

func TestAClosingAtAnyMomentCancelsNoWaitingJob(t *testing.T) {
	for turns, hadPaid := 0, false; !hadPaid; turns++ {
		c, job := newCluster(t, 2, locked()), newJob("job", 0, 40, 600)
		c.finishUpgrade()
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
		c.run(nudgeInterval - 100*time.Millisecond)
		c.unlockEarly(1_000_000)
		c.run(time.Duration(1+turns) * 5 * time.Millisecond)
		hadPaid = c.record(job).State == pb.State_STATE_ANSWERED
		c.setClosed(true)
		c.run(time.Second)
		c.setClosed(false)
		c.run(5 * time.Second)
		c.wantState(c.record(job), pb.State_STATE_ANSWERED)
	}
}

func TestWhatEndsAJobWhileItsDatasetIsClosedStillEndsIt(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.finishUpgrade()
	denied, impatient := newJob("denied", 0, 6, 600), newJob("impatient", 0, 6, 600)
	impatient.PatienceMillis = 5000
	c.submit(denied)
	c.submit(impatient)
	c.setClosed(true)
	c.withdraw()
	c.run(10 * time.Second)
	c.wantState(c.record(impatient), pb.State_STATE_CANCELLED)
	c.setClosed(false)
	c.run(10 * time.Second)
	c.wantState(c.record(denied), pb.State_STATE_CANCELLED)
}

func TestAClosingThatIsUndoneCancelsNoNewJob(t *testing.T) {
	for turns := range 20 {
		c, job := newCluster(t, 2, immediate()), newJob("job", 0, 40, 600)
		c.finishUpgrade()
		c.setClosed(true)
		c.run(time.Duration(turns) * 5 * time.Millisecond)
		c.await(c.begin(job))
		c.setClosed(false)
		c.run(10 * time.Second)
		c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
		c.run(time.Second)
		c.wantBalance(0, 40, 0, 600)
	}
}
