package policysim

import "math"

const hindsightRounds = 400

// Hindsight returns a bound on Score.AverageAnalyst for schedules that answer
// every modest job, without reuse. It holds even for one that knows the whole
// trace, unlocks everything and grants parts of jobs.
//
// The best schedule solves a linear program: a job is worth one over its
// analyst's number of jobs, and each block is a constraint. By weak duality any
// prices on the blocks give a bound: the price of all caps, plus each job's
// worth above its price. The rounds only look for prices that give a tight one.
func (w *Workload) Hindsight() float64 {
	type item struct {
		first, end  int32
		cost, worth float64
		kept        bool
	}
	jobsOf, analysts := w.jobsOf(), 0
	for _, jobs := range jobsOf {
		analysts += min(jobs, 1)
	}
	var items []item
	for index := range w.Jobs {
		if job := &w.Jobs[index]; w.scored(job) && w.possible(job) {
			items = append(items, item{
				int32(job.Days.First), int32(job.Days.Last + 1), float64(job.Cost) / float64(w.Cap),
				100 / float64(analysts*jobsOf[job.Analyst]), job.Modest,
			})
		}
	}

	blocks := w.blocks()
	prices, sums, changes := make([]float64, blocks), make([]float64, blocks+1), make([]float64, blocks+1)
	for block := range prices {
		prices[block] = 10 / float64(blocks)
	}
	best := 100.0
	for round := range hindsightRounds {
		for block, price := range prices {
			sums[block+1] = sums[block] + price
		}
		bound := sums[blocks]
		clear(changes)
		for _, item := range items {
			if gain := item.worth - item.cost*(sums[item.end]-sums[item.first]); gain > 0 || item.kept {
				bound += gain
				changes[item.first] += item.cost
				changes[item.end] -= item.cost
			}
		}
		best = min(best, bound)
		used, boldness := 0.0, 1/(1+float64(round)/100)
		for block := range prices {
			used += changes[block]
			prices[block] *= math.Exp(boldness * min(used-1, 1))
		}
	}
	return best
}
