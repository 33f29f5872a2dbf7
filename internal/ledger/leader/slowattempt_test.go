package leader

import (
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
