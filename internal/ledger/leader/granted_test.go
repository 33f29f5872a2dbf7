package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestGrantedJobsThatAwaitASlowShardKeepNoOtherBehindThem(t *testing.T) {
	for name, test := range map[string]struct {
		analyst uint32
		first   int32
	}{
		"the same analyst's on the home alone": {1, 30},
		"another's over the same shards":       {2, 27},
	} {
		c := newCluster(t, 2, locked())
		c.wantState(c.submit(newJob("takes the first step", 27, 28, 1)), pb.State_STATE_ANSWERED)
		for i := range 900 {
			c.wantState(c.submit(newJob(fmt.Sprint(i), 27, 28, 1)), pb.State_STATE_WAITING)
		}
		late := newJob("late", test.first, 30, 50)
		late.Claim.Analyst = test.analyst
		c.wantState(c.submit(late), pb.State_STATE_WAITING)
		c.lose = func(_ int, request *pb.Request) bool { return len(reserves(request)) > 0 }
		c.change(func(_ uint64, dataset *pb.DatasetChange) {
			dataset.Changes = []*pb.DayChange{{First: 27, Last: 28, PartsPerMillion: 1_000_000}}
		})
		home := c.members[1].machine.leader
		for len(home.undecided) == 0 {
			c.run(5 * time.Millisecond)
		}
		c.unlockEarly(1_000_000)
		c.run(50 * time.Millisecond)
		ticket := home.Waiter(late.Key()).Ticket
		c.send(1, &pb.Request{Kind: &pb.Request_Grant{Grant: &pb.Grant{Dataset: 1, Tickets: []uint64{ticket}}}})
		c.run(100 * time.Millisecond) // twenty turns, in which no vote has timed out
		if home.backlog().Granted < 500 {
			t.Fatalf("%s: only %d granted jobs are yet to start", name, home.backlog().Granted)
		}
		if home.Waiter(late.Key()) != nil && home.attempts[late.Key()] == nil {
			t.Errorf("%s has not started", name)
		}
	}
}
