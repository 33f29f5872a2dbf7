package scheduler

import (
	"fmt"
	"math"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

// The codes that Explain gives.
const (
	CodeDayNotLoaded     = "day_not_loaded"
	CodeBudgetExhausted  = "budget_exhausted"
	CodeOverLimit        = "over_limit"
	CodeBudgetLocked     = "budget_locked"
	CodeBudgetHeld       = "budget_held"
	CodeBudgetInDoubt    = "budget_in_doubt"
	CodeNotFree          = "not_free"
	CodeVaultUnreachable = "vault_unreachable"
)

// farthestNamed is as far as today's pace of unlocking says anything.
const farthestNamed = 100 * 24 * time.Hour

// Explain puts a verdict that is not nil into words, for a job with this much
// patience. The wait is what unlocking needs for it and the jobs ahead, and zero if the verdict is final or nobody can tell.
func Explain(verdict *budget.Verdict, claim budget.Claim, patience time.Duration, settings *budget.Settings) (code, message string, wait time.Duration) {
	days, tightest, free := describeDays(verdict), day.Day(verdict.Tightest), privacy.Rho(verdict.Free)
	switch verdict.Obstacle {
	case budget.Obstacle_OBSTACLE_NOT_FREE:
		return CodeNotFree, "This job was to run only if it is free, and no earlier release that can be read answers it now. Nothing was charged.", 0
	case budget.Obstacle_OBSTACLE_MISSING_DAY:
		return CodeDayNotLoaded, fmt.Sprintf("No data is loaded for %s. Ask for loaded days only.", days), 0
	case budget.Obstacle_OBSTACLE_NEVER_FITS:
		return CodeBudgetExhausted, fmt.Sprintf("This job can never run on %s: it asks for rho %s a day, and %s has %s left of its cap. Ask for less, or for other days.",
			days, claim.Cost, tightest, free), 0
	case budget.Obstacle_OBSTACLE_OVER_LIMIT:
		// The limit may have changed since the verdict, so it is not named.
		return CodeOverLimit, fmt.Sprintf("This job would pass your limit on %s: it asks for rho %s a day, and you have %s left on %s. Ask for less, or ask the steward for a higher limit.",
			days, claim.Cost, free, tightest), 0
	}
	if verdict.AwaitsVault {
		return CodeVaultUnreachable, fmt.Sprintf("The cluster's vault is out of reach, and only so much budget may be spent without it. This job asks for rho %s a day, "+
			"and %s has %s free. Nothing was charged, and the job can run only once the vault is back.", claim.Cost, tightest, free), 0
	}
	if verdict.Steps == 0 && verdict.InDoubt {
		return CodeBudgetInDoubt, fmt.Sprintf("The budget of %s is held for a job whose ledger shard has no majority, so nobody can tell whether it was spent. "+
			"This job asks for rho %s a day, and %s has %s free. It waits until an operator has brought that shard back.",
			days, claim.Cost, tightest, free), 0
	}
	if verdict.Steps == 0 {
		return CodeBudgetHeld, fmt.Sprintf("Jobs under way hold the budget of %s: this job asks for rho %s a day, and %s has %s free. It runs within seconds if they fail.",
			days, claim.Cost, tightest, free), time.Second
	}
	millis := float64(verdict.Steps) * float64(settings.DayMillis()) / budget.StepsPerDay
	wait = time.Duration(min(millis, math.MaxInt64/2e6)) * time.Millisecond
	if wait > farthestNamed {
		wait = 0
	}
	start := describeStart(wait, patience, verdict.ByChance)
	if verdict.IsTooEarly() {
		start = "No time can be named until the scheduler has seen this dataset's first jobs, which takes up to " +
			describeDuration(time.Duration(settings.DayMillis())*time.Millisecond/budget.StepsPerDay) + ". Look again then."
	}
	if settings.GetPolicy() == budget.PolicyDPFN {
		start, wait = "Under this dataset's policy, budget is unlocked only as more jobs arrive for those days, so nobody can tell when it will run.", 0
	}
	return CodeBudgetLocked, fmt.Sprintf("Not enough budget is open to you yet on %s: this job asks for rho %s a day, and %s has %s free for it. %s A lower cost would run sooner.",
		days, claim.Cost, tightest, free, start), wait
}

func describeDays(verdict *budget.Verdict) string {
	if days := verdict.Range(); int(verdict.Days) < days.Len() {
		return fmt.Sprintf("%d of the days from %s", verdict.Days, days)
	}
	return verdict.Range().String()
}

// describeStart says only what is known. That is not who else will come, nor when demand will ease.
func describeStart(wait, patience time.Duration, byChance bool) string {
	start := "Unlocking will not make room for it in the next three months"
	if wait > 0 {
		start = "Unlocking makes room for it and the waiting jobs ahead of it in about " + describeDuration(wait) + ", and later jobs may go first"
	}
	if wait == 0 || wait > patience {
		start += ", so it will probably expire, at no cost"
	}
	if byChance {
		return start + ". It runs sooner only if demand eases."
	}
	return start + "."
}

func describeDuration(wait time.Duration) string {
	switch {
	case wait >= 48*time.Hour:
		return fmt.Sprintf("%.0f days", wait.Hours()/24)
	case wait >= 90*time.Minute:
		return fmt.Sprintf("%.0f hours", wait.Hours())
	case wait >= 90*time.Second:
		return fmt.Sprintf("%.0f minutes", wait.Minutes())
	}
	return "a minute"
}
