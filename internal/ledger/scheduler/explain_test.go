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

func TestEstimateMatchesAnEvenPace(t *testing.T) {
	for _, policy := range []string{budget.PolicyFair, budget.PolicyDPFT} {
		book, large := openBook(privacy.One, &budget.Settings{Policy: policy, HorizonDays: 200, Parameter: 100}), claim(1, 93, 99, privacy.One*6/10)
		book.Unlock(Step(book, &Demand{}))
		_, _, estimate := Explain(book.Check(large), large, time.Hour, book.Settings())
		var waited time.Duration
		for ; !book.Fits(large); waited += time.Hour {
			book.Unlock(Step(book, &Demand{}))
		}
		if (estimate - waited).Abs() > waited/10 {
			t.Errorf("%s: estimated %v, waited %v", policy, estimate, waited)
		}
	}
}

func TestExplainNamesOnlyWhatUnlockingWillDo(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{Analysts: 1000})
	book.Charge(claim(2, 0, 99, privacy.One/4))
	first := claim(1, 0, 99, privacy.One/20)
	if _, message, wait := Explain(book.Check(first), first, time.Hour, book.Settings()); wait != 0 || !strings.Contains(message, "up to 60 minutes. Look again") {
		t.Errorf("before any step, got %q and %v", message, wait)
	}
	book.Unlock(&budget.Step{Number: 1, Unlocked: make([]int64, 100), Levels: slices.Repeat([]int64{int64(privacy.One / 9)}, 100), Outlook: &budget.Outlook{BaseRate: 1000}})
	for _, c := range []struct {
		cost     privacy.Rho
		patience time.Duration
		want     string
		named    bool
	}{
		{privacy.One / 5, time.Hour, "not make room for it in the next three months, so it will probably expire, at no cost. It runs sooner only if demand eases.", false},
		{privacy.One / 20, 2 * time.Hour, "ahead of it in about 60 minutes, and later jobs may go first. A", true},
		{privacy.One / 20, time.Minute, "may go first, so it will probably expire, at no cost. A", true},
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
