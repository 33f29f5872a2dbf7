package leader

import (
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/privacy"
)

// A test's node moves a job from mendable to mended, and has no sampler for one of unmendable.
const mendable, unmendable, mended = 101, 102, 103

// A job with the sampler narrow lacks a value of any load after its own. For one with unreserved, any such load pays for shapes.
const narrow, unreserved = 77, 78

func (m *member) Staleness(job *pb.Job, dataVersion uint64) ledger.Staleness {
	return ledger.Staleness{
		OlderSampler: job.Sampler == mendable || job.Sampler == unmendable, FewerValues: job.Sampler == narrow && dataVersion > job.DataVersion,
		NoReserve: job.Sampler == unreserved && dataVersion > job.DataVersion,
	}
}

// Check denies the job with the ID "denied", and has an excerpt only of the answer of "whole".
func (m *member) Check(q *Question) ledger.Finding {
	switch job := q.Job; {
	case q.Withdrawal != 0 && job.Id == "denied":
		return ledger.Denied
	case q.Replan && job.Sampler != mendable:
		return ledger.Outdated
	case q.Replan:
		job.Sampler, job.Fingerprint = mended, []byte("mended")
	case (q.Whole != nil || q.SharedTables) && m.unreadable:
		return ledger.Unknown
	case q.Whole != nil && q.Whole.Job.Id == "whole":
		job.Derived = &pb.Derived{Answer: []byte("{}"), Original: q.Whole.Job.Key().Message()}
	}
	return ledger.Stands
}

// withdraw takes some of the dataset from the analyst, without running the cluster.
func (c *cluster) withdraw() {
	c.change(func(version uint64, _ *pb.DatasetChange) {
		c.catalog.Revocations = []*pb.Revocation{{User: 1, AccessChangedAt: version, WithdrawnAt: []uint64{0, version}}}
	})
}

func (c *cluster) record(job *pb.Job) *pb.Record {
	return c.members[c.homeOf(job)].machine.Record(job.Claim.Analyst, job.Id)
}

func TestAWithdrawalAtAnyMomentCancelsOnlyTheJobsThatReadIt(t *testing.T) {
	for _, shards := range []int{1, 2} {
		for turns, hadPaid := 0, false; !hadPaid; turns++ {
			c := newCluster(t, shards, locked())
			c.finishUpgrade()
			job, denied := newJob("job", 0, 40, 600), newJob("denied", 41, 41, testCap)
			c.wantState(c.submit(job), pb.State_STATE_WAITING)
			c.run(nudgeInterval - 100*time.Millisecond)
			c.unlockEarly(900_000)
			c.wantState(c.submit(denied), pb.State_STATE_WAITING)
			c.run(time.Duration(turns) * 5 * time.Millisecond)
			hadPaid = c.record(job).State == pb.State_STATE_ANSWERED
			c.withdraw()
			c.run(5 * time.Second)
			c.wantState(c.record(job), pb.State_STATE_ANSWERED)
			c.wantState(c.record(denied), pb.State_STATE_CANCELLED)
		}
	}
}

func TestAWithdrawalCancelsNoJobThatSharedTablesAreAnswering(t *testing.T) {
	c, job := newCluster(t, 1, locked()), newJob("job", 0, 6, 600)
	c.finishUpgrade()
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.withdraw()
	job.Derived, job.RevokedAt = &pb.Derived{Answer: []byte("{}")}, c.catalog.CatalogVersion
	for c.await(c.begin(job)).Status == pb.Status_STATUS_BEHIND {
		c.run(tickInterval)
	}
	if record := c.record(job); record.State != pb.State_STATE_REUSED {
		t.Errorf("the record is %v", record)
	}
}

