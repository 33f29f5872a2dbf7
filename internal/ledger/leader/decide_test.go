package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

func TestReuseNeedsTheSameQuestionAtLeastAsAccurately(t *testing.T) {
	const answered, reused = pb.State_STATE_ANSWERED, pb.State_STATE_REUSED
	for scope, byOthers := range map[budget.Reuse]pb.State{budget.Reuse_REUSE_ANYONE: reused, budget.Reuse_REUSE_OWN: answered} {
		c := newCluster(t, 2, &budget.Settings{Immediate: true, Reuse: scope})
		ask := func(id string, analyst uint32, cost int64, reuse bool, want pb.State) *pb.Record {
			job := newJob(id, 0, 40, cost)
			job.Fingerprint, job.Claim.Analyst, job.Reuse = []byte("question"), analyst, reuse
			record := c.submit(job)
			c.wantState(record, want)
			return record
		}
		ask("first", 1, 10, false, answered)
		ask("fresh", 1, 5, false, answered)
		if got := ask("again", 1, 7, true, reused); got.Original.Id != "first" {
			t.Fatalf("reused %v", got.Original)
		}
		ask("finer", 1, 11, true, answered)
		c.run(time.Second)
		c.wantBalance(0, 40, 0, 26)
		ask("other", 2, 1, true, byOthers)
	}
}

func TestAnAttemptOfAnotherTermCannotCommit(t *testing.T) {
	c := newCluster(t, 2, immediate())
	home := c.members[1]
	decide := &pb.Decide{Job: newJob("job", 0, 40, 10), Attempt: &pb.Attempt{Home: 1, Term: home.term, Sequence: 1}}
	home.machine.Apply(home.term+1, 0, pb.Encode(&pb.Batch{Format: state.FormatV2, Commands: [][]byte{pb.DecideCommand(decide, nil)}}))
	c.wantState(pb.Decode[pb.Record](home.machine.shard.Stored(pb.Key{Analyst: 1, ID: "job"})), pb.State_STATE_WAITING)
	c.wantBalance(0, 40, 0, 0)
}

func TestAtTheLeastCostOnlyLessNoiseIsReused(t *testing.T) {
	c := newCluster(t, 1, immediate())
	for i, step := range []struct {
		noise float64
		want  pb.State
	}{{1e15, pb.State_STATE_ANSWERED}, {2e6, pb.State_STATE_ANSWERED}, {3e6, pb.State_STATE_REUSED}} {
		job := newJob(fmt.Sprint(i), 0, 6, 1)
		job.Fingerprint, job.NoiseSize, job.Reuse = []byte("question"), step.noise, true
		c.wantState(c.submit(job), step.want)
	}
}

func TestAChargePinsTheDataOfItsOwnMomentOnEveryShard(t *testing.T) {
	c := newCluster(t, 4, locked())
	job := newJob("wide", 0, 100, 10)
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.reload(3, 3)
	c.reload(105, 105)
	c.unlockEarly(1_000_000)
	c.run(5 * time.Second)
	if draw := c.lookup(job).Draw; draw.GetDataVersion() != 2 || draw.DataHistory != 1002 {
		t.Fatalf("the draw is %v", draw)
	}
}

func TestAReloadOnAnotherShardEndsReuse(t *testing.T) {
	c := newCluster(t, 2, immediate())
	ask := func(id string, want pb.State) {
		job := newJob(id, 0, 40, 10)
		job.Fingerprint, job.Reuse = []byte("question"), true
		c.wantState(c.submit(job), want)
	}
	ask("first", pb.State_STATE_ANSWERED)
	ask("again", pb.State_STATE_REUSED)
	c.reload(3, 3)
	c.members[1].restart()
	ask("after", pb.State_STATE_ANSWERED)
}

func TestAJobThatArrivesAfterItsTokenHasExpiredSpendsNothing(t *testing.T) {
	c := newCluster(t, 2, locked())
	c.unlockEarly(1_000_000)
	for _, job := range []*pb.Job{newJob("narrow", 0, 6, 10), newJob("wide", 0, 40, 10)} {
		job.UntilMillis = c.now.UnixMilli()
		c.wantState(c.submit(job), pb.State_STATE_CANCELLED)
	}
	c.run(5 * time.Second)
	c.wantBalance(0, 40, 0, 0)
}

func TestARevokedTokenSpendsAndReadsNothing(t *testing.T) {
	c := newCluster(t, 2, locked())
	waiting := newJob("waiting", 0, 40, 10)
	c.wantState(c.submit(waiting), pb.State_STATE_WAITING)
	watch := c.send(1, &pb.Request{Bearer: &pb.Bearer{User: 1}, Kind: &pb.Request_Watch{Watch: &pb.JobKey{Analyst: 1, Id: "waiting"}}})
	c.run(50 * time.Millisecond)
	c.revoke(1)
	c.members[0].restart()
	c.unlockEarly(1_000_000)
	c.run(5 * time.Second)
	for _, call := range []uint64{watch, c.begin(newJob("late", 0, 6, 10))} {
		if reply := c.await(call); reply.Status != pb.Status_STATUS_REVOKED || reply.Record != nil {
			t.Errorf("the reply is %v", reply)
		}
	}
	c.wantState(c.lookup(waiting), pb.State_STATE_CANCELLED)
	c.wantBalance(0, 40, 0, 0)

	reissued := newJob("reissued", 0, 40, 10)
	reissued.RevokedAt = 2
	c.wantState(c.submit(reissued), pb.State_STATE_ANSWERED)
}

