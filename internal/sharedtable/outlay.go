package sharedtable

import (
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/free"
	"ration/internal/schema"
)

// Nobody asked for a chosen shared table, and its budget never comes back. So it is bought only for days of the ages that
// its requests read, and costs no more than their distinct questions would pay if they came in each of four weeks.

const (
	weeksAhead = 4
	// daysAhead counts the days that are loaded between the first of those weeks and the last.
	daysAhead = (weeksAhead - 1) * DemandDays
	// mostRuns bounds the size of an order.
	mostRuns = 32
)

// A payer names a charge. The requests that share one would pay it once, and reuse its answer or take excerpts of it.
type payer struct {
	fingerprint string
	days        day.Range
}

// findPayers gives each request the payer of an answer that would hold its own.
func findPayers(dataset *schema.Dataset, candidates []*candidate) {
	tableAt := func(position int) *schema.Schema { return dataset.Tables[position] }
	isAsked := map[payer]bool{}
	holders := map[*question][][]byte{}
	for _, c := range candidates {
		for i := range c.requests {
			q := &c.requests[i]
			search, filed := free.Wholes(q.Plan, tableAt)
			q.payer, holders[q] = payer{string(q.Plan.Fingerprint[:]), q.Plan.Days}, search.Fingerprints
			if filed.Fingerprints != nil {
				q.payer.fingerprint = string(filed.Fingerprints[0])
			} else if q.Plan.Searches != nil {
				q.payer.fingerprint = string(q.Plan.Searches[0].Fingerprints[0])
			}
			isAsked[q.payer] = true
		}
	}
	for q, fingerprints := range holders {
		own := q.payer
		for _, fingerprint := range fingerprints {
			if holder := (payer{string(fingerprint), own.days}); holder != own && isAsked[holder] {
				q.payer = holder
			}
		}
	}
	joinPayers(candidates)
}

// joinPayers gives one payer to the requests that took one answer. The job that paid for it need not be among the demand.
func joinPayers(candidates []*candidate) {
	byOriginal := map[string]payer{}
	for _, c := range candidates {
		for i, q := range c.requests {
			if first, isKnown := byOriginal[q.Original]; isKnown {
				c.requests[i].payer = first
			} else if q.Original != "" {
				byOriginal[q.Original] = q.payer
			}
		}
	}
}

// An outlay is what some questions pay for: at most so much on each day of the ages that they read.
type outlay struct {
	questions []question // the nearest first
	most      privacy.Rho
}

// affordable returns the outlay that reaches furthest back at the candidate's cost. If that cost is too high for
// any, it returns the one that allows the highest. It has no questions if too few analysts ask.
func (c *candidate) affordable() (best outlay) {
	reach := c.reach()
	nearestFirst := slices.Clone(c.answered)
	slices.Reverse(nearestFirst)
	var read, passed ageRuns
	var weekly float64
	paid, analysts := map[payer]privacy.Rho{}, map[budget.Analyst]bool{}
	for i, q := range nearestFirst {
		ages := q.ages()
		if read = read.with(ages); len(read) > mostRuns || q.reach() > reach {
			break
		}
		passed = passed.with(day.Range{First: ages.First - daysAhead, Last: ages.Last})
		weekly += float64(max(0, q.Plan.Cost-paid[q.payer])) * float64(ages.Len())
		paid[q.payer], analysts[q.Analyst] = max(paid[q.payer], q.Plan.Cost), true
		most := privacy.Rho(min(float64(privacy.MaxRho), weeksAhead*weekly/float64(passed.count())))
		if len(analysts) >= budget.LeastSharers && most >= min(c.cost, best.most) {
			best = outlay{nearestFirst[:i+1], most}
		}
	}
	return best
}

// ages returns those of an order: the newest so many days, but for some.
func (o outlay) ages() (days uint32, unread []*budget.Ages) {
	var read ageRuns
	for _, q := range o.questions {
		read = read.with(q.ages())
	}
	for _, run := range read {
		if uint32(run.First) > days {
			unread = append(unread, &budget.Ages{First: days, Last: uint32(run.First) - 1})
		}
		days = uint32(run.Last) + 1
	}
	return days, unread
}

// ages returns how many days older than the newest a question's days were.
func (q question) ages() day.Range {
	return day.Range{First: q.Newest - q.Plan.Days.Last, Last: q.Newest - q.Plan.Days.First}
}

// ageRuns are in ascending order, and don't touch.
type ageRuns []day.Range

// with adds a run that ends no earlier than the others.
func (runs ageRuns) with(added day.Range) ageRuns {
	for len(runs) > 0 && runs[len(runs)-1].Last+1 >= added.First {
		added.First, runs = min(added.First, runs[len(runs)-1].First), runs[:len(runs)-1]
	}
	return append(runs, added)
}

func (runs ageRuns) count() (days int) {
	for _, run := range runs {
		days += run.Len()
	}
	return days
}
