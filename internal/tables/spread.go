package tables

import "math"

const (
	spreadSteps = 200
	// lastSharpness is as good as 16 as a start for the search.
	lastSharpness = 4
	// In one step an amount is multiplied by no less or more than these.
	leastFactor, mostFactor = 0.05, 4
)

// spread divides the budget among all the candidates, as a start for the search by price.
//
// That search moves one table at a time, and counts a job only once it is answered, so it stops
// short where tables help each other. Here a job with progress p counts p^k / (1 + p^k). With
// k = 1 that has one peak, and as k rises it comes to count the answered jobs. Each step moves
// budget to the tables where the sum rises fastest.
func (c *choice) spread() {
	amounts := make([]float64, len(c.candidates))
	for i := range amounts {
		amounts[i] = 1
	}
	for step := range spreadSteps {
		c.divide(amounts)
		k := math.Pow(lastSharpness, float64(step)/(spreadSteps-1))
		for _, a := range c.asks {
			p := max(a.progress.Combined(), 1e-9)
			power := math.Pow(p/(1+1/k), k) // the middle of the curve is a little past what just suffices
			a.slope = k * power / (1 + power) / (1 + power) / p
		}
		mean := 0.0
		for i, table := range c.candidates {
			amounts[i] = table.slope()
			mean += amounts[i] * (table.spent - table.declared) / c.budget
		}
		if !(mean > 0) {
			return
		}
		for i, table := range c.candidates {
			amounts[i] = (table.spent - table.declared) * math.Pow(min(mostFactor, max(leastFactor, amounts[i]/mean)), 1/k)
		}
	}
	c.divide(amounts)
}

// divide spends the budget in proportion to some amounts.
func (c *choice) divide(amounts []float64) {
	total := 0.0
	for _, amount := range amounts {
		total += amount
	}
	for i, table := range c.candidates {
		table.spend(table.declared + c.budget*amounts[i]/total)
	}
}

// slope returns how fast the sum over its asks rises with the table's amount.
func (c *candidate) slope() (slope float64) {
	if c.forNoise(c.spent) == 0 {
		return 0
	}
	for _, g := range c.gains {
		rise := g.perRho.Own
		if has := g.progress; has.Rest > 0 && has.Total > 0 {
			part := has.Total / (has.Rest + has.Total)
			rise += part*part*g.perRho.Rest + (1-part)*(1-part)*g.perRho.Total
		}
		slope += g.slope * rise
	}
	return slope * c.forNoise(c.spent) / c.spent
}
