package leader

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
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

func TestDaysUnlockWithoutTheNewestDaysShard(t *testing.T) {
	c := newCluster(t, 4, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 40, DaySeconds: 24})
	c.members[3].down = true
	c.run(10 * time.Second)
	before := c.block(0).Unlocked
	c.run(10 * time.Second)
	if got, step := c.block(0).Unlocked-before, privacy.Rho(testCap/(40*budget.StepsPerDay)+1); got != 10*step {
		t.Fatalf("%d was unlocked in ten steps of %d", got, step)
	}
}

func TestTwoSchedulersUnlockNoFasterThanOne(t *testing.T) {
	c := newCluster(t, 2, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 10})
	c.run(time.Minute)
	c.now = c.now.Add(50 * time.Minute)
	before, book := c.block(0).Unlocked, c.members[0].machine.shard.Dataset(1).Book()
	last, _ := book.LastStep()
	second := &pb.Unlock{Dataset: 1, SteppedMillis: c.now.UnixMilli(), Step: &budget.Step{Number: last + 1, Unlocked: []int64{int64(2 * before)}}}
	c.ask(0, &pb.Request{Kind: &pb.Request_Unlock{Unlock: second}})
	if got := c.block(0).Unlocked; got != before {
		t.Fatalf("%d is unlocked, and %d was before", got, before)
	}
}

func TestAShardThatMissedAStepJudgesJobsAsTheSchedulerDoes(t *testing.T) {
	c := newCluster(t, 4, &budget.Settings{Analysts: 100})
	c.wantState(c.submit(newJob("large", 0, 6, testCap/2)), pb.State_STATE_WAITING)
	c.submit(newJob("small", testDays-1, testDays-1, 1))
	c.members[0].down = true
	c.now = c.now.Add(time.Hour)
	c.run(time.Minute)
	c.members[0].down = false
	c.run(10 * time.Second)
	returned, central := c.members[0].machine.shard.Dataset(1).Book().Survey(true), c.members[3].machine.shard.Dataset(1).Book().Survey(true)
	if len(central.Outlook.Rates) == 0 || !proto.Equal(returned.Outlook, central.Outlook) || !bytes.Equal(returned.Forecast, central.Forecast) {
		t.Fatalf("the shard goes by %v, and the scheduler by %v", returned.Outlook, central.Outlook)
	}
}

func TestShardsThatMadeOneStepApartComeToAgree(t *testing.T) {
	c := newCluster(t, 2, &budget.Settings{Analysts: 100})
	c.wantState(c.submit(newJob("large", 0, 6, testCap/2)), pb.State_STATE_WAITING)
	c.run(time.Second)
	book := func(shard int) *budget.Book { return c.members[shard].machine.shard.Dataset(1).Book() }
	last, _ := book(0).LastStep()
	for shard := range 2 {
		own := &budget.Step{Number: last + 1, Outlook: &budget.Outlook{Analysts: []uint32{1}, Rates: []uint64{uint64(1 + shard)}}}
		c.ask(shard, unlockRequest(&pb.Unlock{Dataset: 1, Step: own, SteppedMillis: c.now.UnixMilli()}))
	}
	c.run(10 * time.Second)
	agreed := book(0).Survey(false)
	if other := book(1).Survey(false); !proto.Equal(agreed.Outlook, other.Outlook) {
		t.Fatalf("one shard goes by %v, and the other by %v", agreed.Outlook, other.Outlook)
	}
	c.run(time.Minute)
	if later, _ := book(0).LastStep(); later != agreed.Step {
		t.Errorf("steps went on from %d to %d", agreed.Step, later)
	}
}

func TestArrivalsUnlockThoughTheLeaderChanges(t *testing.T) {
	c := newCluster(t, 1, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 100})
	for i := range 5 {
		c.begin(newJob(fmt.Sprint(i), 0, 0, testCap/100))
	}
	c.members[0].turn()
	c.wantBalance(0, 0, 0, 0)
	c.members[0].restart()
	c.run(5 * time.Second)
	if block := c.block(0); block.Spent != 5*testCap/100 || block.Unlocked != block.Spent {
		t.Fatalf("after five arrivals the day is %+v", block)
	}
}

