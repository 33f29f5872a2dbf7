package leader

import (
	"testing"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

func (m *member) IsAwaited(pb.Key) bool { return m.connected }

// queueFromConnection returns a waiting job whose connection no node admits to.
func queueFromConnection(t *testing.T, shards int) (*cluster, *pb.Job) {
	c, job := newCluster(t, shards, locked()), newJob("query", 0, 40, 600)
	job.Mark = ledger.ConnectionMark
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	return c, job
}

func TestAJobWhoseTurnComesBeforeItsConnectionIsHeardStillRuns(t *testing.T) {
	for _, watches := range []bool{false, true} {
		c, job := queueFromConnection(t, 2)
		c.unlockEarly(1_000_000)
		c.run(time.Minute)
		c.members[c.homeOf(job)].restart()
		c.run(time.Minute)
		c.wantState(c.lookup(job), pb.State_STATE_WAITING)
		c.wantBalance(0, 40, 0, 0)
		c.run(2 * obstacleLife)
		if watches {
			c.send(c.homeOf(job), &pb.Request{Kind: &pb.Request_Watch{Watch: &pb.JobKey{Analyst: 1, Id: job.Id}}})
		} else {
			c.connected = true
			c.lookup(job)
		}
		c.run(10 * time.Second)
		c.wantBalance(0, 40, 0, 600)
	}
}

func TestAJobThatNoConnectionAwaitsKeepsNoOtherOut(t *testing.T) {
	c, _ := queueFromConnection(t, 1)
	c.wantState(c.submit(newJob("later", 0, 40, 700)), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantBalance(0, 40, 0, 700)
}

func TestAJobThatNoConnectionAwaitsIsRefusedOnceItCanNeverFit(t *testing.T) {
	c, job := queueFromConnection(t, 1)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.submit(newJob("smaller", 0, 40, 450)), pb.State_STATE_ANSWERED)
	c.run(time.Minute)
	c.wantState(c.members[0].machine.Record(1, job.Id), pb.State_STATE_REFUSED)
}
