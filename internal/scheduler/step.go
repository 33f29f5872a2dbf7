package scheduler

import (
	"ration/internal/budget"
	"ration/internal/privacy"
)

// StepMillis returns the time between two steps. After an outage or a jump of
// the clock the caller makes one step, not all that were missed.
func StepMillis(settings *budget.Settings) int64 {
	between := max(1, settings.DayMillis()/budget.StepsPerDay)
	if settings.GetPolicy() == budget.PolicyDPFN {
		return min(between, 1000) // arrivals unlock, so they must be counted soon
	}
	return between
}

// Step returns the next round of unlocking for the blocks in book, given the
// demand since the last step, which it consumes.
func Step(book *budget.Book, demand *Demand) *budget.Step {
	number, _ := book.LastStep()
	step := &budget.Step{Number: number + 1}
	settings := book.Settings()
	report := demand.Export()
	for age := 1; age < len(report.Arrivals); age++ {
		report.Arrivals[age] += report.Arrivals[age-1]
	}
	for block := range book.All(book.Span()) {
		unlocked := block.Unlocked - block.Advanced
		if len(step.Unlocked) == 0 {
			if unlocked == block.Cap {
				continue
			}
			step.First = int32(block.Day)
		}
		age := int(book.Newest() - block.Day)
		parameter := privacy.Rho(settings.PolicyParameter())
		var more privacy.Rho
		switch settings.PolicyName() {
		case budget.PolicyDPFN:
			if age < len(report.Arrivals) {
				more = (block.Cap + parameter - 1) / parameter * min(parameter, privacy.Rho(report.Arrivals[age]))
			}
		case budget.PolicyFair:
			more = (block.Cap-unlocked)/privacy.Rho(budget.StepsPerDay*max(30, settings.Horizon()-age)) + 1
		default:
			more = block.Cap/(parameter*budget.StepsPerDay) + 1
		}
		step.Unlocked = append(step.Unlocked, make([]int64, int(block.Day)-int(step.First)-len(step.Unlocked))...)
		step.Unlocked = append(step.Unlocked, int64(min(block.Cap, unlocked+more)))
	}
	return step
}
