package leader

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger/internal/pb"
)

// leaveAClaim has a job's first home claim its ID at the index, and die. It also returns the job as an update has moved it.
func leaveAClaim(t *testing.T, shards int, last int32) (c *cluster, first, moved *pb.Job) {
	c = newCluster(t, shards, immediate())
	c.finishUpgrade()
	first = newJob("job", 0, 6, 1)
	first.Meanings = c.catalog.Meanings
	c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{first.Listing(shards)}}}})
	moved = proto.CloneOf(first)
	moved.Claim.Last = last
	moved.Meanings++
	return c, first, moved
}

func TestAMovedRetryTakesOverAClaimThatHasNoJob(t *testing.T) {
	for _, last := range []int32{40, 70} { // its new home is the index, or a third shard
		c, first, moved := leaveAClaim(t, 3, last)
		c.wantState(c.submit(moved), pb.State_STATE_ANSWERED)
		c.wantConflict(first)
		c.run(time.Second)
		c.wantBalance(0, 6, 0, 1)
	}
}

func TestAMovedRetryTakesOverNothingWhileAShardIsSilent(t *testing.T) {
	c, first, moved := leaveAClaim(t, 3, 70)
	moved.Claim.First = moved.Claim.Last
	c.wantState(c.submit(first), pb.State_STATE_ANSWERED)
	c.cut(0)
	c.wantConflict(moved)
}

func TestTwoMeaningsOfARequestThatRacePayOnce(t *testing.T) {
	for _, last := range []int32{40, 70} {
		for lead := -12; lead <= 12; lead++ {
			c, early, late := leaveAClaim(t, 3, last)
			if lead < 0 {
				early, late = late, early
			}
			call := c.begin(early)
			c.run(time.Duration(max(lead, -lead)) * 10 * time.Millisecond)
			c.await(c.begin(late))
			c.await(call)
			c.run(3 * time.Second)
			c.wantBalance(0, 6, 0, 1)
		}
	}
}
