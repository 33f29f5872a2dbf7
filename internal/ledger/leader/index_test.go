package leader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestAnIndexCatchesUpAndListsNewestFirst(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.members[1].down = true
	for i := range 5 {
		job := newJob(fmt.Sprint(i*2%5), 0, 6, 1)
		c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
	}
	c.members[0].restart()
	c.members[1].restart()
	c.run(time.Second)
	var ids []string
	for page := (&pb.Page{Analyst: 1, Limit: 2}); ; {
		reply := c.ask(1, &pb.Request{Kind: &pb.Request_Page{Page: page}})
		for _, listing := range reply.Listings {
			ids = append(ids, listing.Id)
		}
		if page.Before = reply.Next; page.Before == 0 {
			break
		}
	}
	if !slices.Equal(ids, []string{"3", "1", "4", "2", "0"}) || len(slices.Collect(c.members[0].machine.shard.Unlisted(1))) != 0 {
		t.Fatalf("listed %v", ids)
	}
}

func TestAnIDClaimedForAnotherRequestIsNotCharged(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{{Analyst: 1, Id: "job", Digest: []byte("other")}}}}})
	job := newJob("job", 0, 40, 10)
	if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_CONFLICT {
		t.Fatalf("the reply is %v", reply)
	}
	c.run(time.Second)
	c.wantBalance(0, 40, 0, 0)
}

func TestAnIDIsNotUsedTwiceBecauseANodeOrTheIndexIsCutOff(t *testing.T) {
	for _, indexDown := range []bool{false, true} {
		c := newCluster(t, 4, immediate())
		first, second := newJob("job", 0, 6, 10), newJob("job", 60, 66, 10)
		c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{first.Listing(4)}}}})
		c.wantState(c.submit(first), pb.State_STATE_ANSWERED)
		c.members[1].down = indexDown
		second.Request = []byte("other")
		if reply := c.await(c.begin(second)); reply.Status != pb.Status_STATUS_CONFLICT {
			t.Fatalf("with the index down %v, the reply is %v", indexDown, reply)
		}
	}
}

func TestALongListingIsWholeAcrossRestarts(t *testing.T) {
	const jobs = 100
	c := newCluster(t, 1, immediate())
	for i := range jobs {
		if c.submit(newJob(fmt.Sprint(i), 0, 6, 1)); i%9 == 0 {
			c.members[0].restart()
		}
	}
	left := jobs
	for page := (&pb.Page{Analyst: 1, Limit: 7}); left == jobs || page.Before != 0; {
		reply := c.ask(0, &pb.Request{Kind: &pb.Request_Page{Page: page}})
		for _, listing := range reply.Listings {
			if left--; listing.Id != fmt.Sprint(left) {
				t.Fatalf("job %s is listed in place of %d", listing.Id, left)
			}
		}
		page.Before = reply.Next
	}
	if left != 0 {
		t.Fatalf("%d jobs are not listed", left)
	}
}
