// Package sharedtable decides which shared tables to buy, and when. It is pure, so the cluster and
// the simulator run the same code. It reads requests, prices and the times of loads, and never a row or an answer.
package sharedtable

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/schema"
)

// journal/buying-shared-tables.md says what each of these is worth.
const (
	// Demand is each analyst's newest JobsPerAnalyst jobs of the last DemandDays. So a flood counts for no more than steady use.
	DemandDays     = 7
	JobsPerAnalyst = 16
	// Shared tables take capPerJobs times as much of the cap as they answer of the jobs.
	capPerJobs = 1.25
	// A request counts for a popular shared table of the same columns, if that has at most mostFiner times the cells that it needs.
	mostFiner = 2
	// A shared table is bought for as many days back as this part of the jobs that it answers reach.
	reachCovered = 0.99
	// An analyst's stake is mostShares equal shares, or their limit if that is less. It bounds what their requests can
	// have any day spend. They justify only one of stakeParts of it, so that those who reach furthest back need not be all.
	mostShares, stakeParts = 16, 2
	// mostCandidates and rounds bound the time of a choice.
	mostCandidates, rounds = 256, 4
)

// Request is a recent job that allowed reuse, whatever became of it.
type Request struct {
	Analyst budget.Analyst
	Plan    *query.Plan
	// Newest was the dataset's newest day when it came.
	Newest day.Day
	// Original names the paid answer that it repeated or excerpted, if any.
	Original string
	// IsErased reports whether an erasure has ended one of its days' purchases of a shared table. It may be nil.
	IsErased func(name string, of day.Day) bool
}

// question is a request that some shared table could answer.
type question struct {
	Request
	*free.Question
	cells int     // of the smallest that could
	stake float64 // its part of its analyst's, once it is answered
	payer payer
}

// declaration is a steward's order, with what it buys on each day that it covers.
type declaration struct {
	*budget.Order
	purchases []free.Purchase
}

// isFree reports whether a question would be, if all of its days had some purchases beside those that are declared for them.
func (q question) isFree(declared []declaration, chosen []free.Purchase) bool {
	has := func(d declaration, of day.Day) bool {
		return d.Covers(of, q.Newest) && (q.IsErased == nil || !q.IsErased(d.Name, of))
	}
	held := make([][]free.Purchase, q.Plan.Days.Len())
	for i := range held {
		of := q.Plan.Days.First + day.Day(i)
		if i > 0 && !slices.ContainsFunc(declared, func(d declaration) bool { return has(d, of) != has(d, of-1) }) {
			held[i] = held[i-1]
			continue
		}
		for _, d := range declared {
			if has(d, of) {
				held[i] = append(held[i], d.purchases...)
			}
		}
		held[i] = append(held[i], chosen...)
	}
	blend := q.Blend(held)
	return blend != nil && blend.Suffices()
}

// candidate is a shared table that may be bought, with the requests that count for it.
type candidate struct {
	shared             *free.SharedTable
	requests, answered []question
	cost               privacy.Rho // for each day
	outlay             outlay      // what answered pays for
}

// Choose returns the shared tables that some requests call for, the most wanted first, and what their analysts justify.
// The settings must count the analysts.
//
// It starts with all the budget that they may have, divided by their requests. Each round then
// finds the jobs that they would answer, drops those that answer too few, and lowers the budget to what the jobs justify.
func Choose(dataset *schema.Dataset, settings *budget.Settings, requests []Request) (orders []*budget.Order, warrants []*budget.Warrant) {
	dayCap := dataset.DayCap()
	most := spendable(settings.SharedLimit(dayCap))
	var declared []declaration
	for _, order := range settings.GetSharing().GetDeclared() {
		if shared, err := free.ParseSharedTable(order.Name, dataset); err == nil {
			declared = append(declared, declaration{order, appendPurchase(nil, shared, privacy.Rho(order.Cost))})
			most = max(0, most-privacy.Rho(order.Cost))
		}
	}
	candidates := candidatesFor(dataset, settings, declared, requests)
	findPayers(dataset, candidates)
	total := most
	for range rounds {
		divide(total, candidates)
		findAnswered(candidates, declared)
		divideStakes(candidates, settings, dayCap)
		for _, c := range candidates {
			c.outlay = c.affordable()
		}
		candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.outlay.questions == nil })
		total = min(most, justified(candidates, len(requests), dayCap))
	}
	divide(total, candidates)
	var answered []question
	for _, c := range candidates {
		if c.cost > 0 {
			own := warrantsOf(c.answered, settings, dayCap)
			order := &budget.Order{Name: c.shared.Name, Cost: int64(c.cost), Backing: own[len(own)-1].Cost}
			order.Days, order.Unread = c.outlay.ages()
			orders = append(orders, order)
			answered = append(answered, c.answered...)
		}
	}
	return orders, warrantsOf(answered, settings, dayCap)
}

