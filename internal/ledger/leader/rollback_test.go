package leader

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// loseToRollback runs a job on every shard, and then takes them back to before it. It
// returns the job's record, and the states that a replica of each would have kept.
func (c *cluster) loseToRollback(job *pb.Job) (record *pb.Record, kept []state.Kept) {
	save := func() (states []state.Kept) {
		for _, m := range c.members {
			m.machine.Savepoint()
			states = append(states, state.OpenKept(m.machine.shard.Index(), len(c.members), maps.Clone(m.store)))
		}
		return states
	}
	before := save()
	c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
	c.run(time.Second)
	record, kept = c.lookup(job), save()
	for i, m := range c.members {
		m.store = before[i].Store.(kv.Memory)
		m.machine = nil
		m.restart()
	}
	c.run(50 * time.Millisecond)
	return record, kept
}

func (c *cluster) recover(kept []state.Kept) {
	c.t.Helper()
	for shard, state := range kept {
		recovery := &pb.Recover{Dataset: 1}
		for charge := range state.Charges(1) {
			recovery.Charges = append(recovery.Charges, state.Lost(charge))
		}
		reply := c.ask(shard, &pb.Request{Kind: &pb.Request_Recover{Recover: recovery}})
		if reply.Status != pb.Status_STATUS_OK {
			c.t.Fatalf("shard %d replied %v", shard, reply.Status)
		}
	}
}

func TestALostChargeIsRecoveredOnceWithItsRecord(t *testing.T) {
	c := newCluster(t, 2, immediate())
	job := newJob("lost", 20, 40, 10)
	record, kept := c.loseToRollback(job)
	c.wantBalance(20, 40, 0, 0)
	for range 2 {
		c.recover(kept)
		c.wantBalance(20, 40, 0, 10)
	}
	if got := c.lookup(job); !proto.Equal(got, record) {
		t.Errorf("the record was %v, and is %v", record, got)
	}
	clear(c.reminded)
	c.run(10 * time.Second)
	if len(c.reminded) == 0 {
		t.Error("no node is asked to store the recovered job's answer")
	}
}

func TestARecoveredChargeStopsAtTheCap(t *testing.T) {
	c := newCluster(t, 1, immediate())
	_, kept := c.loseToRollback(newJob("lost", 0, 1, testCap/2))
	c.wantState(c.submit(newJob("again", 1, 1, testCap*3/4)), pb.State_STATE_ANSWERED)
	c.recover(kept)
	c.wantBalance(0, 0, 0, testCap/2)
	c.wantBalance(1, 1, 0, testCap)
	c.wantState(c.submit(newJob("more", 1, 1, 1)), pb.State_STATE_REFUSED)
	c.members[0].machine.Savepoint()
	c.members[0].machine = nil
	c.members[0].restart()
	c.run(50 * time.Millisecond)
	if c.block(0).Excess != 0 || c.block(1).Excess != testCap/4 {
		t.Errorf("after a restart the blocks are %+v and %+v", c.block(0), c.block(1))
	}
}

func TestAHomeGivesARecoveredChargeToItsOtherShardsOnce(t *testing.T) {
	c := newCluster(t, 2, immediate())
	job := newJob("lost", 20, 40, 10)
	_, kept := c.loseToRollback(job)
	onlyHome := []state.Kept{state.OpenKept(0, 2, kv.Memory{}), state.OpenKept(1, 2, kv.Memory{})}
	onlyHome[c.homeOf(job)] = kept[c.homeOf(job)]
	for _, states := range [][]state.Kept{onlyHome, kept} {
		c.recover(states)
		c.run(time.Second)
		c.wantBalance(20, 40, 0, 10)
	}
	if owed := c.members[c.homeOf(job)].machine.shard.Forwards(); len(owed) > 0 {
		t.Errorf("the home still owes %v", owed)
	}
}

func TestAKeptHoldIsSpentOnlyIfItsHomeCommittedIt(t *testing.T) {
	c := newCluster(t, 3, immediate())
	voter := c.members[0]
	voter.machine.Savepoint()
	before := maps.Clone(voter.store)
	c.lose = func(to int, request *pb.Request) bool {
		return resolves(request) || request.GetInquire() != nil || to == 1 && reserves(request) != nil
	}
	c.wantState(c.submit(newJob("committed", 20, 40, 10)), pb.State_STATE_ANSWERED)
	aborted := newJob("aborted", 20, 60, 100)
	aborted.PatienceMillis = 0
	c.begin(aborted)
	c.run(100 * time.Millisecond)
	c.wantBalance(20, 27, 110, 0)
	voter.machine.Savepoint()
	kept := state.OpenKept(voter.machine.shard.Index(), len(c.members), maps.Clone(voter.store))

	voter.store, voter.machine = before, nil
	voter.down = true
	c.run(10 * time.Second)
	voter.restart()
	c.lose = nil
	c.run(time.Second)
	c.wantBalance(20, 27, 0, 0)
	for range 2 {
		c.recover([]state.Kept{kept})
		c.wantBalance(20, 27, 0, 10)
	}
}

// The shard has yet to hear that the catalog has given a lost load's version to another.
func TestAnAnswerIsNotReusedForAnotherLoadWithItsVersion(t *testing.T) {
	c := newCluster(t, 1, immediate())
	for i, step := range []struct {
		history uint64
		want    pb.State
	}{{7, pb.State_STATE_ANSWERED}, {7, pb.State_STATE_REUSED}, {8, pb.State_STATE_ANSWERED}} {
		job := newJob(fmt.Sprint(i), 0, 6, 10)
		job.Fingerprint, job.Reuse, job.DataHistory = []byte("question"), true, step.history
		c.wantState(c.submit(job), step.want)
	}
}
