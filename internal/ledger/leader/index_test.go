package leader

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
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

// rivals returns two requests under one ID. With four shards their homes are 0 and 2, and their index is 1.
func rivals() (first, second *pb.Job) {
	first, second = newJob("job", 0, 6, 10), newJob("job", 60, 66, 10)
	second.Request = []byte("other")
	return first, second
}

func (c *cluster) wantConflict(job *pb.Job) {
	c.t.Helper()
	if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_CONFLICT {
		c.t.Fatalf("the reply is %v", reply)
	}
}

// cut keeps a shard's leader, and lets nobody reach it for longer than an election.
func (c *cluster) cut(shards ...int) {
	for _, shard := range shards {
		c.members[shard].down = true
	}
	c.run(2 * outage)
}

func TestAClaimWithoutAJobYieldsToTheJobThatTheIndexMissed(t *testing.T) {
	c := newCluster(t, 4, immediate())
	lost, paid := rivals()
	c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{lost.Listing(4)}}}})
	c.cut(0, 1)
	c.wantState(c.submit(paid), pb.State_STATE_ANSWERED)
	c.members[0].restart()
	c.members[1].restart()
	c.run(time.Second)
	c.members[1].restart()
	c.cut(2)
	c.wantConflict(lost)
	atItsHome := func(listing *pb.Listing) bool { return listing.Home == 2 }
	for _, request := range []*pb.Request{
		{Kind: &pb.Request_Page{Page: &pb.Page{Analyst: 1, Limit: 10}}}, {Kind: &pb.Request_Find{Find: paid.Key().Message()}},
	} {
		if listed := c.ask(1, request).Listings; !slices.ContainsFunc(listed, atItsHome) {
			t.Errorf("%v gets %v", request, listed)
		}
	}
}

func TestAJobIsListedOnceThoughItsHomeHadClaimedItsIDBefore(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{{Analyst: 1, Id: "job", Digest: []byte("lost")}}}}})
	c.cut(1)
	c.wantState(c.submit(newJob("job", 0, 6, 10)), pb.State_STATE_ANSWERED)
	c.members[1].restart()
	c.run(time.Second)
	if listed := c.ask(1, &pb.Request{Kind: &pb.Request_Page{Page: &pb.Page{Analyst: 1, Limit: 10}}}).Listings; len(listed) != 1 {
		t.Errorf("listed %v", listed)
	}
}

func TestOfTwoRequestsThatRaceForAnIDOneRuns(t *testing.T) {
	for _, indexDown := range []bool{false, true} {
		for homes := range 4 * 4 {
			for lead := range 6 {
				first, second := rivals()
				first.Claim.First, first.Claim.Last = int32(homes/4*day.RunDays), int32(homes/4*day.RunDays)
				second.Claim.First, second.Claim.Last = int32(homes%4*day.RunDays), int32(homes%4*day.RunDays)
				if homes/4 == homes%4 || indexDown && (homes/4 == 1 || homes%4 == 1) {
					continue
				}
				c := newCluster(t, 4, immediate())
				if indexDown {
					c.cut(1)
				}
				one := c.begin(first)
				c.run(time.Duration(lead) * 5 * time.Millisecond)
				other := c.begin(second)
				if a, b := c.await(one), c.await(other); a.Created == b.Created {
					t.Fatalf("with the index down %v and a lead of %d, the replies are %v and %v", indexDown, lead, a, b)
				}
			}
		}
	}
}

func TestAnIDStaysTakenUntilItsIndexHasCaughtUp(t *testing.T) {
	for name, away := range map[string][]int{"the index": {1}, "the other home too": {0, 1}, "the index, which is the other home": {1}} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, restarted), func(t *testing.T) {
				c := newCluster(t, 4, immediate())
				late, paid := rivals()
				if name == "the index, which is the other home" {
					late.Claim.First, late.Claim.Last = day.RunDays, day.RunDays
				}
				c.submit(newJob("before", late.Claim.First, late.Claim.Last, 1))
				c.cut(away...)
				c.wantState(c.submit(paid), pb.State_STATE_ANSWERED)
				c.lose = func(_ int, request *pb.Request) bool {
					return slices.ContainsFunc(request.GetRound().GetListings(), func(listing *pb.Listing) bool { return listing.MissedMillis != 0 })
				}
				for _, shard := range away {
					if c.members[shard].down = false; restarted {
						c.members[shard].restart()
					}
				}
				c.submit(newJob("after", late.Claim.First, late.Claim.Last, 1))
				c.wantConflict(late)
				c.wantState(c.submit(paid), pb.State_STATE_ANSWERED)
			})
		}
	}
}

