package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/ledger/client"
)

func TestOneIDThroughEveryNodeAtOnceIsChargedAndScannedOnce(t *testing.T) {
	for _, shards := range []int{1, 4} {
		f := newFixture(t, shards, immediate())
		outcomes := make([]Outcome, 30)
		var requests sync.WaitGroup
		for i := range outcomes {
			requests.Go(func() {
				time.Sleep(time.Duration(i) * 4 * time.Millisecond) // so that some meet each step of the first
				outcomes[i] = f.answered(i%3, "job", count())
			})
		}
		requests.Wait()
		for _, outcome := range outcomes {
			if !bytes.Equal(outcome.Answer, outcomes[0].Answer) || !bytes.Equal(outcome.Receipt, outcomes[0].Receipt) {
				t.Fatalf("one job has the replies %s %s and %s %s", outcome.Answer, outcome.Receipt, outcomes[0].Answer, outcomes[0].Receipt)
			}
		}
		if f.scans.Load() != 1 {
			t.Errorf("with %d shards there were %d scans", shards, f.scans.Load())
		}
		f.wantSpent("0.5")
	}
}

func TestAnIDNamesOneRequestWhateverItsHome(t *testing.T) {
	f, other := newFixture(t, 4, immediate()), count()
	f.answered(0, "job", count())
	for other.To = 0; other.To < loaded.Last; other.To += 20 {
		if _, err := f.submit(1, "job", other); err != client.ErrConflict {
			t.Errorf("up to day %d, another request got %v", other.To, err)
		}
	}
	f.wantSpent("0.5")
}

func TestAJobWaitsForAFreeAnswerThatIsOutOfReach(t *testing.T) {
	for _, sql := range []string{count().SQL, "SELECT COUNT(*) FROM visits WHERE sex = 'F'"} {
		f, request, away := newFixture(t, 2, immediate()), count(), map[any]any{}
		f.answered(0, "first", request)
		f.awaitStored("first")
		if request.SQL = sql; !f.answered(1, "again", request).Reused {
			t.Error("a stored answer is not reused")
		}
		maps.Insert(away, f.answers.Range)
		f.answers.Clear()
		if quote, err := f.nodes[2].Quote(t.Context(), f.user, request); err != nil || quote.Reused || quote.RunsNow {
			t.Errorf("%s is quoted as %+v, with %v", sql, quote, err)
		}
		if outcome, err := f.submit(2, "after", request); outcome.State != apitypes.Waiting || outcome.Reason.Code != "free_answer_unavailable" {
			t.Fatalf("%s is %+v, with %v", sql, outcome.Job, err)
		}
		for key, answer := range away {
			f.answers.Store(key, answer)
		}
		f.answered(2, "after", request)
		f.wantSpent("0.5")
	}
}

func TestAJobWaitsUnchargedWhileItsDataIsOutOfReach(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.reachable.Store(0)
	for node := range f.nodes {
		if outcome, err := f.submit(node, "job", count()); outcome.State != apitypes.Waiting || outcome.Reason.Code != "data_unavailable" {
			t.Fatalf("the job is %+v, with %v", outcome.Job, err)
		}
	}
	if quote, err := f.nodes[0].Quote(t.Context(), f.user, count()); err != nil || quote.RunsNow || quote.Reason.Code != "data_unavailable" {
		t.Errorf("its quote is %+v, with %v", quote, err)
	}
	f.wantSpent("0")
	f.reachable.Store(1)
	f.awaitStored("job")
	f.wantSpent("0.5")
}

func TestAJobWithLittlePatienceOutlastsAnOutageOfItsData(t *testing.T) {
	f := newFixture(t, 2, immediate())
	request := count()
	request.Patience = new(0.0)
	f.reachable.Store(0)
	if outcome, err := f.submit(0, "job", request); codeOf(err) != "data_unavailable" {
		t.Fatalf("the job is %+v, with %v", outcome.Job, err)
	}
	f.wantSpent("0")
	f.reachable.Store(1)
	if outcome, err := f.submit(0, "job", request); outcome.State != apitypes.Answered {
		t.Fatalf("its retry is %+v, with %v", outcome.Job, err)
	}
}

func TestAQueuedJobRunsThoughItsHomesLeaderCannotReachItsData(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.reachable.Store(0)
	if outcome, err := f.submit(0, "job", count()); outcome.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", outcome.Job, err)
	}
	f.othersReach.Store(true)
	f.awaitStored("job")
	f.wantSpent("0.5")
}