func TestAnArrivalUnlocksEachOfItsDaysOnceWhicheverShardWasAway(t *testing.T) {
	for _, away := range []int{0, 1, 3} { // 2 is the home, and 3 the scheduler
		c := newCluster(t, 4, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
		c.cut(away)
		c.wantState(c.submit(newJob("wide", 0, 60, 50)), pb.State_STATE_WAITING)
		for range 2 {
			c.run(5 * time.Second)
			for _, m := range c.members {
				m.restart()
			}
		}
		c.run(5 * time.Second)
		c.wantBalance(0, 60, 0, 50)
		for _, d := range []day.Day{0, 30, 60} {
			if block := c.block(d); block.Unlocked != testCap/10 {
				t.Errorf("after shard %d was away, a day is %+v", away, block)
			}
		}
	}
}

func TestAShardThatWasAwayUnlocksAsThePolicyWasAtTheArrival(t *testing.T) {
	for _, later := range []*budget.Settings{{Policy: budget.PolicyDPFN, Parameter: 2}, {Policy: budget.PolicyDPFN, Parameter: 100}, locked()} {
		c := newCluster(t, 2, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
		c.cut(0)
		c.wantState(c.submit(newJob("wide", 27, 28, testCap)), pb.State_STATE_WAITING)
		c.change(func(version uint64, dataset *pb.DatasetChange) {
			dataset.Settings, dataset.SettingsVersion = pb.EncodeOrdered(later), version
		})
		c.run(time.Second)
		c.members[0].restart()
		c.run(5 * time.Second)
		if away, home := c.block(27).Unlocked, c.block(28).Unlocked; away != testCap/10 || home != testCap/10 {
			t.Errorf("after a change to %v, the days have %d and %d unlocked", later, away, home)
		}
	}
}

func TestLongJobsThatAllStopWaitingAtOnceDoNotFillTheLog(t *testing.T) {
	for want, end := range map[pb.State]func(*cluster){
		pb.State_STATE_REFUSED: func(c *cluster) {
			c.change(func(version uint64, dataset *pb.DatasetChange) {
				settings := locked()
				settings.Limits = map[uint32]int64{1: 0}
				dataset.Settings, dataset.SettingsVersion = pb.EncodeOrdered(settings), version
			})
		},
		pb.State_STATE_ANSWERED:  func(c *cluster) { c.unlockEarly(1_000_000) },
		pb.State_STATE_CANCELLED: func(c *cluster) { c.tokensEnd = c.now.UnixMilli() },
	} {
		c := newCluster(t, 1, locked())
		c.memoryBytes = 4 << 30
		var job *pb.Job
		for i := range 100 {
			job = newJob(fmt.Sprint(i), 0, 0, testCap/100)
			job.Request = make([]byte, 256<<10)
			c.wantState(c.submit(job), pb.State_STATE_WAITING)
		}
		end(c)
		longest := 0
		for range 4000 {
			c.run(5 * time.Millisecond)
			longest = max(longest, len(c.members[0].machine.leader.entries))
		}
		if got := c.lookup(job).State; got != want || longest > 4 {
			t.Errorf("the last job is %v, want %v, and a new one would have waited behind %d entries", got, want, longest)
		}
	}
}

func TestAJobWhoseDataIsBackDoesNotWaitForTheWalkRoundTheQueue(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.noData = true
	job := newJob("waits", 0, 0, 10)
	c.ask(0, &pb.Request{Kind: &pb.Request_SubmitDataless{SubmitDataless: pb.Encode(job)}})
	c.run(5 * time.Second)
	c.noData = false
	for range 2000 {
		c.members[0].machine.leader.reviewedAt = c.now // as if a long queue kept the walk away
		c.run(5 * time.Millisecond)
	}
	c.wantState(c.lookup(job), pb.State_STATE_ANSWERED)
}

// withDatasets adds to the first dataset until there are so many, each with a waiting job, and returns the last one's.
func (c *cluster) withDatasets(count uint32) (last *pb.Job) {
	c.catalog.CatalogVersion++
	for id := uint32(2); id <= count; id++ {
		dataset := proto.CloneOf(c.catalog.Datasets[0])
		dataset.Id = id
		c.catalog.Datasets = append(c.catalog.Datasets, dataset)
	}
	c.run(time.Second)
	for id := uint32(1); id <= count; id++ {
		last = newJob(fmt.Sprint("on ", id), 0, 0, 50)
		last.Claim.Dataset = id
		c.wantState(c.submit(last), pb.State_STATE_WAITING)
	}
	return last
}

func TestEveryDatasetGetsAPassWhileOthersAlwaysWantOne(t *testing.T) {
	const datasets = 3 * maxPasses
	c := newCluster(t, 1, locked())
	last := c.withDatasets(datasets)
	c.change(func(uint64, *pb.DatasetChange) {
		c.catalog.Datasets[datasets-1].Changes = []*pb.DayChange{{PartsPerMillion: 1_000_000}}
	})
	for range 4000 {
		for id := uint32(1); id < datasets; id++ { // as when passes take longer than they rest
			p := c.members[0].machine.leader.planFor(id)
			p.wanted, p.restUntil = true, time.Time{}
		}
		c.run(5 * time.Millisecond)
	}
	c.wantState(c.lookup(last), pb.State_STATE_ANSWERED)
}

func TestASurveyPassesOverNoOtherDatasetsQueue(t *testing.T) {
	c := newCluster(t, 1, locked())
	for i := range waitersPerPage {
		c.begin(newJob(fmt.Sprint(i), 0, 0, 50))
	}
	c.withDatasets(2)
	if reply := c.ask(0, surveyRequest(&pb.Survey{Dataset: 2, Waiters: true})); len(reply.Waiters) != 1 || reply.Next != 0 {
		t.Errorf("the first page has %d jobs, and goes on after %d", len(reply.Waiters), reply.Next)
	}
}

func TestASurveyLooksUpOneDayOfEachJobWithoutData(t *testing.T) {
	const jobs = 50
	c := newCluster(t, 1, locked())
	for i := range int32(jobs) {
		c.wantState(c.submit(newJob(fmt.Sprint(i), i, testDays-1, 50)), pb.State_STATE_WAITING)
	}
	c.firstWithData = jobs
	c.run(10 * time.Second)
	c.daysLookedUp = 0
	if reply := c.ask(0, surveyRequest(&pb.Survey{Dataset: 1, Waiters: true})); len(reply.Waiters) > 0 || c.daysLookedUp > 3*jobs { // a pass and the walk may look too
		t.Errorf("%d jobs compete, after %d days were looked up", len(reply.Waiters), c.daysLookedUp)
	}
}

func TestLongJobsThatAwaitASlowShardKeepNoOtherFromStarting(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.memoryBytes = 4 << 30
	for i := range 50 {
		long := newJob(fmt.Sprint(i), 27, 28, 10)
		long.Request = make([]byte, 256<<10)
		c.wantState(c.submit(long), pb.State_STATE_WAITING)
	}
	own := newJob("own", 30, 30, testCap)
	c.wantState(c.submit(own), pb.State_STATE_WAITING)
	c.lose = func(_ int, request *pb.Request) bool { return len(reserves(request)) > 0 }
	c.unlockEarly(1_000_000)
	for len(c.members[1].machine.leader.undecided) == 0 {
		c.run(5 * time.Millisecond)
	}
	c.run(500 * time.Millisecond) // in which no vote has timed out
	c.wantBalance(30, 30, 0, testCap)
}

func TestAJobWithNoPatienceRunsOnWhatItsArrivalUnlocks(t *testing.T) {
	c := newCluster(t, 2, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
	for first, want := range []pb.State{pb.State_STATE_ANSWERED, pb.State_STATE_EXPIRED} {
		job := newJob(want.String(), int32(first), int32(first), testCap/10+int64(first))
		job.PatienceMillis = 0
		c.submit(job)
		c.run(5 * time.Second)
		c.wantState(c.lookup(job), want)
	}

	wide := newJob("wide", 20, 40, testCap/10)
	wide.PatienceMillis = 0
	c.lose = func(_ int, request *pb.Request) bool { return request.GetLearn() != nil }
	c.submit(wide)
	c.run(time.Second) // in which its other shard does not hear of it
	c.lose = nil
	c.run(5 * time.Second)
	c.wantState(c.lookup(wide), pb.State_STATE_ANSWERED)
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

func TestAWideJobKeepsItsPlaceAheadOfANarrowOne(t *testing.T) {
	for _, narrowLast := range []int32{testDays - 1, 6} { // with the same home, and with another
		c := newCluster(t, 4, &budget.Settings{Analysts: 1000, Weights: map[uint32]uint32{2: 20, 3: 7}})
		wide, narrow := newJob("wide", 0, testDays-1, 280), newJob("narrow", narrowLast, narrowLast, 260)
		narrow.Claim.Analyst, wide.Claim.Analyst = 3, 2
		c.wantState(c.submit(wide), pb.State_STATE_WAITING)
		c.wantState(c.submit(narrow), pb.State_STATE_WAITING)
		c.unlockEarly(300_000)
		c.run(10 * time.Second)
		c.wantState(c.lookup(wide), pb.State_STATE_ANSWERED)
	}
}

func TestRefusedJobsKeepNobodyFromADay(t *testing.T) {
	c := newCluster(t, 4, immediate())
	c.wantState(c.submit(newJob("spends", 0, 0, testCap)), pb.State_STATE_ANSWERED)
	large := newJob("large", 30, 30, 950)
	large.Claim.Analyst = 2
	for i := range 2000 {
		c.begin(newJob(fmt.Sprint("refused", i), 0, 60, 100))
		if i == 100 {
			c.begin(large)
		}
		c.run(5 * time.Millisecond)
	}
	c.wantBalance(30, 30, 0, 950)
}

func TestJobsWithALockedDayKeepNobodyFromAnother(t *testing.T) {
	c := newCluster(t, 4, locked())
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: 1, Last: testDays - 1, Version: version, PartsPerMillion: 1_000_000}}
	})
	c.run(50 * time.Millisecond)
	large := newJob("large", 30, 30, 950)
	large.Claim.Analyst = 2
	for i := range 2000 {
		short := newJob(fmt.Sprint("short", i), 0, 60, 300)
		short.PatienceMillis = 0
		if c.begin(short); i == 100 {
			c.begin(large)
		}
		c.run(5 * time.Millisecond)
	}
	c.wantBalance(30, 30, 0, 950)
}

