package upload

import (
	"testing"
	"time"
)

func TestATokensReplyHidesAShortTrialAndItsDecision(t *testing.T) {
	came, unit := time.Now(), replyStep/100
	want := replyTime(came, came, came)
	for trial := range time.Duration(50) {
		for decision := range time.Duration(100) {
			tried := came.Add(trial * unit)
			if got := replyTime(came, tried, tried.Add(decision*unit)); !got.Equal(want) {
				t.Fatalf("after %d%% and %d%% of a step, the reply is %v later", trial, decision, got.Sub(want))
			}
		}
	}
}

func TestKnownATrialThatEndsAtAStepShowsItsTime(t *testing.T) {
	came := time.Now()
	sooner, later := came.Add(replyStep/2-1), came.Add(replyStep/2)
	if !replyTime(came, sooner, sooner).Equal(replyTime(came, later, later)) {
		t.Skip("KNOWN BUG: a token that makes its trial end near a step can tell a shorter one from a longer")
	}
	t.Error("the bug has gone, so take it out of the README")
}