// The leader would never propose this, and the state must not ask the policy.
func TestAnEntryIsAppliedWhateverThePolicySays(t *testing.T) {
	c := newCluster(t, 1, locked())
	for i, want := range []pb.State{pb.State_STATE_ANSWERED, pb.State_STATE_REFUSED} {
		decide := &pb.Decide{Job: newJob(fmt.Sprint(i), 0, 6, testCap-1), Seed: []byte("seed"), Nonce: []byte("nonce")}
		home := c.members[0]
		home.machine.Apply(home.term+1, 0, pb.Encode(&pb.Batch{Format: state.FormatV2, Commands: [][]byte{pb.DecideCommand(decide, nil)}}))
		c.wantState(home.machine.Record(1, decide.Job.Id), want)
	}
}

// askQuestion sends a job whose fingerprint is always the same, and stores any answer that it pays for.
func (c *cluster) askQuestion(id string, cost int64, reuse bool, want pb.State) *pb.Record {
	c.t.Helper()
	job := newJob(id, 0, 40, cost)
	job.Fingerprint, job.Reuse, job.Sampler = []byte("question"), reuse, 6
	record := c.submit(job)
	if reuse {
		record = c.afterOutage(job, record)
	}
	c.wantState(record, want)
	c.notifyStored(job, record.Draw.GetNonce())
	return record
}

func TestAnAnswerThatCannotBeReadIsReplacedOnlyByAJobThatAsksToPay(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.askQuestion("first", 20, true, pb.State_STATE_ANSWERED)
	c.askQuestion("again", 10, true, pb.State_STATE_REUSED)
	c.unreadable = true
	c.askQuestion("cut off", 10, true, pb.State_STATE_REFUSED)
	c.askQuestion("pays", 10, false, pb.State_STATE_ANSWERED)
	c.unreadable = false
	if original := c.askQuestion("later", 10, true, pb.State_STATE_REUSED).Original; original.Id != "pays" {
		t.Fatalf("reused %v", original)
	}
}

func TestAWaitingJobIsNotChargedWhileItsDataIsOutOfReach(t *testing.T) {
	c := newCluster(t, 2, locked())
	job := newJob("job", 0, 40, 10)
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.noData = true
	c.unlockEarly(1_000_000)
	c.run(time.Minute)
	if reply := c.await(c.begin(job)); !reply.Obstacle.GetNoData() {
		t.Fatalf("the reply is %v", reply)
	}
	c.noData = false
	c.run(2 * obstacleLife)
	c.wantBalance(0, 40, 0, 10)
}

func TestAChangeOfScopeForgetsNoAnswerAndShowsNoPrivateOne(t *testing.T) {
	const anyone, own, off = budget.Reuse_REUSE_ANYONE, budget.Reuse_REUSE_OWN, budget.Reuse_REUSE_OFF
	for _, scopes := range [][2]budget.Reuse{{anyone, own}, {own, anyone}, {off, anyone}, {off, own}} {
		c := newCluster(t, 1, &budget.Settings{Immediate: true, Reuse: scopes[0]})
		ask := func(id string, analyst uint32, want pb.State) {
			job := newJob(id, 0, 6, 10)
			job.Fingerprint, job.Claim.Analyst, job.Reuse = []byte("question"), analyst, true
			c.wantState(c.submit(job), want)
		}
		ask("first", 1, pb.State_STATE_ANSWERED)
		c.change(func(_ uint64, dataset *pb.DatasetChange) {
			dataset.Settings = pb.EncodeOrdered(&budget.Settings{Immediate: true, Reuse: scopes[1]})
		})
		ask("again", 1, pb.State_STATE_REUSED)
		ask("other", 2, pb.State_STATE_ANSWERED)
	}
}

func TestTheSameNoiseIsReusedThoughItsPriceHasRisen(t *testing.T) {
	c := newCluster(t, 1, immediate())
	first, again := newJob("first", 0, 6, 100), newJob("again", 0, 6, 101)
	again.Fingerprint, again.NoiseSize, again.Reuse = first.Fingerprint, first.NoiseSize, true
	c.wantState(c.submit(first), pb.State_STATE_ANSWERED)
	c.wantState(c.submit(again), pb.State_STATE_REUSED)
}