func TestRequestsUnderTakenIDsKeepNobodyFromADay(t *testing.T) {
	c, taken := newCluster(t, 4, immediate()), &pb.Round{}
	for i := range 2000 {
		taken.Listings = append(taken.Listings, &pb.Listing{Analyst: 1, Id: fmt.Sprint(i), Digest: []byte("other")})
	}
	c.ask(1, &pb.Request{Kind: &pb.Request_Round{Round: taken}})
	large := newJob("large", 10, 10, 950)
	large.Claim.Analyst = 2
	for i := range 2000 {
		if c.begin(newJob(fmt.Sprint(i), 0, 60, 100)); i == 100 {
			c.begin(large)
		}
		c.run(5 * time.Millisecond)
	}
	c.wantBalance(10, 10, 0, 950)
}

func TestWaitingJobsThatBecomeFreeLeaveTheQueue(t *testing.T) {
	c := newCluster(t, 2, locked())
	for i := range 200 {
		job := newJob(fmt.Sprint("panel", i), 0, 6, 400)
		job.Fingerprint, job.Reuse = []byte("question"), true
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
	}
	c.wantState(c.submit(newJob("other", 0, 6, 500)), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantBalance(0, 6, 0, 900)
	if waiting := c.members[0].machine.shard.Waiting(); waiting > 0 {
		t.Errorf("%d jobs still wait", waiting)
	}
}

func TestAnOutageIsNoReasonOnceItIsOver(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.members[0].down = true
	c.run(2 * outage)
	job := newJob("job", 0, 40, 500)
	job.PatienceMillis = 30_000
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.members[0].down = false
	c.run(time.Minute)
	if record := c.lookup(job); record.State != pb.State_STATE_EXPIRED || len(record.Obstacle.Unreachable) > 0 {
		t.Errorf("the job ended as %v, for %v", record.State, record.Obstacle)
	}
}

func TestJobsFromBeforePacingAreNoStepsDemand(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.submit(newJob("early", 0, 6, 1))
	if asks := c.members[0].machine.shard.Dataset(1).Demand().Export().Asks; len(asks) > 0 {
		t.Errorf("the first step would be told of %v", asks)
	}
}

func TestJobsWithoutDataKeepNobodyWaiting(t *testing.T) {
	c := newCluster(t, 1, locked())
	for i := range 40 {
		c.wantState(c.submit(newJob(fmt.Sprint("wide", i), 0, 60, 400)), pb.State_STATE_WAITING)
	}
	c.wantState(c.submit(newJob("recent", 55, 60, 500)), pb.State_STATE_WAITING)
	c.firstWithData = 28
	c.unlockEarly(1_000_000)
	c.run(20 * time.Second)
	c.wantBalance(55, 60, 0, 500)
	c.firstWithData = 0
	c.run(10 * time.Second)
	c.wantBalance(55, 60, 0, 900)
}

func TestAListedJobLacksDataForAsLongAsADayIsAway(t *testing.T) {
	c, job := newCluster(t, 1, locked()), newJob("a", 0, 6, testCap)
	listed := func() *pb.Obstacle {
		return c.ask(0, &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: 1, Id: job.Id, Brief: true}}}).Obstacle
	}
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.noData = true
	c.run(5 * time.Second)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	if obstacle := listed(); !obstacle.GetNoData() || obstacle.Verdict != nil {
		t.Errorf("with all unlocked, the obstacle is %v", obstacle)
	}

	c, job = newCluster(t, 1, locked()), newJob("b", 0, 6, testCap)
	c.noData = true
	c.ask(0, &pb.Request{Kind: &pb.Request_SubmitDataless{SubmitDataless: pb.Encode(job)}})
	c.noData = false
	c.run(10 * time.Second)
	if obstacle := listed(); obstacle.GetNoData() || obstacle.GetVerdict() == nil {
		t.Errorf("with its data back and its budget locked, the obstacle is %v", obstacle)
	}
}