// warrantsOf returns what the analysts of some questions justify on the days that each reaches. It ends once that is the cap.
func warrantsOf(questions []question, settings *budget.Settings, dayCap privacy.Rho) (warrants []*budget.Warrant) {
	counted, total := map[budget.Analyst]bool{}, privacy.Rho(0)
	for _, q := range slices.SortedFunc(slices.Values(questions), furthestFirst) {
		if counted[q.Analyst] || total == dayCap {
			continue
		}
		counted[q.Analyst] = true
		total = min(dayCap, total+privacy.Rho(min(float64(dayCap), stakeOf(q.Analyst, settings, dayCap)/stakeParts)))
		if len(warrants) == 0 || warrants[len(warrants)-1].Days != q.reach() {
			warrants = append(warrants, &budget.Warrant{Days: q.reach()})
		}
		warrants[len(warrants)-1].Cost = int64(total)
	}
	return warrants
}

// reach counts the days from a question's first to the one that was newest.
func (q question) reach() uint32 { return uint32(q.Newest-q.Plan.Days.First) + 1 }

func furthestFirst(a, b question) int { return cmp.Compare(b.reach(), a.reach()) }

// candidatesFor gives each request to the most popular shared table that suits it. It leaves out those that no purchase could make free, or that need none.
func candidatesFor(dataset *schema.Dataset, settings *budget.Settings, declared []declaration, requests []Request) []*candidate {
	byName := map[string]*candidate{}
	for _, request := range requests {
		asked := free.QuestionOf(request.Plan, dataset)
		if asked == nil || stakeOf(request.Analyst, settings, dataset.DayCap()) == 0 {
			continue
		}
		own := asked.SharedTable()
		if own == nil || slices.ContainsFunc(settings.GetSharing().GetForbidden(), own.Has) || IsDeclared(settings, own.Name) {
			continue
		}
		q := question{Request: request, Question: asked, cells: own.Cells}
		if declared != nil && q.isFree(declared, nil) {
			continue
		}
		if byName[own.Name] == nil {
			byName[own.Name] = &candidate{shared: own, outlay: outlay{most: privacy.MaxRho}}
		}
		byName[own.Name].requests = append(byName[own.Name].requests, q)
	}
	candidates := mostWanted(slices.Collect(maps.Values(byName)), mostCandidates)
	// Bands at 18 and 65 also answer those who ask about children alone.
	for _, coarse := range slices.Backward(candidates) {
		for _, fine := range candidates {
			misfits := func(q question) bool { return fine.shared.Cells > mostFiner*q.cells || !q.Fits(fine.shared) }
			if fine != coarse && fine.shared.HasColumnsOf(coarse.shared) && !slices.ContainsFunc(coarse.requests, misfits) && analystsOf(fine.requests) >= budget.LeastSharers {
				fine.requests, coarse.requests = append(fine.requests, coarse.requests...), nil
				break
			}
		}
	}
	return mostWanted(slices.DeleteFunc(candidates, func(c *candidate) bool { return analystsOf(c.requests) < budget.LeastSharers }), budget.MaxOrders)
}