func TestAJobAsksOnlyItsIndexWhileAllIsWell(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.submit(newJob("first", 0, 6, 1))
	c.sent = nil
	c.submit(newJob("second", 0, 6, 1))
	if c.sent = slices.DeleteFunc(c.sent, func(request *pb.Request) bool { return request.GetRound() == nil }); len(c.sent) != 1 {
		t.Errorf("sent %v", c.sent)
	}
}

func TestAnIDStaysTakenWhileItsIndexAndItsHomeAreAway(t *testing.T) {
	for _, missed := range []int{0, 3000} { // jobs that the second home hears of late, from a new leader
		c := newCluster(t, 2, immediate())
		if missed > 0 {
			c.cut(0)
		}
		for i := range missed {
			c.begin(newJob(fmt.Sprintf("%064d", i), day.RunDays, day.RunDays, testCap+1))
		}
		first, second := rivals()
		first.Claim.First, first.Claim.Last = day.RunDays, day.RunDays
		c.wantState(c.submit(first), pb.State_STATE_ANSWERED)
		if missed > 0 {
			c.members[0].restart()
			c.members[1].restart()
		}
		c.run(time.Second)
		c.cut(1)
		c.wantConflict(second)
		for i := range missed {
			job := newJob(fmt.Sprintf("%064d", i), 0, 0, 1)
			job.Request = []byte("other")
			c.wantConflict(job)
		}
	}
}

func TestIDsOfAnEarlierFormatStayTakenWhileTheirHomeIsAway(t *testing.T) {
	c := newCluster(t, 2, immediate())
	home := c.members[1]
	home.store = kv.Memory{}
	home.machine = NewMachine(1, 2, home.store, home)
	apply := func(command []byte) {
		home.machine.Apply(home.term, 0, pb.Encode(&pb.Batch{Format: state.FormatV2, Commands: [][]byte{command}}))
	}
	apply(pb.Encode(&pb.Command{Kind: &pb.Command_Configure{Configure: c.catalog}}))
	const jobs = 2500
	for i := range jobs {
		job := newJob(fmt.Sprint(i), day.RunDays, day.RunDays, []int64{1, 1, testCap + 1}[min(i, 2)])
		job.Indexing = pb.Indexing_INDEXING_HERE
		apply(pb.DecideCommand(&pb.Decide{Job: job, Seed: []byte("seed"), Nonce: []byte("nonce")}, nil))
	}
	apply(pb.Encode(&pb.Command{Kind: &pb.Command_End{End: &pb.End{Analyst: 1, Id: "1", State: pb.State_STATE_ABANDONED}}}))
	home.restart()
	c.change(func(uint64, *pb.DatasetChange) {})
	for range 3 {
		c.run(time.Second)
		c.sent = nil
		home.restart()
	}
	c.run(time.Second)
	if slices.ContainsFunc(c.sent, func(request *pb.Request) bool { return len(request.GetLearn()) > unloggedBytes }) {
		t.Error("a new leader told the IDs again")
	}
	c.cut(1)
	for i := range jobs {
		job := newJob(fmt.Sprint(i), 0, 0, 1)
		job.Request = []byte("other")
		c.wantConflict(job)
	}
}

func TestAHomeKeepsIDsOnlyUntilEveryShardHasThem(t *testing.T) {
	c := newCluster(t, 3, immediate())
	c.cut(2)
	for i := range 1500 { // one at a time, so that a page has all been told before it ends
		c.submit(newJob(fmt.Sprintf("%064d", i), day.RunDays, day.RunDays, testCap+1))
		c.run(20 * time.Millisecond)
	}
	home := c.members[1]
	pages := func() int {
		home.machine.Savepoint()
		return len(slices.DeleteFunc(slices.Collect(maps.Keys(home.store)), func(key string) bool { return key[0] != 'n' }))
	}
	before := pages()
	c.members[2].restart()
	c.run(time.Second)
	if before < 3 || pages() != 1 || home.machine.shard.FirstUntold(0).Page != home.machine.shard.FirstUntold(2).Page {
		t.Errorf("the home had %d pages, and has %d", before, pages())
	}
}

