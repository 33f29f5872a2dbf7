package check

import (
	"slices"

	"ration/client"
	"ration/test/faults/record"
)

// A day's spend is not the sum of its charges. It is its base, plus the largest counter of each generation
// of its rows, as docs/slices.md says. This file works that out from receipts, with none of the ledger's code.

// amountColumn is the number by which a receipt names the only column that jobs are sliced by.
const amountColumn = 2

// receiptSlice is a slice as a receipt has it. The zero value is no slice.
type receiptSlice struct {
	Column int
	Cost   client.Rho `json:"cost,string"`
	Values [][2]int
}

// isRightFor reports whether a slice has just the amounts that a request counts.
func (s receiptSlice) isRightFor(request *record.Request) bool {
	values := [][2]int{{1 + request.LeastAmount, 1 + request.MostAmount()}} // 0 is NULL
	return s.Column == 0 || s.Column == amountColumn && slices.Equal(s.Values, values) && s.Cost > 0
}

// counters has the amounts at which a request's range begins or ends, and how the counter changes there.
type counters map[int]client.Rho

// largest returns the largest counter of the amounts from least to most.
func (c counters) largest(least, most int) (largest client.Rho) {
	for edge := range c {
		var counter client.Rho
		for amount, change := range c {
			if amount <= min(max(edge, least), most) {
				counter += change
			}
		}
		largest = max(largest, counter)
	}
	return largest
}

// daySpend is one day's base, and its counters by the version of the load that their rows came from.
type daySpend struct {
	base        client.Rho
	generations map[uint64]counters
}

func (s daySpend) total() client.Rho {
	total := s.base
	for _, generation := range s.generations {
		total += generation.largest(0, record.MaxAmount)
	}
	return total
}

// charge adds a job's answer to its days.
func (d *dataset) charge(byDay map[client.Day]daySpend, j *job) {
	for a, day := j.answer, j.answer.days.First; day <= a.days.Last && a.charged > 0; day++ {
		spend := byDay[day]
		if spend.base += a.charged - a.slice.Cost; spend.generations == nil {
			spend.generations = map[uint64]counters{}
		}
		load := d.loadAsOf(day, a.dataVersion)
		if spend.generations[load] == nil {
			spend.generations[load] = counters{}
		}
		spend.generations[load][j.request.LeastAmount] += a.slice.Cost
		spend.generations[load][j.request.MostAmount()+1] -= a.slice.Cost
		byDay[day] = spend
	}
}

// loadAsOf returns the version of the load whose rows a day had in some version of the data. Every load replaces its days.
func (d *dataset) loadAsOf(day client.Day, version uint64) uint64 {
	for i := range slices.Backward(d.loads) {
		if load := &d.loads[i]; load.Version <= version && load.Days.Contains(day) {
			return load.Version
		}
	}
	return 0
}

// mostRise returns the most that a job with no receipt would add to a day's spend, under any load that it can
// have met. onBase is the part of its cost that no slice would take.
func (d *dataset) mostRise(spend daySpend, day client.Day, j *job, onBase client.Rho) client.Rho {
	rise := onBase
	for _, load := range slices.Backward(d.loads) {
		if !load.Days.Contains(day) || load.Start > j.final.end {
			continue
		}
		generation := spend.generations[load.Version]
		slack := generation.largest(0, record.MaxAmount) - generation.largest(j.request.LeastAmount, j.request.MostAmount())
		if rise = max(rise, j.request.Cost-slack); load.Ready && load.End < j.sent {
			break
		}
	}
	return rise
}

// mostOnBase returns the largest part for time that any sliced job has paid.
func (d *dataset) mostOnBase() (most client.Rho) {
	for _, j := range d.jobs {
		if a := j.answer; a != nil && a.slice.Cost > 0 {
			most = max(most, a.charged-a.slice.Cost)
		}
	}
	return most
}