func TestAQuoteCountsWhatItsJobsArrivalWouldUnlock(t *testing.T) {
	f := newFixture(t, 2, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
	for rho, runs := range map[json.Number]bool{"100": true, "101": false} {
		request := count()
		request.Rho = rho
		if quote, err := f.nodes[0].Quote(t.Context(), f.user, request); err != nil || quote.RunsNow != runs {
			t.Errorf("at %s the quote is %+v, with %v", rho, quote, err)
		}
	}
}

func TestAChargeWhoseDataIsLostCanBeAbandoned(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.lost.Store(1)
	if _, err := f.submit(0, "job", count()); err != client.ErrFinishing {
		t.Fatalf("got %v", err)
	}
	f.await("a stranded job", func() bool {
		stranded, _ := f.nodes[1].Stranded(t.Context())
		return len(stranded.Jobs) == 1
	})
	f.unaware.Store(true)
	if none, err := f.nodes[1].Abandon(t.Context(), f.catalog.View().UserNamed("admin")); codeOf(err) != "data_unavailable" {
		t.Errorf("a node that has yet to find the loss abandons %v, with %v", none, err)
	}
	reachable := f.reachable.Swap(0)
	if stranded, unsure := f.nodes[1].CountStranded(t.Context()); stranded != 0 || unsure != 1 {
		t.Errorf("while it searches, that node's status counts %d stranded jobs, and %d that may be", stranded, unsure)
	}
	f.reachable.Store(reachable)
	f.unaware.Store(false)
	abandoned, err := f.nodes[1].Abandon(t.Context(), f.catalog.View().UserNamed("admin"))
	if err != nil || len(abandoned.Jobs) != 1 {
		t.Fatalf("abandoned %v, with %v", abandoned, err)
	}
	f.lost.Store(0)
	if outcome, err := f.submit(2, "job", count()); outcome.State != apitypes.Abandoned || outcome.Charged == 0 {
		t.Errorf("a retry is %+v, with %v", outcome.Job, err)
	}
	f.wantSpent("0.5")
	if f.answered(2, "anew", count()).Reused {
		t.Error("an abandoned job is reused")
	}
}

func TestAJobThatIsFinishedWhileItsRowsAreJudgedIsNotStranded(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.lost.Store(1)
	if _, err := f.submit(0, "job", count()); err != client.ErrFinishing {
		t.Fatalf("got %v", err)
	}
	f.await("a stranded job", func() bool {
		stranded, _ := f.nodes[1].CountStranded(t.Context())
		return stranded == 1
	})
	f.beforeRelease.Store(new(func() {
		f.lost.Store(0)
		f.awaitStored("job")
	}))
	if stranded, unsure := f.nodes[1].CountStranded(t.Context()); stranded != 0 || unsure != 0 || f.beforeRelease.Load() != nil {
		t.Errorf("the status counts %d stranded jobs, and %d that may be", stranded, unsure)
	}
}

func TestAShardThatIsDownIsNotTakenToHaveNoStrandedJob(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.ledger.Cut(f.nodes[0].Ledger.Home(loaded))
	_, listing := f.nodes[1].Stranded(t.Context())
	_, abandoning := f.nodes[1].Abandon(t.Context(), f.catalog.View().UserNamed("admin"))
	if codeOf(listing) != "no_majority" || codeOf(abandoning) != "no_majority" {
		t.Errorf("got %v and %v", listing, abandoning)
	}
}

func TestAWaitingJobIsAnsweredAtThePriceThatItWasGiven(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 30_000_000})
	request := count()
	request.Rho, request.Error = "", "2.99999999999999999999"
	if outcome, err := f.submit(0, "job", request); outcome.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", outcome.Job, err)
	}
	_, err := f.catalog.UnlockEarly(t.Context(), "admin", "visits", loaded, 1_000_000)
	f.must(err)
	f.answered(1, "job", request)
}

func TestAChargeIsComputedOnlyForItsOwnPlanAndLoads(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.attachVault()
	f.storing.Lock()
	defer f.storing.Unlock()
	f.answered(0, "job", count())
	stored, err := f.nodes[0].Ledger.Find(t.Context(), f.user, "job")
	f.must(err)
	for name, change := range map[string]func(*client.Draw){
		"loads": func(draw *client.Draw) { draw.Data.History++ },
		"plan":  func(draw *client.Draw) { draw.Request.Plan = make([]byte, 16) },
	} {
		draw := *stored.Draw
		change(&draw)
		ended := make(chan error, 1)
		publish := func(client.Answer) { t.Errorf("an answer on other %s", name) }
		f.nodes[1].executor.backgroundWork(&draw)(publish, func(_ client.StoredAnswer, err error) { ended <- err })
		if <-ended == nil {
			t.Errorf("no error for other %s", name)
		}
	}
}

