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
	CodeBudgetReserved   = "budget_reserved"
	CodeReserveSpent     = "reserve_spent"
	CodeNotInProject     = "not_in_project"
)

// Explain puts a verdict that is not nil into words, for a job with this much patience.
// The wait is the least that the job must expect. It is zero if the verdict is final, or the next step may make room.
func Explain(verdict *budget.Verdict, claim budget.Claim, patience time.Duration, settings *budget.Settings) (code, message string, wait time.Duration) {
	switch {
	case verdict.Obstacle == budget.Obstacle_OBSTACLE_NOT_IN_PROJECT:
		return CodeNotInProject, "The job's project has ended, or you are no longer one of its members. Nothing was charged.", 0
	case claim.Project != 0 && verdict.Obstacle == budget.Obstacle_OBSTACLE_NEVER_FITS:
		return CodeReserveSpent, explainReserve(verdict, claim), 0
	case verdict.Reserved && !verdict.AwaitsVault:
		return CodeBudgetReserved, fmt.Sprintf("Projects have reserved the budget that this job needs on some of the days from %s, and %s has rho %s free for it. "+
			"It can run only if a project ends with enough left. Ask for less, or for other days, or ask the steward for a project.",
			verdict.Range(), day.Day(verdict.Tightest), privacy.Rho(verdict.Free)), 0
	}
	if !claim.IsWide() || verdict.Obstacle >= budget.Obstacle_OBSTACLE_MISSING_DAY || verdict.AwaitsVault {
		return explainCost(verdict, claim, patience, settings)
	}
	const advice = ` With the option "daily" it would pay more, but only on the days that it reads, and nothing from the patient share.`
	tightest := day.Day(verdict.Tightest)
	if verdict.InShare {
		code, message, wait = explainShare(verdict, claim.Wide, patience, settings)
		return code, message + advice, wait
	}
	claim.Cost = claim.CostOn(tightest)
	code, message, wait = explainCost(verdict, claim, patience, settings)
	if !claim.Days.Contains(tightest) {
		message += fmt.Sprintf(" This job does not read %s, but it is about whole patients, so it is charged on every day from %s.%s", tightest, claim.Wide.Days, advice)
	}
	return code, message, wait
}

// explainReserve is Explain for a job that its project has too little left for.
func explainReserve(verdict *budget.Verdict, claim budget.Claim) string {
	tightest, free := day.Day(verdict.Tightest), privacy.Rho(verdict.Free)
	if verdict.InShare || !claim.Days.Contains(tightest) {
		return fmt.Sprintf("This job is about whole patients, so it asks for rho %s on every day from %s, and its project has %s left for such jobs on %s. "+
			`Ask for less, or pay the daily price with the option "daily", or ask the steward for another project.`, claim.Wide.Cost, claim.Wide.Days, free, tightest)
	}
	return fmt.Sprintf("This job asks for rho %s a day, and its project has %s left on %s. Ask for less, or ask the steward for another project.", claim.Cost, free, tightest)
}

// explainShare is Explain for a wide job that the patient share blocks.
func explainShare(verdict *budget.Verdict, wide budget.Wide, patience time.Duration, settings *budget.Settings) (code, message string, wait time.Duration) {
	facts := fmt.Sprintf("This job is about whole patients, so it asks for rho %s of the patient share on every day from %s, and %s has %s of that share",
		wide.Cost, wide.Days, day.Day(verdict.Tightest), privacy.Rho(verdict.Free))
	switch {
	case verdict.Final():
		return CodeBudgetExhausted, facts + " left. Ask for less, or ask the steward to raise patient_share.", 0
	case verdict.Steps == 0 && verdict.InDoubt:
		return CodeBudgetInDoubt, facts + " free. More is held for a job whose ledger shard has no majority, so it waits until an operator has brought that shard back.", 0
	case verdict.Steps == 0:
		return CodeBudgetHeld, facts + " free. Jobs under way hold more, and it runs within seconds if they fail.", 0
	}
	start, wait := describeStart(verdict, patience, settings)
	return CodeBudgetLocked, facts + " free for it. The rest is kept for analysts who ask for less of it. " + start, wait
}