// queueBeforeWholes returns a job that waits, and whose search finds the answers that are then paid for under some IDs.
func queueBeforeWholes(t *testing.T, mark uint32, ids ...string) (*cluster, *pb.Job) {
	c, job := newCluster(t, 1, locked()), newJob("job", 0, 6, 600)
	c.finishUpgrade()
	job.Reuse, job.Mark, job.Wholes = true, mark, &pb.Search{Fingerprints: [][]byte{{1}, {5}}, Limits: pb.NewScales(privacy.Scales{Gaussian: []float64{100}})}
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.unlockEarly(100_000)
	c.run(time.Second)
	for _, id := range ids {
		c.buyWhole(id)
	}
	return c, job
}

// newWhole returns a job whose answer is filed under the length of its ID.
func newWhole(id string) *pb.Job {
	job := newJob(id, 0, 6, 10)
	job.Whole = &pb.Search{Fingerprints: [][]byte{{byte(len(id))}}, Limits: pb.NewScales(privacy.Scales{Gaussian: []float64{1}})}
	return job
}

func (c *cluster) buyWhole(id string) {
	paid := newWhole(id)
	c.notifyStored(paid, c.submit(paid).Draw.Nonce)
}

func TestAWholeAnswerThatIsPaidForDuringAnAttemptMakesItsJobFree(t *testing.T) {
	c, job := queueBeforeWholes(t, ledger.ConnectionMark)
	c.unlockEarly(1_000_000)
	number := c.awaitInvitation(job)
	c.buyWhole("whole")
	if record := pb.Decode[pb.Record](c.await(c.watch(job, &number)).Record); record.State != pb.State_STATE_REUSED {
		t.Errorf("the record is %v", record)
	}
}

func TestAWholeAnswerThatIsJustAheadInTheLogMakesAWaitingJobFree(t *testing.T) {
	for id, want := range map[string]pb.State{"whole": pb.State_STATE_REUSED, "unrelated": pb.State_STATE_ANSWERED} {
		for turns := range 8 {
			c, job := queueBeforeWholes(t, ledger.ConnectionMark)
			c.unlockEarly(1_000_000)
			number, whole := c.awaitInvitation(job), newWhole(id)
			call := c.begin(whole)
			c.run(time.Duration(turns) * time.Millisecond)
			c.watch(job, &number)
			c.notifyStored(whole, pb.Decode[pb.Record](c.await(call).Record).Draw.Nonce)
			c.run(10 * time.Second)
			c.wantState(c.record(job), want)
		}
	}
}

func TestANewJobPaysForNoPartOfAnAnswerThatIsAheadOfItInTheLog(t *testing.T) {
	for _, first := range []int32{0, day.RunDays} { // with holds, the whole answer is applied while the other shard votes
		for id, want := range map[string]pb.Status{"whole": pb.Status_STATUS_HAS_WHOLE, "unrelated": pb.Status_STATUS_OK} {
			c, whole, job := newCluster(t, 2, immediate()), newWhole(id), newJob("job", first, day.RunDays, 600)
			c.finishUpgrade()
			whole.Claim.First, whole.Claim.Last = first, day.RunDays
			job.Reuse, job.Wholes = true, &pb.Search{Fingerprints: [][]byte{{5}}, Limits: pb.NewScales(privacy.Scales{Gaussian: []float64{100}})}
			c.begin(whole)
			if reply := c.await(c.begin(job)); reply.Status != want {
				t.Fatalf("from day %d, behind %s, the reply is %v", first, id, reply)
			}
			if c.run(time.Second); want == pb.Status_STATUS_HAS_WHOLE {
				c.wantBalance(day.Day(first), day.RunDays, 0, 10)
			}
		}
	}
}

func TestAWaitingJobPaysNothingWhileItsRevocationWaitsForTheVault(t *testing.T) {
	c, job := queueBeforeWholes(t, 0)
	c.isBarred = true
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.record(job), pb.State_STATE_WAITING)
	c.revoke(1)
	c.wantState(c.record(job), pb.State_STATE_CANCELLED)
}

