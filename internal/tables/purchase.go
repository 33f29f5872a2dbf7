// Package tables decides which shared tables to buy, and which purchases answer a job. It is
// pure, so the cluster and the simulator run the same code. All that it reads is public:
// requests, prices and the sizes of noise.
package tables

import (
	"math"
	"slices"
	"sort"
	"sync"

	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
	"ration/internal/query"
)

// topUpParts keeps a day from paying again, for time too, to gain under a fifth of an order.
const topUpParts = 5

// Purchase is one job that bought a table for one day.
type Purchase struct {
	// Table is as the present schema has it. Purchases of one table share the pointer.
	Table    *query.Table
	Cost     privacy.Rho
	Variance float64 // of each count's noise, with that of its increments
}

// Lack is what one day has yet to spend on a table.
type Lack struct {
	Table string
	Cost  privacy.Rho
}

// Lacks returns what to buy for a block that is age days older than the newest. held has its
// purchases that are of its present rows.
//
// Declared tables come first. If the chosen ones do not all fit, each gets the same part of its order,
// since a job needs its table on every one of its days.
func Lacks(settings *budget.Settings, block budget.Block, age int, settling Settling, held []Purchase) (lacks []Lack) {
	spent := map[string]privacy.Rho{}
	for _, purchase := range held {
		spent[purchase.Table.Name] += purchase.Cost
	}
	buy := func(order *budget.TableOrder, cost privacy.Rho) {
		lacks, block.Tables, block.Spent = append(lacks, Lack{order.Table, cost}), block.Tables+cost, block.Spent+cost
		spent[order.Table] += cost
	}
	orders := settings.TableOrders()
	declared := len(settings.GetTables().GetDeclared())
	for _, order := range orders[:declared] {
		whole := privacy.Rho(order.Cost)
		if cost := min(whole-spent[order.Table], settings.TableRoom(block, settings.TableLimit(block.Cap))); cost > whole/topUpParts && order.Covers(age) {
			buy(order, cost)
		}
	}
	chosen := slices.DeleteFunc(slices.Clone(orders[declared:]), func(order *budget.TableOrder) bool { return !order.Covers(age) })
	lack := func(order *budget.TableOrder, part float64) privacy.Rho {
		return max(0, privacy.Rho(part*float64(order.Cost))-spent[order.Table])
	}
	const steps = 1000
	room, due := settings.TableRoom(block, settings.ChosenLimit(block.Cap)), settling.part(age)
	part := due / steps * float64(sort.Search(steps, func(step int) bool {
		var total privacy.Rho
		for _, order := range chosen {
			total += lack(order, due/steps*float64(step+1))
		}
		return total > room
	}))
	for _, order := range chosen {
		if cost := lack(order, part); float64(cost) > due*float64(order.Cost)/topUpParts {
			buy(order, cost)
		}
	}
	return lacks
}

// Blend returns the best answer that purchases give a question, or nil if some day has none
// that fits it. The Index of each source is its place in what heldOn returned for its day.
func Blend(question *query.Question, days day.Range, heldOn func(day.Day) []Purchase) *query.Blend {
	type bearing struct {
		unread int
		fit    func() *query.Fit
	}
	bearings := map[*query.Table]bearing{}
	var sources, later []query.Source
	for offset := range days.Len() {
		// Fitting a table takes a step for each cell that is added up. So one with many is fitted
		// last, and only if it could have some weight beside the best of the others.
		held, least := heldOn(days.First+day.Day(offset)), math.Inf(1)
		add := func(source query.Source, b bearing) {
			source.Fit = b.fit()
			if source.Fit != nil {
				sources = append(sources, source)
			}
			if source.Fit.Alone() {
				least = min(least, source.Variance*float64(b.unread))
			}
		}
		later = later[:0]
		for index, purchase := range held {
			b, known := bearings[purchase.Table]
			if !known {
				b = bearing{question.UnreadCells(purchase.Table), sync.OnceValue(func() *query.Fit { return question.Fit(purchase.Table) })}
				bearings[purchase.Table] = b
			}
			source := query.Source{Day: offset, Variance: purchase.Variance, Index: index}
			if b.unread <= query.MostUnreadCells {
				add(source, b)
			} else {
				later = append(later, source)
			}
		}
		for _, source := range later {
			if b := bearings[held[source.Index].Table]; query.LeastWeight*source.Variance*float64(b.unread) < least {
				add(source, b)
			}
		}
		if math.IsInf(least, 1) {
			return nil
		}
	}
	return question.Blend(sources)
}