func TestARequestThatWasToldOfAConflictNeverRuns(t *testing.T) {
	for _, home := range []int32{1, 2} { // its index, and another
		for _, away := range [][]int{nil, {3}} {
			c := newCluster(t, 4, immediate())
			lost, late := rivals()
			late.Claim.First, late.Claim.Last = home*day.RunDays, home*day.RunDays
			// All that is left of a request that went ahead without its index, and was never logged.
			c.ask(3, &pb.Request{Kind: &pb.Request_Round{Round: &pb.Round{Listings: []*pb.Listing{lost.Listing(4)}}}})
			c.wantConflict(late)
			if away != nil {
				c.members[home].restart()
				c.cut(away...)
			}
			c.wantConflict(late)
		}
	}
}

// A shard reads its disk for each ID that it is told again, so every election would set off more.
func TestANewLeaderRepeatsFewIDs(t *testing.T) {
	c := newCluster(t, 3, immediate())
	submit := func(i int) { c.submit(newJob(fmt.Sprintf("%064d", i), day.RunDays, day.RunDays, testCap+1)) }
	for i := range 1000 {
		if submit(i); i%333 != 332 {
			continue
		}
		c.run(time.Second)
		c.sent = nil
		c.members[1].restart()
		c.run(time.Second)
		repeated := 0
		for _, request := range c.sent {
			repeated += len(pb.Decode[pb.Listings](request.GetLearn()).GetListings())
		}
		if repeated > 20 {
			t.Errorf("after %d jobs, %d IDs are told again", i+1, repeated)
		}
	}
	for i := range 999 {
		job := newJob(fmt.Sprintf("%064d", i), 0, 0, 1)
		if job.Request = []byte("other"); !c.members[0].machine.shard.IsMisused(job) {
			t.Fatalf("ID %d was never told", i)
		}
	}
}

func TestASlowShardLogsIDsOnceThoughTheyAreResent(t *testing.T) {
	c := newCluster(t, 2, immediate())
	slow, before := c.members[1], c.commands
	learn := &pb.Request{Call: 1, Kind: &pb.Request_Learn{Learn: pb.Encode(&pb.Listings{})}}
	for range 3 {
		slow.machine.Receive(0, pb.Encode(&pb.Message{Shard: new(uint32(0)), Requests: []*pb.Request{learn}}))
	}
	c.run(time.Second)
	if c.commands != before+1 {
		t.Errorf("it logged %d commands", c.commands-before)
	}
}

func TestAnIndexThatHasForgottenEverythingIsToldAgain(t *testing.T) {
	const jobs = 3000 // which takes several steps
	c := newCluster(t, 2, immediate())
	for i := range jobs {
		job := newJob(fmt.Sprint(i), 0, 6, 1)
		if draw := c.submit(job).Draw; i > 0 && draw != nil {
			c.notifyStored(job, draw.Nonce)
		}
	}
	c.run(time.Second)
	c.members[1].store = kv.Memory{}
	c.members[1].restart()
	c.change(func(uint64, *pb.DatasetChange) {})
	c.catalog.Epochs, c.catalog.Meanings = []uint64{0, 1 << 52}, 1
	isLacking := func() bool {
		return len(c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{ListLacking: true}}}).Lacking) > 0
	}
	for c.members[0].machine.shard.CatalogVersion() < c.catalog.CatalogVersion {
		c.run(10 * time.Millisecond)
	}
	for tries := 0; isLacking(); tries++ {
		if c.run(400 * time.Millisecond); tries > 100 {
			t.Fatal("it is never told of all")
		}
		c.members[0].restart()
	}
	listed := map[string]int{}
	for page := (&pb.Page{Analyst: 1, Limit: 100}); ; {
		reply := c.ask(1, &pb.Request{Kind: &pb.Request_Page{Page: page}})
		for _, listing := range reply.Listings {
			listed[listing.Id]++
		}
		if page.Before = reply.Next; page.Before == 0 {
			break
		}
	}
	if len(listed) != jobs || slices.Max(slices.Collect(maps.Values(listed))) != 1 {
		t.Errorf("the list counts as whole with %d of %d jobs, or has one twice", len(listed), jobs)
	}
}
