package scheduler

import (
	"sort"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

// Offer returns two claims near this one that would run now: the largest cost
// on the same days, up to the claim's own, and the nearest days at the same
// cost. The cost is zero, or the days are empty, if there is none. The book
// must hold the analyst's spend, and only those of its days that the job can read are offered.
//
// The nearest days are the most that can be kept of the claim's, extended to
// the claim's length where there is room. If none can be kept, they are the
// closest range of that length. A wide claim is offered none, since nearby days have the same neighbours.
func Offer(book *budget.Book, claim budget.Claim, canRead func(day.Day) bool) (cost privacy.Rho, days day.Range) {
	if claim.IsWide() {
		return largestCost(book, claim), day.Range{First: 1}
	}
	return largestCost(book, claim), nearestDays(book, claim, canRead)
}

func largestCost(book *budget.Book, claim budget.Claim) privacy.Rho {
	return privacy.Rho(sort.Search(int(min(claim.Cost, book.Cap())), func(below int) bool {
		return !book.Fits(claim.Cheaper(privacy.Rho(below + 1)))
	}))
}

func nearestDays(book *budget.Book, claim budget.Claim, canRead func(day.Day) bool) day.Range {
	asked, span := claim.Days, book.Span()
	best, bestCloseness := day.Range{First: 1}, 0
	for first := span.First; first <= span.Last; first++ {
		open := day.Range{First: first, Last: first - 1}
		for claim.Days = (day.Range{First: first, Last: first}); book.Fits(claim) && canRead(first); claim.Days = (day.Range{First: first, Last: first}) {
			open.Last = first
			first++
		}
		length := day.Day(min(open.Len(), asked.Len()))
		start := max(open.First, min(asked.First, open.Last-length+1))
		window := day.Range{First: start, Last: start + length - 1}
		// The days in common, or below zero the gap between the two.
		closeness := int(min(window.Last, asked.Last)-max(window.First, asked.First)) + 1
		claim.Days = window // days that fit singly need not fit together, as an appetite grows with its days
		if length == 0 || closeness <= 0 && window.Len() < asked.Len() || !book.Fits(claim) {
			continue
		}
		if best.Len() == 0 || closeness >= bestCloseness {
			best, bestCloseness = window, closeness
		}
	}
	return best
}
