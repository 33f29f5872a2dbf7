package scheduler

import (
	"math"

	"ration/internal/day"
	"ration/internal/ledger/budget"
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
func Step(book *budget.Book, demand *Demand) (step *budget.Step) {
	asks, parameter := demand.Export().Asks, privacy.Rho(book.Settings().PolicyParameter())
	switch book.Settings().PolicyName() {
	case budget.PolicyFair:
		step = fairStep(book, asks)
	case budget.PolicyDPFN:
		step = arrivalStep(book, asks, parameter)
	default:
		each := book.Cap()/(parameter*budget.StepsPerDay) + 1
		step = raise(book, book.Span(), func(day.Day) privacy.Rho { return each })
	}
	last, _ := book.LastStep()
	step.Number = last + 1
	return step
}

// arrivalStep unlocks 1/n of the cap of each block for each job that asked for it.
func arrivalStep(book *budget.Book, asks []*budget.Ask, n privacy.Rho) *budget.Step {
	days := day.Range{First: math.MaxInt32, Last: math.MinInt32}
	for _, ask := range asks {
		days = day.Range{First: min(days.First, day.Day(ask.First)), Last: max(days.Last, day.Day(ask.Last))}
	}
	days = days.Intersect(book.Span())
	arrivals := make([]privacy.Rho, days.Len()+1)
	for _, ask := range asks {
		if part := ask.Claim().Days.Intersect(days); part.Len() > 0 {
			arrivals[part.First-days.First] += privacy.Rho(ask.Weight)
			arrivals[part.Last-days.First+1] -= privacy.Rho(ask.Weight)
		}
	}
	for i := 1; i < len(arrivals); i++ {
		arrivals[i] += arrivals[i-1]
	}
	each := (book.Cap() + n - 1) / n
	return raise(book, days, func(d day.Day) privacy.Rho { return each * min(n, arrivals[d-days.First]) })
}

// raise returns a step that unlocks more of each loaded day among days.
func raise(book *budget.Book, days day.Range, more func(day.Day) privacy.Rho) *budget.Step {
	step := &budget.Step{First: int32(days.First), Unlocked: make([]int64, days.Len())}
	for block := range book.All(days) {
		step.Unlocked[block.Day-days.First] = int64(block.Unlocked - block.Advanced + more(block.Day))
	}
	return step
}
