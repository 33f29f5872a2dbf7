package scheduler

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/privacy"
)

func TestExplainNamesTheDays(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{Limits: map[uint32]int64{7: 5}})
	book.UnlockEarly(days(0, 1), 1e6)
	book.Hold(claim(1, 1, 1, privacy.One))
	for want, c := range map[string]budget.Claim{
		CodeDayNotLoaded + " 1970-04-11":                claim(1, 99, 100, 1),
		CodeBudgetExhausted + " 1970-01-06":             claim(1, 5, 5, 2*privacy.One),
		CodeOverLimit + " 1970-01-06":                   claim(7, 5, 5, 6),
		CodeBudgetHeld + " 1970-01-02":                  claim(2, 0, 1, 1),
		CodeBudgetLocked + " 1970-01-03 to 1970-01-04:": claim(2, 2, 3, privacy.One/2),
	} {
		wantCode, wantDays, _ := strings.Cut(want, " ")
		if code, message, _ := Explain(book.Check(c), c, time.Hour, book.Settings()); code != wantCode || !strings.Contains(message, wantDays) {
			t.Errorf("got %s %q, want %s", code, message, want)
		}
	}
}

func TestTheLeastWaitIsExactAtTheFastestPace(t *testing.T) {
	for _, policy := range []string{budget.PolicyFair, budget.PolicyDPFT} {
		book, large := openBook(privacy.One, &budget.Settings{Policy: policy, HorizonDays: 1, Parameter: 100}), claim(1, 93, 99, privacy.One*6/10)
		book.Unlock(Step(book, &Demand{}))
		_, _, least := Explain(book.Check(large), large, time.Hour, book.Settings())
		var waited time.Duration
		for ; !book.Fits(large); waited += time.Hour {
			book.Unlock(Step(book, &Demand{}))
		}
		if waited != least+time.Hour {
			t.Errorf("%s: told of at least %v, and waited %v", policy, least, waited)
		}
	}
}

func TestExplainNamesNoTimeThatALevelDecides(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{Analysts: 1000})
	book.Charge(claim(2, 0, 99, privacy.One/4))
	book.Unlock(&budget.Step{Number: 1, Unlocked: make([]int64, 100), Levels: slices.Repeat([]int64{int64(privacy.One / 9)}, 100), Outlook: &budget.Outlook{BaseRate: 1000}})
	for range 875 {
		book.Enqueue(claim(3, 90, 99, privacy.One/20))
	}
	for _, c := range []struct {
		cost     privacy.Rho
		patience time.Duration
		want     string
		named    bool
	}{
		{privacy.One / 5, time.Hour, "for at least 8 days, which is longer than its patience.", true},
		{privacy.One / 5, 1000 * time.Hour, "for at least 8 days, and perhaps for much longer.", true},
		{privacy.One / 20, 2 * time.Hour, "At least 875 jobs that cost about as much or less are in the queue for those days. It is tried again every 60 minutes", false},
	} {
		wide := claim(1, 0, 99, c.cost)
		if _, message, wait := Explain(book.Check(wide), wide, c.patience, book.Settings()); !strings.Contains(message, c.want) || (wait > 0) != c.named {
			t.Errorf("got %q and %v, want %q", message, wait, c.want)
		}
	}
}

func TestNoTimeIsNamedWhereOnlyArrivalsUnlock(t *testing.T) {
	verdict := &budget.Verdict{Obstacle: budget.Obstacle_OBSTACLE_SHORT, Days: 1, Steps: 1}
	code, message, wait := Explain(verdict, budget.Claim{Cost: 1}, time.Hour, &budget.Settings{Policy: budget.PolicyDPFN, Parameter: 10})
	if code != CodeBudgetLocked || wait != 0 || !strings.Contains(message, "as more jobs arrive") {
		t.Errorf("got %s, %v: %s", code, wait, message)
	}
}
