package scheduler

import (
	"encoding/binary"
	"math"

	"ration/internal/budget"
	"ration/internal/day"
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
	number, forecast := book.LastStep()
	step := &budget.Step{Number: number + 1}
	settings := book.Settings()
	report := demand.Export()
	parameter := privacy.Rho(settings.PolicyParameter())
	days := book.Span()
	more := func(budget.Block) privacy.Rho { return book.Cap()/(parameter*budget.StepsPerDay) + 1 }
	switch settings.PolicyName() {
	case budget.PolicyDPFN:
		for age := 1; age < len(report.Arrivals); age++ {
			report.Arrivals[age] += report.Arrivals[age-1]
		}
		days.First = book.Newest() - day.Day(len(report.Arrivals)-1)
		more = func(block budget.Block) privacy.Rho {
			return (block.Cap + parameter - 1) / parameter * min(parameter, privacy.Rho(report.Arrivals[book.Newest()-block.Day]))
		}
	case budget.PolicyFair:
		horizon := settings.Horizon()
		rates, later := make([]float64, horizon), make([]float64, horizon+1)
		asked, total := 0.0, 0.0
		for age := range rates {
			if age < len(report.Cost) {
				asked += report.Cost[age]
			}
			if 8*age < len(forecast) {
				rates[age] = math.Float64frombits(binary.LittleEndian.Uint64(forecast[8*age:])) * (1 - 1.0/(30*budget.StepsPerDay))
			}
			rates[age] += max(0, asked)
			total += rates[age]
			step.Forecast = binary.LittleEndian.AppendUint64(step.Forecast, math.Float64bits(rates[age]))
		}
		for age := horizon - 1; age >= 0; age-- {
			rates[age] += 0.1*total/float64(horizon) + 1
			later[age] = later[age+1] + rates[age]
		}
		more = func(block budget.Block) privacy.Rho {
			age := min(int(book.Newest()-block.Day), max(0, horizon-30))
			return privacy.Rho(float64(block.Cap-block.Unlocked+block.Advanced)*rates[age]/later[age]/budget.StepsPerDay) + 1
		}
	}
	for block := range book.All(days) {
		unlocked := block.Unlocked - block.Advanced
		if len(step.Unlocked) == 0 {
			if unlocked == block.Cap {
				continue
			}
			step.First, step.Unlocked = int32(block.Day), make([]int64, 0, days.Last-block.Day+1)
		}
		step.Unlocked = append(step.Unlocked[:block.Day-day.Day(step.First)], int64(min(block.Cap, unlocked+more(block))))
	}
	return step
}
