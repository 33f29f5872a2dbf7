package upload

import (
	"testing"
	"time"
)

func TestATokensReplyHidesAShortTrialAndItsDecision(t *testing.T) {
	came, unit := time.Now(), replyStep/100
	want := replyTime(came, came, came)
	for trial := time.Duration(0); trial < replyStep/2; trial += unit {
		for decision := time.Duration(0); decision < replyStep; decision += unit {
			tried := came.Add(trial)
			if got := replyTime(came, tried, tried.Add(decision)); !got.Equal(want) {
				t.Fatalf("after a trial of %v and a decision of %v, the reply is %v later", trial, decision, got.Sub(want))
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
