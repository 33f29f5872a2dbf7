package leader

import (
	"cmp"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

func TestAJobHoldsNothingThroughALongClaimOfItsID(t *testing.T) {
	c := newCluster(t, 4, immediate())
	job := newJob("job", 2*day.RunDays, 3*day.RunDays, 10)
	// Shards 1 and 2 are asked in turn, and reply only to the hold. They don't seem silent.
	c.lose = func(_ int, request *pb.Request) bool {
		return len(reserves(request)) == 0 && len(request.GetRound().GetListings()) > 0
	}
	call, home := c.begin(job), c.members[3].machine.leader
	for second := range 28 {
		for shard := range home.links {
			home.links[shard].heardAt = c.now
		}
		if c.run(time.Second); second == 1 {
			c.wantBalance(2*day.RunDays, 2*day.RunDays, 10, 0)
		}
	}
	c.wantBalance(2*day.RunDays, 3*day.RunDays, 0, 0)
	c.lose = nil
	c.wantState(pb.Decode[pb.Record](c.await(call).Record), pb.State_STATE_ANSWERED)
	c.run(5 * time.Second)
	c.wantBalance(2*day.RunDays, 3*day.RunDays, 0, 10)
}

func TestAJobWhoseOrderedHoldsTakeTooLongAsksItsShardsTogether(t *testing.T) {
	c := newCluster(t, 4, immediate())
	job := newJob("wide", 0, 3*day.RunDays, 10)
	c.members[0].down = true
	c.run(3 * time.Second)
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	home, firstAsked := c.members[c.homeOf(job)].machine.leader, map[[2]uint64]time.Time{}
	home.noteOn(job.Key()).clashed, c.members[0].down = true, false
	c.lose = func(shard int, request *pb.Request) bool { // each shard takes 6 seconds to hold
		if len(reserves(request)) == 0 || reserves(request)[0].Attempt == nil {
			return false
		}
		asked := [2]uint64{uint64(shard), reserves(request)[0].Attempt.Sequence}
		firstAsked[asked] = cmp.Or(firstAsked[asked], c.now)
		return c.now.Sub(firstAsked[asked]) < 6*time.Second
	}
	for range 120 {
		for shard := range home.links {
			home.links[shard].heardAt = c.now
		}
		c.run(time.Second)
	}
	c.wantBalance(0, 3*day.RunDays, 0, 10)
}