func TestJobsThatWouldReuseOneAnswerShareOneReadOfIt(t *testing.T) {
	c, first := newCluster(t, 1, immediate()), newJob("first", 0, 6, 10)
	c.notifyStored(first, c.submit(first).Draw.Nonce)
	var calls []uint64
	for i := range 100 {
		job := newJob(fmt.Sprint(i), 0, 6, 10)
		job.Fingerprint, job.Reuse = first.Fingerprint, true
		calls = append(calls, c.begin(job))
	}
	for _, call := range calls {
		c.wantState(pb.Decode[pb.Record](c.await(call).Record), pb.State_STATE_REUSED)
	}
	if c.checks != 1 {
		t.Errorf("the answer was read %d times", c.checks)
	}
}

func TestAWorseAnswerFromAnOutageHidesNoBetterOne(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.askQuestion("dear", 600, true, pb.State_STATE_ANSWERED)
	c.unreadable = true
	c.askQuestion("cut off", 1, true, pb.State_STATE_REFUSED)
	c.askQuestion("cheap", 1, false, pb.State_STATE_ANSWERED)
	c.unreadable = false
	c.askQuestion("dear again", 600, true, pb.State_STATE_REUSED)
}

func TestASilentNodeMakesNobodyPayForAnAnswerAgain(t *testing.T) {
	for _, cost := range []int64{100, 600} { // the second would be refused
		c, first, again := newCluster(t, 1, immediate()), newJob("first", 0, 6, cost), newJob("again", 0, 6, cost)
		c.notifyStored(first, c.submit(first).Draw.Nonce)
		again.Fingerprint, again.Reuse = first.Fingerprint, true
		c.unchecking = true
		c.begin(again)
		c.run(30 * time.Second)
		c.unchecking = false
		c.run(30 * time.Second)
		c.wantState(c.lookup(again), pb.State_STATE_REUSED)
	}
}

func TestAJobEndsFreeIfNoNodeSaysWhetherItsOriginalCanBeRead(t *testing.T) {
	c, first, again := newCluster(t, 1, immediate()), newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
	c.notifyStored(first, c.submit(first).Draw.Nonce)
	again.Fingerprint, again.Reuse, c.unchecking = first.Fingerprint, true, true
	c.begin(again)
	c.run(4 * time.Minute)
	c.wantRefusedForFree(again)
}

func TestAJobThatReusedAnAbandonedOneIsListedAsAbandoned(t *testing.T) {
	c, first, again := newCluster(t, 1, immediate()), newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
	again.Fingerprint, again.Reuse = first.Fingerprint, true
	c.submit(first)
	c.wantState(c.submit(again), pb.State_STATE_REUSED)
	c.ask(0, &pb.Request{Kind: &pb.Request_Abandon{Abandon: first.Key().Message()}})
	listed := c.ask(0, &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: 1, Id: again.Id, Brief: true}}})
	if state := pb.Decode[pb.Record](listed.Record).State; state != pb.State_STATE_ABANDONED {
		t.Errorf("it is listed as %v", state)
	}
}

func TestEverBetterAnswersDoNotSlowTheSearchForOne(t *testing.T) {
	allocationsAfter := func(answers int) int {
		c := newCluster(t, 1, immediate())
		job := newJob("", 0, 6, 1)
		for i := range answers {
			job.Id, job.Fingerprint, job.NoiseSize, job.Reuse = fmt.Sprint(i), []byte("question"), float64(1000-i), true
			c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
		}
		shard := c.members[0].machine.shard
		if original := shard.OriginalFor(job); original.GetId() != job.Id {
			t.Errorf("the source is %v", original)
		}
		return int(testing.AllocsPerRun(20, func() { shard.OriginalFor(job) }))
	}
	if few, many := allocationsAfter(2), allocationsAfter(300); many > few+100 {
		t.Errorf("a search makes %d allocations after 2 answers, and %d after 300", few, many)
	}
}

func TestAJobWhoseOriginalALoadHasJustOutdatedIsSentAgainAndNotQueued(t *testing.T) {
	c := newCluster(t, 1, immediate())
	paid, job := newJob("paid", 0, 6, 10), newJob("impatient", 0, 6, 10)
	job.Fingerprint, job.Reuse, job.PatienceMillis = paid.Fingerprint, true, 0
	c.wantState(c.submit(paid), pb.State_STATE_ANSWERED)
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{Last: 6, Version: version}}
	})
	if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_BEHIND { // its entry comes just after the load's
		t.Fatalf("it got %v, and is %v", reply.Status, pb.Decode[pb.Record](reply.Record).GetState())
	}
	c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
}

func TestANewLeaderKnowsThatAnAnswerIsToBeReplaced(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.askQuestion("first", 20, true, pb.State_STATE_ANSWERED)
	c.askQuestion("repeat", 10, false, pb.State_STATE_ANSWERED)
	c.unreadable = true
	c.askQuestion("cut off", 10, true, pb.State_STATE_REFUSED)
	c.members[0].restart()
	c.run(time.Second)
	c.askQuestion("pays", 10, false, pb.State_STATE_ANSWERED)
	c.askQuestion("pays again", 10, false, pb.State_STATE_ANSWERED)
	c.unreadable = false
	if original := c.askQuestion("later", 10, true, pb.State_STATE_REUSED).Original.Id; original != "pays" {
		t.Errorf("a later job reuses %q", original)
	}
}
