package scheduler

import (
	"strings"
	"testing"
	"time"

	"ration/internal/ledger/budget"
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
		book, large := openBook(privacy.One, &budget.Settings{Policy: policy, HorizonDays: 200}), claim(1, 93, 99, privacy.One*6/10)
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

func TestExplainSaysWhatIsChanceAndWhatOutlastsPatience(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{Analysts: 1000})
	book.Unlock(&budget.Step{Number: 1, Outlook: &budget.Outlook{BaseRate: 1000}})
	level := privacy.One / 10 // until demand is seen
	for _, c := range []struct {
		cost     privacy.Rho
		patience time.Duration
		want     string
	}{
		{level * 101 / 100, 24 * time.Hour, "about even within 21 hours. A"},
		{level * 101 / 100, time.Hour, "about even within 21 hours, so it will probably expire first"},
		{level * 5, 24 * time.Hour, "not likely to run in the next three months, so it will probably expire first"},
	} {
		wide := claim(1, 0, 99, c.cost)
		if _, message, _ := Explain(book.Check(wide), wide, c.patience, book.Settings()); !strings.Contains(message, c.want) {
			t.Errorf("got %q, want %q", message, c.want)
		}
	}
}