// IsDeclared reports whether a steward has ordered a shared table.
func IsDeclared(settings *budget.Settings, name string) bool {
	return slices.ContainsFunc(settings.GetSharing().GetDeclared(), func(order *budget.Order) bool { return order.Name == name })
}

func mostWanted(candidates []*candidate, count int) []*candidate {
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(len(b.requests)-len(a.requests), cmp.Compare(a.shared.Name, b.shared.Name))
	})
	return candidates[:min(count, len(candidates))]
}

func analystsOf(questions []question) int {
	analysts := map[budget.Analyst]bool{}
	for _, q := range questions {
		analysts[q.Analyst] = true
	}
	return len(analysts)
}

// divide weighs each candidate by its requests to the power 3/4, since each further part of the budget answers fewer of them.
func divide(total privacy.Rho, candidates []*candidate) {
	var weights []float64
	var sum float64
	for i, c := range candidates {
		requests := float64(len(c.requests))
		weights = append(weights, math.Sqrt(requests*math.Sqrt(requests)))
		sum += weights[i]
	}
	for i, c := range candidates {
		c.cost = min(c.outlay.most, privacy.Rho(float64(total)*weights[i]/sum))
	}
}

// appendPurchase appends nothing if the cost does not cover the scan's time.
func appendPurchase(held []free.Purchase, shared *free.SharedTable, cost privacy.Rho) []free.Purchase {
	plan, err := shared.Prepare(0, cost)
	if err != nil {
		return held
	}
	return append(held, free.Purchase{Shared: shared, Cost: cost, Variance: plan.Noises[0].Variance()})
}

// findAnswered tries each request as if all its days had every candidate.
func findAnswered(candidates []*candidate, declared []declaration) {
	var chosen []free.Purchase
	for _, c := range candidates {
		chosen = appendPurchase(chosen, c.shared, c.cost)
	}
	for _, c := range candidates {
		c.answered = slices.DeleteFunc(slices.Clone(c.requests), func(q question) bool { return !q.isFree(declared, chosen) })
	}
}

func stakeOf(analyst budget.Analyst, settings *budget.Settings, dayCap privacy.Rho) float64 {
	stake := mostShares * float64(dayCap) / float64(max(1, settings.GetAnalysts()))
	if limit, isLimited := settings.Limit(analyst); isLimited {
		return min(stake, float64(limit))
	}
	return stake
}

// divideStakes divides each analyst's stake among their answered requests.
func divideStakes(candidates []*candidate, settings *budget.Settings, dayCap privacy.Rho) {
	jobs := map[budget.Analyst]float64{}
	for _, c := range candidates {
		for _, q := range c.answered {
			jobs[q.Analyst]++
		}
	}
	for _, c := range candidates {
		for i, q := range c.answered {
			c.answered[i].stake = stakeOf(q.Analyst, settings, dayCap) / jobs[q.Analyst]
		}
	}
}

// justified returns what the jobs that are answered are worth, for each day.
func justified(candidates []*candidate, requests int, dayCap privacy.Rho) privacy.Rho {
	var answered, stakes float64
	for _, c := range candidates {
		for _, q := range c.answered {
			answered++
			stakes += q.stake
		}
	}
	return privacy.Rho(min(stakes/stakeParts, min(1, capPerJobs*answered/float64(max(1, requests)))*float64(dayCap)))
}

// reach returns for how many days back a candidate is worth buying. The jobs that reach so far
// are more than a few, are of two analysts at least, and have the stakes to cover its cost.
func (c *candidate) reach() (days uint32) {
	slices.SortStableFunc(c.answered, furthestFirst)
	stakes, isOfSeveral := 0.0, false
	for i, q := range c.answered {
		days, stakes, isOfSeveral = q.reach(), stakes+q.stake, isOfSeveral || q.Analyst != c.answered[0].Analyst
		if isOfSeveral && stakes >= float64(c.cost) && float64(i+1) >= (1-reachCovered)*float64(len(c.answered)) {
			break
		}
	}
	return days
}
