package pipeline

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/ledger/client"
)

// largeAnswer returns a request for 40,000 noisy counts, and one for an excerpt that has them all.
func (f *fixture) largeAnswer() (whole, excerpt apitypes.JobRequest) {
	whole = f.giantRequest()
	whole.SQL, whole.Rho = "SELECT day, facility, sex, COUNT(*) FROM wide GROUP BY 1, 2, 3", "0.00001"
	excerpt = whole
	excerpt.SQL = strings.Replace(whole.SQL, "COUNT(*)", "COUNT(*) AS visits", 1)
	return whole, excerpt
}

func (f *fixture) buyLargeAnswer() (excerpt apitypes.JobRequest) {
	whole, excerpt := f.largeAnswer()
	f.answered(0, "whole", whole)
	f.awaitStored("whole")
	return excerpt
}

func (f *fixture) drawOf(id string) *client.Draw {
	stored, err := f.nodes[0].Ledger.Find(f.t.Context(), f.user, id)
	f.must(err)
	return stored.Draw
}

func (f *fixture) wantSameRetry(id string, request apitypes.JobRequest, first Outcome) {
	f.t.Helper()
	if retry := f.answered(2, id, request); !bytes.Equal(retry.Answer, first.Answer) || !bytes.Equal(retry.Receipt, first.Receipt) {
		f.t.Error("a retry has other bytes")
	}
}

func TestALargeExcerptIsStoredOnceAndNeedsNothingElse(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request := f.buyLargeAnswer()
	if quote, err := f.nodes[0].Quote(t.Context(), f.user, request); err != nil || !quote.Reused || f.freePuts.Load() > 0 {
		t.Fatalf("the quote is %+v, with %v, and has stored %d answers", quote, err, f.freePuts.Load())
	}
	first := f.answered(1, "excerpt", request)
	draw := f.drawOf("excerpt")
	if first.Charged != 0 || draw.Inline != nil || draw.Stored == nil {
		t.Fatalf("the job paid %s, and its record holds %d bytes", first.Charged, len(draw.Inline))
	}
	f.answers.Delete(keyOf(*draw.Whole))
	f.vaultIsDown.Store(true)
	f.wantSameRetry("excerpt", request, first)
	if signed, err := f.nodes[0].Receipt(t.Context(), f.user, "excerpt", nil); err != nil || !bytes.Equal(signed, first.Receipt) {
		t.Errorf("the receipt alone is %s, with %v", signed, err)
	}
}

func TestALargeExcerptThatTheVaultLacksIsNeitherDecidedNorPaidFor(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request := f.buyLargeAnswer()
	f.vaultIsDown.Store(true)
	if outcome, err := f.submit(1, "excerpt", request); codeOf(err) != apitypes.CodeVaultUnavailable {
		t.Fatalf("got %+v, %v", outcome.Job, err)
	}
	if stored, err := f.nodes[0].Ledger.Find(t.Context(), f.user, "excerpt"); err == nil {
		t.Fatalf("the job is logged, in state %v", stored.State)
	}
	f.vaultIsDown.Store(false)
	if outcome := f.answered(1, "excerpt", request); outcome.Charged != 0 {
		t.Errorf("the job paid %s", outcome.Charged)
	}
}

func TestAWaitingJobGetsALargeExcerpt(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request := f.buyLargeAnswer()
	key := keyOf(*f.drawOf("whole").Stored)
	whole, _ := f.answers.LoadAndDelete(key)
	if outcome, err := f.submit(1, "excerpt", request); err != nil || outcome.State != apitypes.Waiting {
		t.Fatalf("got %+v, %v", outcome.Job, err)
	}
	f.answers.Store(key, whole)
	f.awaitStored("excerpt")
	if outcome := f.answered(2, "excerpt", request); outcome.Charged != 0 || len(outcome.Answer) < mostDerivedBytes {
		t.Errorf("the job paid %s for %d bytes", outcome.Charged, len(outcome.Answer))
	}
}

func TestAnalystsShareALargeFreeAnswersKeyOnlyIfTheyMayLearnWhatOthersAsk(t *testing.T) {
	for reuse, isShared := range map[budget.Reuse]bool{budget.Reuse_REUSE_ANYONE: true, budget.Reuse_REUSE_OWN: false, budget.Reuse_REUSE_OFF: false} {
		f := newFixture(t, 1, &budget.Settings{Reuse: reuse})
		millisFor := func(analyst budget.Analyst) int64 {
			request, derived := &client.Request{Claim: budget.Claim{Analyst: analyst}}, &client.Derived{Purchases: make([]byte, mostDerivedBytes)}
			free := newFreeAnswer(f.catalog.View().Dataset("visits"), derived, []byte("{}"), time.Hour.Milliseconds())
			f.must(free.addTo(t.Context(), request, &f.nodes[0].Config))
			return request.Derived.Stored.ChargedMillis
		}
		if (millisFor(1) == millisFor(2)) != isShared {
			t.Errorf("under %v, two analysts' keys are of %d and %d", reuse, millisFor(1), millisFor(2))
		}
	}
}