func TestACancellationBindsBeforeItsJobArrives(t *testing.T) {
	f := newFixture(t, 4, immediate())
	refused := count()
	refused.SQL = "SELECT COUNT(*) FROM absent" // any shard could be its home
	for _, ask := range []func() (Outcome, error){
		func() (Outcome, error) { return f.nodes[0].Cancel(t.Context(), f.user, "job") },
		func() (Outcome, error) { return f.submit(1, "job", count()) },
		func() (Outcome, error) { return f.submit(1, "job", refused) },
		func() (Outcome, error) { return f.nodes[2].Get(t.Context(), f.user, "job", 0) },
	} {
		if outcome, err := ask(); outcome.State != apitypes.Cancelled {
			t.Fatalf("the job is %+v, with %v", outcome.Job, err)
		}
	}
	f.wantSpent("0")
}

func fresh() apitypes.JobRequest {
	request := count()
	request.Reuse = new(false)
	return request
}

func TestWithAVaultSlowWritesOfAnswersKeepNoJobOut(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.attachVault()
	f.storing.Lock()
	defer f.storing.Unlock()
	for i := range 3 * f.nodes[0].Admission.Usage()["job_slots"].Capacity {
		f.answered(0, fmt.Sprint(i), fresh())
	}
}

func TestCallersWhoLeaveDoNotWidenTheWindow(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.scanning.Lock()
	defer f.scanning.Unlock()
	usersPart := f.nodes[0].Admission.Usage()["job_slots"].Capacity / 2
	var sent int64
	f.await("twice that many callers, and a scan", func() bool {
		ctx, leave := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer leave()
		sent++
		_, _ = f.nodes[0].Submit(ctx, f.user, fmt.Sprint(sent), fresh(), 0) // it cannot be answered
		return sent >= 2*usersPart && f.scans.Load() > 0
	})
	if scans := int64(f.scans.Load()); scans > usersPart {
		t.Errorf("%d jobs went in through a window with room for %d", scans, usersPart)
	}
}

func TestARetryOutlivesARefusalThatItsRequestWouldNowGet(t *testing.T) {
	f, cheap := newFixture(t, 4, immediate()), count()
	cheap.Rho = "1e-12"
	node := f.nodes[0]
	p, err := node.planner.prepare(t.Context(), f.user, count())
	f.must(err)
	p.asked = cheap
	logged := p.request(f.user, "job") // as a release with a lower least cost would have
	_, err = node.Ledger.Submit(t.Context(), f.user, logged)
	f.must(err)
	f.answered(1, "job", cheap)
	if _, err := f.submit(1, "new", cheap); codeOf(err) != "cost_too_low" {
		t.Errorf("a new job got %v", err)
	}
}

func TestAQuoteIsNotFreeOnceItsAnswerIsLost(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.answered(0, "first", count())
	f.awaitStored("first")
	for _, want := range []bool{true, false} {
		quote, err := f.nodes[1].Quote(t.Context(), f.user, count())
		if err != nil || quote.Reused != want {
			t.Errorf("the quote is %+v, %v, want reused to be %v", quote, err, want)
		}
		f.answers.Clear()
	}
}

func TestACheckOfAnAnswerWaitsForNoJobsMemory(t *testing.T) {
	f := newFixture(t, 1, immediate())
	key, size, err := f.Put(t.Context(), 1, sha256.Sum256([]byte("answer")), []byte("answer"))
	f.must(err)
	memory := f.nodes[0].Admission.Memory
	for range 8 {
		defer memory.Count(t.Context(), memory.LargestTake()).Release()
	}
	stored := client.StoredAnswer{Millis: key.Millis, SHA256: key.SHA256, Stripe: key.Stripe, Bytes: size}
	if readable, err := (worker{f.nodes[0]}).CanRead(stored); !readable || err != nil {
		t.Fatalf("the check says %v, %v", readable, err)
	}
}

