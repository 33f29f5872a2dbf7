package sharedtable

import (
	"sort"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/free"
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

// IsFilled reports whether a day with these purchases would buy no more for an order, whatever its budget.
func IsFilled(order *budget.Order, purchases []free.Purchase) bool {
	lacking := privacy.Rho(order.Cost)
	for _, purchase := range purchases {
		if purchase.Shared.Name == order.Name {
			lacking -= purchase.Cost
		}
	}
	return lacking <= privacy.Rho(order.Cost)/topUpParts
}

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
	Purchases []free.Purchase
	// Declared is the part of Shared that went on the shared tables that are now declared.
	Declared privacy.Rho
}

// Lacks returns what to buy for a day, of some orders. If they do not all fit, each gets
// the same part of its cost, since a job needs its shared table on every one of its days.
func (d Day) Lacks(settings *budget.Settings, orders []*budget.Order) (lacks []Lack) {
	spent, inUse := map[string]privacy.Rho{}, privacy.Rho(0)
	for _, purchase := range d.Purchases {
		spent[purchase.Shared.Name] += purchase.Cost
		inUse += purchase.Cost
	}
	limit := settings.SharedLimit(d.Common())
	forAnalysts := (d.Common() - limit) / 2 // stays unspent, even if they have had the other half
	room := spendable(min(limit-d.WrittenOff-d.Shared, d.Cap-d.Reserved-forAnalysts-d.Spent-d.Held) + inUse)

	for _, want := range d.fit(d.wants(settings, orders, spent), spent, room, inUse) {
		if cost := want.Cost - spent[want.Name]; cost > want.Cost/topUpParts {
			lacks = append(lacks, Lack{want.Name, cost})
		}
	}
	return lacks
}

// want is what a day is to have spent on a shared table, for its present rows.
type want Lack

// wants returns the day's orders. It lowers the chosen ones until their analysts justify them beside all that demand has had the day spend.
func (d Day) wants(settings *budget.Settings, orders []*budget.Order, spent map[string]privacy.Rho) (wants []want) {
	var chosen []*budget.Order
	var inUse privacy.Rho
	for _, order := range orders {
		switch {
		case !order.Covers(d.Day, d.Day+day.Day(d.Age)):
		case IsDeclared(settings, order.Name):
			wants = append(wants, want{order.Name, privacy.Rho(order.Cost)})
		default:
			chosen, inUse = append(chosen, order), inUse+spent[order.Name]
		}
	}
	declared, earlier := len(wants), d.Shared-d.Declared-inUse
	for _, order := range chosen {
		cost := privacy.Rho(order.Cost)
		if order.Backing > 0 {
			cost = max(0, min(cost, privacy.Rho(order.Backing)-earlier))
		}
		wants = append(wants, want{order.Name, cost})
	}
	if warranted := settings.GetSharing().Warranted(d.Age); warranted < settings.SharedLimit(d.Cap) {
		return append(wants[:declared], d.fit(wants[declared:], spent, max(0, warranted-earlier), inUse)...)
	}
	return wants
}

// fit returns the same part of each want, such that the day has no more than room in use once it has bought them.
func (d Day) fit(wants []want, spent map[string]privacy.Rho, room, inUse privacy.Rho) (fitted []want) {
	due := 1.0 // of each want
	if loadsToCome := d.Settling - d.Age; loadsToCome > 0 {
		var ordered float64
		for _, w := range wants {
			ordered += float64(w.Cost)
		}
		due = min(1, float64(room)/float64(loadsToCome+lastingParts)/max(1, ordered))
	}
	const steps = 1 << 16
	part := due / steps * float64(sort.Search(steps, func(step int) bool {
		var total privacy.Rho
		for _, w := range wants {
			total += max(0, privacy.Rho(due/steps*float64(step+1)*float64(w.Cost))-spent[w.Name])
		}
		return total > room-inUse
	}))
	for _, w := range wants {
		fitted = append(fitted, want{w.Name, max(0, privacy.Rho(part*float64(w.Cost)))})
	}
	return fitted
}