func TestACancellationSparesAnotherSendersJobThatHasJustArrived(t *testing.T) {
	for mark, want := range map[uint32]pb.State{7: pb.State_STATE_CANCELLED, 8: pb.State_STATE_WAITING} {
		c, job := newCluster(t, 1, locked()), newJob("job", 0, 6, 600)
		job.Mark = 7
		c.begin(job)
		c.ask(0, &pb.Request{Mark: mark, Kind: &pb.Request_Cancel{Cancel: job.Key().Message()}})
		c.wantState(c.record(job), want)
	}
}

func TestANewLeaderKnowsThatAWholeAnswerIsToBeReplaced(t *testing.T) {
	c, job := queueBeforeWholes(t, 0, "first")
	c.unreadable = true
	part := func(id string) *pb.Job {
		part := newJob(id, 0, 6, 10)
		part.Reuse, part.Sampler, part.Wholes = true, 6, job.Wholes
		return part
	}
	c.ask(0, &pb.Request{AwaitsFree: true, Kind: &pb.Request_Submit{Submit: pb.Encode(part("refused"))}})
	c.run(2 * ledger.LongestWaitForFree)
	c.wantRefusedForFree(part("refused"))
	c.ask(0, &pb.Request{Kind: &pb.Request_Cancel{Cancel: job.Key().Message()}})
	c.members[0].restart()
	c.buyWhole("whole")
	if whole := pb.Decode[pb.Record](c.await(c.begin(part("later"))).Original); whole.GetJob().GetId() != "whole" {
		t.Errorf("the job is given %v", whole)
	}
}

func TestAWaitingJobTriesEveryWholeAnswerBeforeItPays(t *testing.T) {
	c, job := queueBeforeWholes(t, 0, "a", "whole")
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	if record := c.record(job); record.State != pb.State_STATE_REUSED || record.Original.GetId() != "whole" {
		t.Errorf("the record is %v", record)
	}

	c, job = queueBeforeWholes(t, 0, "a", "other")
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.record(job), pb.State_STATE_ANSWERED)
}

func TestAJobWhoseWholeAnswerIsOutOfReachEndsFreeAndKeepsNoOtherOut(t *testing.T) {
	c, job := queueBeforeWholes(t, 0, "whole")
	c.unreadable = true
	later := newJob("later", 0, 6, 700)
	c.wantState(c.submit(later), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.record(later), pb.State_STATE_ANSWERED)
	c.wantState(c.record(job), pb.State_STATE_WAITING)
	c.run(ledger.LongestWaitForFree)
	c.wantRefusedForFree(job)
}

func TestAWholeAnswerThatIsBoughtAgainTakesAnUnreadableOnesPlace(t *testing.T) {
	c, job := queueBeforeWholes(t, 0, "first")
	c.unreadable = true
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.buyWhole("whole")
	c.unreadable = false
	c.run(10 * time.Second)
	if record := c.record(job); record.State != pb.State_STATE_REUSED || record.Original.GetId() != "whole" {
		t.Errorf("the record is %v", record)
	}
}

func TestAJobThatWaitedThroughAnUpgradeIsMendedOrEndsUncharged(t *testing.T) {
	c := newCluster(t, 2, locked())
	kept, dropped := newJob("kept", 0, 40, 500), newJob("dropped", 41, 50, 500)
	kept.Sampler, dropped.Sampler = mendable, unmendable
	c.wantState(c.submit(kept), pb.State_STATE_WAITING)
	c.wantState(c.submit(dropped), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.lookup(kept), pb.State_STATE_WAITING)

	c.catalog.CatalogVersion++
	c.catalog.ReadableFormat = state.FormatV4
	c.run(10 * time.Second)
	c.wantState(c.lookup(dropped), pb.State_STATE_CANCELLED)
	c.wantBalance(41, 50, 0, 0)
	if record := c.members[c.homeOf(dropped)].machine.Record(1, dropped.Id); !record.Obstacle.GetOutdated() {
		t.Errorf("the cancelled record does not say why: %v", record)
	}
	if record := c.members[c.homeOf(kept)].machine.Record(1, kept.Id); record.State != pb.State_STATE_ANSWERED || record.Job.Sampler != mended {
		t.Errorf("the record is %v", record)
	}
}

