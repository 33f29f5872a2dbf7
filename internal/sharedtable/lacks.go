package sharedtable

import (
	"slices"
	"sort"

	"ration/internal/budget"
	"ration/internal/privacy"
	"ration/internal/query"
)

const (
	// topUpParts keeps a day from paying again, for time too, to gain under a tenth of an order.
	topUpParts = 10
	// A load ends its days' shared tables. So a day keeps one of reserveParts of its limit for buying them again.
	reserveParts = 16
	// A day that expects more loads divides what it has left: one part for each purchase that a load
	// will end, and lastingParts for the one that will last. See journal/late-rows.md.
	lastingParts = 3
)

func spendable(left privacy.Rho) privacy.Rho { return left - left/reserveParts }

// Lack is what one day has yet to spend on a shared table.
type Lack struct {
	Name string
	Cost privacy.Rho
}

// Day is what a buyer knows of one day.
type Day struct {
	budget.Block
	// Age is how many days older than the newest it is. Days younger than Settling may be loaded again.
	Age, Settling int
	// Purchases has those that are of its present rows.
	Purchases []query.Purchase
}

// Lacks returns what to buy for a day, of some orders. If they do not all fit, each gets
// the same part of its cost, since a job needs its shared table on every one of its days.
func (d Day) Lacks(settings *budget.Settings, orders []*budget.Order) (lacks []Lack) {
	spent, inUse := map[string]privacy.Rho{}, privacy.Rho(0)
	for _, purchase := range d.Purchases {
		spent[purchase.Shared.Name] += purchase.Cost
		inUse += purchase.Cost
	}
	limit := settings.SharedLimit(d.Cap)
	forAnalysts := (d.Cap - limit) / 2 // stays unspent, even if they have had the other half
	room := spendable(min(limit-d.WrittenOff-d.Shared, d.Cap-forAnalysts-d.Spent-d.Held) + inUse)

	orders = slices.DeleteFunc(slices.Clone(orders), func(order *budget.Order) bool { return !order.Covers(d.Age) })
	due := 1.0 // of each order
	if loadsToCome := d.Settling - d.Age; loadsToCome > 0 {
		var ordered float64
		for _, order := range orders {
			ordered += float64(order.Cost)
		}
		due = min(1, float64(room)/float64(loadsToCome+lastingParts)/ordered)
	}
	lack := func(order *budget.Order, part float64) privacy.Rho {
		return max(0, privacy.Rho(part*float64(order.Cost))-spent[order.Name])
	}
	const steps = 1 << 16
	part := due / steps * float64(sort.Search(steps, func(step int) bool {
		var total privacy.Rho
		for _, order := range orders {
			total += lack(order, due/steps*float64(step+1))
		}
		return total > room-inUse
	}))
	for _, order := range orders {
		if cost := lack(order, part); cost > (cost+spent[order.Name])/topUpParts {
			lacks = append(lacks, Lack{order.Name, cost})
		}
	}
	return lacks
}
