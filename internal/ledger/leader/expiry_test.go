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

func TestAJobOfAnEarlierReleaseEndsWithItsAnalystsLastToken(t *testing.T) {
	for _, comesToFit := range []bool{true, false} {
		c := newCluster(t, 2, locked())
		old, lasting := newJob("old", 0, 40, 500), newJob("lasting", 50, 50, 500)
		lasting.Plan = []byte("plan")
		c.wantState(c.submit(old), pb.State_STATE_WAITING)
		c.wantState(c.submit(lasting), pb.State_STATE_WAITING)
		c.tokensEnd = c.now.Add(time.Hour).UnixMilli()
		c.run(10 * time.Second)
		c.wantState(c.lookup(old), pb.State_STATE_WAITING)

		c.now = c.now.Add(time.Hour)
		want := pb.State_STATE_WAITING
		if comesToFit {
			c.unlockEarly(1_000_000)
			want = pb.State_STATE_ANSWERED
		}
		c.run(10 * time.Second)
		c.wantBalance(0, 40, 0, 0)
		if record := c.members[c.homeOf(old)].machine.Record(1, old.Id); record.State != pb.State_STATE_CANCELLED || !record.Revoked {
			t.Errorf("the record is %v", record)
		}
		c.wantState(c.lookup(lasting), want)
	}
}

func TestAClockThatWasFastWhenAJobArrivedDoesNotShortenItsPatience(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.finishUpgrade()
	job := newJob("job", 0, 40, 500)
	job.Plan, job.PatienceMillis, job.UntilMillis = []byte("plan"), 24*time.Hour.Milliseconds(), c.now.Add(time.Hour).UnixMilli()
	c.now = c.now.Add(time.Hour - 5*time.Second)
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.now = c.now.Add(-time.Hour)
	c.run(20 * time.Second)
	c.wantState(c.lookup(job), pb.State_STATE_WAITING)
	c.now = c.now.Add(time.Hour)
	c.run(10 * time.Second)
	c.wantState(c.members[c.homeOf(job)].machine.Record(1, job.Id), pb.State_STATE_CANCELLED)
}