func TestAJobThatAwaitsTheUpgradeKeepsNoOtherOut(t *testing.T) {
	c := newCluster(t, 1, locked())
	old, later := newJob("old", 0, 6, 600), newJob("later", 0, 6, 700)
	old.Sampler = mendable
	c.wantState(c.submit(old), pb.State_STATE_WAITING)
	c.wantState(c.submit(later), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(20 * time.Second)
	c.wantState(c.lookup(later), pb.State_STATE_ANSWERED)
}

func TestAMendedJobTakesNoOldAnswerAndGivesItsOwnFree(t *testing.T) {
	c := newCluster(t, 1, locked())
	wrong, first, second := newJob("wrong", 0, 6, 300), newJob("first", 0, 6, 300), newJob("second", 0, 6, 300)
	for _, job := range []*pb.Job{first, second} {
		job.Sampler, job.Fingerprint, job.Reuse = mendable, wrong.Fingerprint, true
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
	}
	c.submit(wrong)
	c.unlockEarly(1_000_000)
	c.run(time.Minute)
	c.wantState(c.lookup(wrong), pb.State_STATE_ANSWERED)
	c.wantState(c.lookup(first), pb.State_STATE_WAITING)

	c.catalog.CatalogVersion++
	c.catalog.ReadableFormat = state.FormatV4
	c.run(time.Minute)
	repeat := newJob("repeat", 0, 6, 300)
	repeat.Fingerprint, repeat.Reuse = []byte("mended"), true
	c.wantState(c.submit(repeat), pb.State_STATE_REUSED)
	c.wantBalance(0, 6, 0, 600)
}

func TestAWaitingJobIsNotChargedForALoadOfValuesThatItLacks(t *testing.T) {
	checkALoadCancels(t, narrow)
}

func TestAWaitingJobIsNotChargedAfterAPaymentForShapes(t *testing.T) {
	checkALoadCancels(t, unreserved)
}

func checkALoadCancels(t *testing.T, sampler uint32) {
	for _, isDuringAttempt := range []bool{false, true} {
		c, job := newCluster(t, 2, locked()), newJob("job", 0, 40, 500)
		c.catalog.ReadableFormat = state.FormatV4
		c.change(func(uint64, *pb.DatasetChange) {})
		job.Sampler = sampler
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
		if isDuringAttempt {
			isHolding := false
			c.lose = func(_ int, request *pb.Request) bool {
				holds := len(reserves(request)) > 0 && reserves(request)[0].Attempt != nil
				isHolding = isHolding || holds
				return holds
			}
			for c.unlockEarly(1_000_000); !isHolding; {
				c.run(10 * time.Millisecond)
			}
		}
		c.reload(0, 40)
		c.lose = nil
		c.unlockEarly(1_000_000)
		c.run(time.Minute)
		c.wantState(c.lookup(job), pb.State_STATE_CANCELLED)
		c.wantBalance(0, 40, 0, 0)
	}
}

func TestAWaitingJobTakesAnExcerptOfAnAnswerThatHasOutlivedALoadOfAnotherTable(t *testing.T) {
	c, job, whole := newCluster(t, 1, locked()), newJob("job", 0, 6, 600), newWhole("whole")
	c.finishUpgrade()
	job.Reuse, job.Wholes = true, &pb.Search{Fingerprints: whole.Whole.Fingerprints, Limits: whole.Whole.Limits}
	job.Reads, whole.Reads = &pb.Tables{Positions: []uint32{0}}, &pb.Tables{Positions: []uint32{0}}
	c.wantState(c.submit(job), pb.State_STATE_WAITING)
	c.unlockEarly(100_000)
	c.run(time.Second)
	nonce := c.submit(whole).Draw.Nonce
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{Last: 6, Version: version, Changes: &pb.Tables{Positions: []uint32{1}}}}
	})
	c.run(time.Second)
	c.notifyStored(whole, nonce)
	c.run(10 * time.Second)
	c.wantState(c.record(job), pb.State_STATE_REUSED)
}