// explainCost is Explain for a job that the cap, a limit or the policy blocks, and that asks the tightest day for the claim's Cost.
func explainCost(verdict *budget.Verdict, claim budget.Claim, patience time.Duration, settings *budget.Settings) (code, message string, wait time.Duration) {
	days, tightest, free := describeDays(verdict), day.Day(verdict.Tightest), privacy.Rho(verdict.Free)
	switch verdict.Obstacle {
	case budget.Obstacle_OBSTACLE_NOT_FREE:
		return CodeNotFree, "This job was to run only if it is free, and no earlier answer that can be read will do for it now. Nothing was charged.", 0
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
		return CodeVaultUnreachable, fmt.Sprintf("The cluster's vault is out of reach, and no more budget may be spent without it. This job asks for rho %s a day, "+
			"and %s has %s free. Nothing was charged, and the job can run only once the vault is back.", claim.Cost, tightest, free), 0
	}
	if verdict.Steps == 0 && verdict.InDoubt {
		return CodeBudgetInDoubt, fmt.Sprintf("The budget of %s is held for a job whose ledger shard has no majority, so nobody can tell whether it was spent. "+
			"This job asks for rho %s a day, and %s has %s free. It waits until an operator has brought that shard back.",
			days, claim.Cost, tightest, free), 0
	}
	if verdict.Steps == 0 {
		return CodeBudgetHeld, fmt.Sprintf("Jobs under way hold the budget of %s: this job asks for rho %s a day, and %s has %s free. It runs within seconds if they fail.",
			days, claim.Cost, tightest, free), 0
	}
	start, wait := describeStart(verdict, patience, settings)
	if verdict.Ahead > 1 { // one may be the job itself
		start = fmt.Sprintf("At least %d jobs that cost about as much or less are in the queue for those days. %s", verdict.Ahead, start)
	}
	return CodeBudgetLocked, fmt.Sprintf("Not enough budget is open to you yet on %s: this job asks for rho %s a day, and %s has %s free for it. %s "+
		"Waiting and expiring cost nothing, and a lower cost fits sooner.", days, claim.Cost, tightest, free, start), wait
}

func describeDays(verdict *budget.Verdict) string {
	if days := verdict.Range(); int(verdict.Days) < days.Len() {
		return fmt.Sprintf("%d of the days from %s", verdict.Days, days)
	}
	return verdict.Range().String()
}

// describeStart says only what is known. That is not who else will come, nor what the next step will allow.
func describeStart(verdict *budget.Verdict, patience time.Duration, settings *budget.Settings) (start string, leastWait time.Duration) {
	if settings.GetPolicy() == budget.PolicyDPFN {
		return "Under this dataset's policy, budget is unlocked only as more jobs arrive for those days, so nobody can tell when it will run.", 0
	}
	step := time.Duration(StepMillis(settings)) * time.Millisecond
	leastWait = time.Duration(min(int64(verdict.Steps-1), math.MaxInt64/int64(step))) * step // the first step may be due now
	if leastWait == 0 {
		return "It is tried again every " + describeDuration(step) + ", but later jobs may go first, so it may not run before it expires.", 0
	}
	start = "Unless a steward unlocks early, there is no room for it for at least " + describeDuration(leastWait)
	if leastWait > patience {
		return start + ", which is longer than its patience.", leastWait
	}
	return start + ", and perhaps for much longer.", leastWait
}

// describeDuration rounds down.
func describeDuration(wait time.Duration) string {
	switch {
	case wait >= 48*time.Hour:
		return fmt.Sprintf("%d days", wait/(24*time.Hour))
	case wait >= 2*time.Hour:
		return fmt.Sprintf("%d hours", wait/time.Hour)
	case wait >= 2*time.Minute:
		return fmt.Sprintf("%d minutes", wait/time.Minute)
	}
	return wait.String()
}
