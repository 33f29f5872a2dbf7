package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/budget"
	"ration/internal/ledger/internal/pb"
)

// locked has no advances, and unlocks next to nothing by itself.
func locked() *budget.Settings { return &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 30_000} }

func (c *cluster) unlockEarly(partsPerMillion uint32) {
	c.change(func(_ uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{Last: testDays - 1, PartsPerMillion: partsPerMillion}}
	})
}

func TestJobsWithDifferentHomesAreRankedTogether(t *testing.T) {
	c := newCluster(t, 4, locked())
	large, small := newJob("large", 0, 10, 90), newJob("small", 0, 60, 50)
	c.wantState(c.submit(large), pb.State_STATE_WAITING)
	c.wantState(c.submit(small), pb.State_STATE_WAITING)
	c.unlockEarly(100_000)
	c.run(5 * time.Second)
	c.wantState(c.lookup(small), pb.State_STATE_ANSWERED)
	c.wantState(c.lookup(large), pb.State_STATE_WAITING)
}

func TestAHomeSchedulesItsOwnJobsWithoutTheScheduler(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"down":   func(c *cluster) { c.members[3].down = true },
		"silent": func(c *cluster) { c.lose = func(to int, _ *pb.Request) bool { return to == 3 } },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, locked())
			job := newJob("job", 0, 60, 50)
			c.wantState(c.submit(job), pb.State_STATE_WAITING)
			fail(c)
			c.unlockEarly(100_000)
			c.run(15 * time.Second)
			c.wantBalance(0, 60, 0, 50)
		})
	}
}

func TestAClockThatJumpsUnlocksOneStep(t *testing.T) {
	c := newCluster(t, 2, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 10})
	c.run(time.Second)
	step := c.block(0).Unlocked
	c.now = c.now.AddDate(10, 0, 0)
	c.run(time.Minute)
	if got := c.block(0).Unlocked; step == 0 || got != 2*step {
		t.Fatalf("%d is unlocked after the jump, and %d was before", got, step)
	}
}
