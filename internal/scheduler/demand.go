package scheduler

import (
	"ration/internal/budget"
	"ration/internal/day"
)

// Demand collects what jobs have asked for, by the age of their blocks. Each
// home keeps one for each dataset. For a step, the dataset's scheduler merges
// every home's Export into an empty one. Losing any of it costs one step's
// observations, since the ledger keeps the forecast. The zero value is empty.
type Demand struct {
	cost     []float64
	arrivals []int64
}

// Observe counts a job once, when it first arrives, whatever becomes of it.
func (d *Demand) Observe(claim budget.Claim, newest day.Day) {
	youngest, end := max(0, int(newest-claim.Days.Last)), int(newest-claim.Days.First)+1
	if end <= youngest {
		return
	}
	d.grow(end + 1)
	d.cost[youngest] += float64(claim.Cost)
	d.cost[end] -= float64(claim.Cost)
	d.arrivals[youngest]++
	d.arrivals[end]--
}

func (d *Demand) grow(length int) {
	if more := length - len(d.cost); more > 0 {
		d.cost = append(d.cost, make([]float64, more)...)
		d.arrivals = append(d.arrivals, make([]int64, more)...)
	}
}

// Export returns what was observed since the last Export, and forgets it.
// Call it only to make a step.
func (d *Demand) Export() *Report {
	report := &Report{Cost: d.cost, Arrivals: d.arrivals}
	d.cost, d.arrivals = nil, nil
	return report
}

// Merge adds another home's report, which may be nil.
func (d *Demand) Merge(report *Report) {
	d.grow(max(len(report.GetCost()), len(report.GetArrivals())))
	for age, change := range report.GetCost() {
		d.cost[age] += change
	}
	for age, change := range report.GetArrivals() {
		d.arrivals[age] += change
	}
}
