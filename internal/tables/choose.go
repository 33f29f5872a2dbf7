package tables

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/ledger/budget"
	"ration/internal/privacy"
)

// journal/shared-tables.md says what each of these is worth.
const (
	// leastAnalysts must gain from each part of the budget that is spent.
	leastAnalysts = 5
	// Tables are planned for this part of the budget, and then raised to all of it. So the jobs
	// that a plan just answers are still answered where a day has less, or tomorrow's plan differs.
	planned = 0.9
	// A new choice must answer this many times the jobs of the last, which earlier days have.
	leastGain = 1.03
	// No amount is spent that answers a part of all the jobs under 1/priceRange of its part of the
	// budget. So a few one-off questions that are alike by chance cannot claim a dear table.
	priceRange = 32
	// The search tries this many prices, and goes through the tables this many times at each.
	pricesTried, sweeps = 10, 3
)

// Choose returns the tables that answer the most jobs for what they cost, the dearest first.
//
// Given a price, in jobs for each rho, each table in turn takes the amount that gains most over
// its price while the others keep theirs. Choose looks for the lowest price that fits the budget.
func Choose(demand Demand) (orders []*budget.TableOrder) {
	c := newChoice(demand)
	if c.budget == 0 {
		return nil
	}
	whole := c.budget
	c.budget *= planned
	mean := float64(len(demand.Asks)) / c.budget
	if c.tryPrice(mean/priceRange, c.amounts()) <= c.budget {
		c.raise(1 / planned)
	} else {
		c.raise(whole / c.search(mean/priceRange, mean*priceRange))
		c.preferLast(whole)
	}
	chosen := slices.DeleteFunc(c.candidates, func(table *candidate) bool { return table.spent <= table.declared })
	slices.SortStableFunc(chosen, func(a, b *candidate) int { return cmp.Compare(b.spent, a.spent) })
	for _, table := range chosen[:min(len(chosen), budget.MaxTableOrders)] {
		orders = append(orders, &budget.TableOrder{Table: table.table.Name, Cost: int64(math.Round(table.spent * float64(privacy.One))), Days: table.reach()})
	}
	return orders
}

// search spends as at the lowest price that fits the budget, and returns what that is in all.
func (c *choice) search(low, high float64) float64 {
	c.spread()
	start := c.amounts()
	for range pricesTried {
		if price := math.Sqrt(low * high); c.tryPrice(price, start) > c.budget {
			low = price
		} else {
			high = price
		}
	}
	// Tables that are worth about the same come and go together, though some of them would fit.
	total := c.tryPrice(high, start)
	for _, table := range c.candidates {
		amount := c.bestAmount(table, low, c.budget-total)
		total += amount - table.spent
		table.spend(amount)
	}
	return total
}

// raise multiplies what demand spends on each table.
func (c *choice) raise(factor float64) {
	for _, table := range c.candidates {
		if table.spent > table.declared {
			table.spend(table.declared + factor*(table.spent-table.declared))
		}
	}
}

// preferLast goes back to the last choice if that still fits a budget, and answers nearly as many jobs.
func (c *choice) preferLast(budget float64) {
	const rounding = 1e-9
	fresh, answered, total := c.amounts(), c.answered(), 0.0
	for _, table := range c.candidates {
		table.spend(table.last)
		total += table.last - table.declared
	}
	if total <= budget+rounding && leastGain*c.answered() > answered {
		return
	}
	for i, table := range c.candidates {
		table.spend(fresh[i])
	}
}

func (c *choice) answered() (count float64) {
	for _, a := range c.asks {
		if a.answered() {
			count++
		}
	}
	return count
}

func (c *choice) amounts() (amounts []float64) {
	for _, table := range c.candidates {
		amounts = append(amounts, table.spent)
	}
	return amounts
}

// tryPrice moves every table from a first amount to its best one, and returns what demand then spends.
func (c *choice) tryPrice(price float64, start []float64) (total float64) {
	for i, table := range c.candidates {
		table.spend(start[i])
	}
	for range sweeps {
		total = 0
		for _, table := range c.candidates {
			table.spend(table.declared)
			table.spend(c.bestAmount(table, price, c.budget))
			total += table.spent - table.declared
		}
	}
	return total
}

// finish is an amount at which an ask is answered.
type finish struct {
	*ask
	amount float64
}

// bestAmount goes through the amounts at which more asks are answered, from the least. It moves on to one if the
// asks since the last move are worth the difference, are of enough analysts, and would pay more by themselves.
func (c *choice) bestAmount(table *candidate, price, mostMore float64) float64 {
	const above = 1.01 // the point itself would be missed by a rounding
	finishes := make([]finish, 0, len(table.gains))
	for i := range table.gains {
		g := &table.gains[i]
		if g.answered() {
			continue
		}
		noise := table.forNoise(table.spent) + above*g.needed()
		amount := max(noise+table.timeCost, noise/(1-privacy.TimeShare))
		if amount > table.spent && amount-table.spent <= mostMore {
			finishes = append(finishes, finish{g.ask, amount})
		}
	}
	slices.SortFunc(finishes, func(a, b finish) int { return cmp.Compare(a.amount, b.amount) })
	best, jobs, paid, analysts := table.spent, 0.0, 0.0, map[budget.Analyst]bool{}
	for i, f := range finishes {
		jobs, paid = jobs+1, paid+f.paid
		if len(analysts) < leastAnalysts {
			analysts[f.analyst] = true
		}
		more, tied := f.amount-best, i+1 < len(finishes) && finishes[i+1].amount == f.amount
		if !tied && len(analysts) == leastAnalysts && jobs >= price*more && paid >= more {
			best, jobs, paid = f.amount, 0, 0
			clear(analysts)
		}
	}
	return best
}

// needed returns the further rho of noise at which the ask is answered. It is not finite if none would do.
//
// A table adds to the rest or to the total, and never to both. So Combined = 1, with its
// fraction multiplied out, is a quadratic a·x² + b·x − c = 0.
func (g *gain) needed() float64 {
	has, more := g.progress, g.perRho
	if has.Rest+more.Rest <= 0 || has.Total+more.Total <= 0 {
		return (1 - has.Own) / more.Own
	}
	lacks, both := 1-has.Own, has.Rest+has.Total
	a := more.Own * more.Rest
	b := has.Total*more.Rest + has.Rest*more.Total + more.Own*both - lacks*(more.Rest+more.Total)
	c := lacks*both - has.Rest*has.Total
	return 2 * c / (b + math.Sqrt(b*b+4*a*c))
}