func TestAWaitingJobCountsItsAnswerAgainstTheAllowance(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 30_000})
	f.nodes[0].Admission.FollowDisk(0) // which leaves the least allowance
	large := count()
	large.SQL = "SELECT day, sex" + strings.Repeat(", COUNT(*)", 50) + " FROM visits GROUP BY day, sex"
	for i := range 1000 {
		outcome, err := f.nodes[0].Submit(t.Context(), f.user, fmt.Sprint(i), large, 0)
		if errors.Is(err, admission.ErrStorageSpent) {
			return
		}
		if err != nil || outcome.State != apitypes.Waiting {
			t.Fatalf("job %d is %+v, %v", i, outcome.Job, err)
		}
	}
	t.Fatal("answers with ten million values between them are waiting")
}

func TestPollsOfALongQueryWaitOnlyWhileThereIsRoom(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 30_000})
	long := count()
	long.SQL += " -- " + strings.Repeat("x", 60_000)
	_, err := f.nodes[0].Submit(t.Context(), f.user, "long", long, 0)
	f.must(err)
	for f.nodes[0].Admission.Keep(t.Context(), len(long.SQL)) != nil { // as other polls do
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if outcome, err := f.nodes[0].Get(ctx, f.user, "long", time.Hour); ctx.Err() != nil || outcome.State != apitypes.Waiting {
		t.Fatalf("the poll ended with %+v, %v", outcome.Job, cmp.Or(ctx.Err(), err))
	}
}

func TestACancelThatCameTooLateLeavesTheIDToItsJob(t *testing.T) {
	f, other := newFixture(t, 4, immediate()), count()
	other.To = 0
	var answered []string
	wantConflict := func(id string) {
		if _, err := f.submit(2, id, other); err != client.ErrConflict {
			t.Errorf("another request under the ID of an answered job got %v", err)
		}
	}
	for i := range 100 {
		id := fmt.Sprint("job", i)
		var cancel sync.WaitGroup
		cancel.Go(func() { _, _ = f.nodes[1].Cancel(t.Context(), f.user, id) })
		outcome, err := f.submit(0, id, count())
		cancel.Wait()
		f.must(err)
		if outcome.State == apitypes.Answered {
			answered = append(answered, id)
			wantConflict(id)
		}
	}
	f.ledger.Cut(f.nodes[0].Ledger.Home(loaded))
	for _, id := range answered {
		wantConflict(id)
	}
}

func TestAJobThatNoConnectionAwaitsKeepsItsIDAndPaysOnlyOnceItIsAwaited(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.reachable.Store(0)
	queued, err := f.nodes[0].SubmitUnnamed(t.Context(), f.user, count())
	f.must(err)
	f.reachable.Store(1)
	f.await("the job's turn", func() bool {
		outcome, _ := f.nodes[1].Get(t.Context(), f.user, queued.ID, 0)
		return outcome.State == apitypes.Waiting && outcome.Reason.Code == "no_connection"
	})
	isAsked := false
	closed := client.WithConnection(t.Context(), func() bool { isAsked = true; return false })
	f.await("an invitation", func() bool {
		_, err := f.nodes[0].Get(closed, f.user, queued.ID, time.Second)
		f.must(err)
		return isAsked
	})
	if _, err := f.nodes[0].SubmitUnnamed(closed, f.user, count()); !errors.Is(err, ErrClosed) {
		t.Errorf("a closed connection's query got %v", err)
	}
	if read, err := f.nodes[0].Get(t.Context(), f.user, queued.ID, time.Second); read.State != apitypes.Waiting {
		t.Errorf("a reader with no connection finds it %+v, with %v", read.Job, err)
	}
	f.wantSpent("0")
	open := client.WithConnection(t.Context(), func() bool { return true })
	f.await("the job's answer", func() bool {
		outcome, _ := f.nodes[0].Get(open, f.user, queued.ID, time.Second)
		return outcome.State == apitypes.Answered
	})
}

func TestAJobOfSeveralPartsIsAnswered(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL = "SELECT sex, COUNT(*) FROM visits GROUP BY ROLLUP (sex)"
	f.answered(0, "rollup", request)
}

func TestKnownAPaidJobThatOutlastsItsRequestGets503(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, immediate())
	f.lost.Store(1) // so that its scan cannot end in time
	if _, err := f.submit(0, "job", count()); err != client.ErrFinishing {
		t.Fatalf("got %v: if the bug has gone, take it out of the README's known issues", err)
	}
	f.wantSpent("0.5")
	t.Skip("KNOWN BUG: the API has no reply but 503 for a job that is charged and still running")
}
