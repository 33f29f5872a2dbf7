package scheduler

import "ration/internal/budget"

// StepMillis returns the time between two steps. After an outage or a jump of
// the clock the caller makes one step, not all that were missed.
func StepMillis(settings *budget.Settings) int64 {
	between := max(1, settings.DayMillis()/budget.StepsPerDay)
	if settings.GetPolicy() == budget.PolicyDPFN {
		return min(between, 1000) // arrivals unlock, and a pass follows each step
	}
	return between
}

// Step returns the next round of unlocking for the blocks in book, given the
// demand since the last step, which it consumes.
func Step(book *budget.Book, demand *Demand) (step *budget.Step) {
	asks := demand.Export().Asks
	switch book.Settings().PolicyName() {
	case budget.PolicyFair:
		step = fairStep(book, asks)
	case budget.PolicyDPFN:
		step = &budget.Step{}
	default:
		step = evenStep(book)
	}
	last, _ := book.LastStep()
	step.Number = last + 1
	return step
}

// evenStep returns a step that unlocks as much more of every loaded day.
func evenStep(book *budget.Book) *budget.Step {
	days := book.Span()
	step := &budget.Step{First: int32(days.First), Unlocked: make([]int64, days.Len())}
	for block := range book.All(days) {
		step.Unlocked[block.Day-days.First] = int64(block.Unlocked - block.Advanced + book.FastestPace())
	}
	return step
}
