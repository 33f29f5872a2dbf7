package catalog

import (
	"slices"

	"ration/internal/day"
)

// A dataset can give its days as they were after any recent load. A load of all days, such as an erasure, shares no page
// with the one before it. So once no pin can name a load, its pages are dropped, and made again if somebody asks for them.

// keptEvery is how many loads there are to one whose pages stay all the same. It bounds the work of making the others'.
const keptEvery = 32

// daysAfterLoad has the days just after a load, and what it takes to make those from the days before it.
type daysAfterLoad struct {
	pages[dayPage]
	isDropped bool // never for the first of Dataset.Loads

	load       *Load // without its parcels
	number     int   // of loads before it, counting the forgotten ones
	feed       int
	isMeasured bool
}

// from makes the pages.
func (a *daysAfterLoad) from(before pages[dayPage]) pages[dayPage] {
	createsNoDay := a.load.CreatesNoDay()
	rewrite := func(old *dayPage, within day.Range) *dayPage {
		page := new(dayPage)
		if old != nil {
			*page = *old
		} else if createsNoDay {
			return nil
		}
		page.version = a.load.Version
		for of := within.First; of <= within.Last; of++ {
			loaded := &page.days[placeInPage(of)]
			if createsNoDay {
				if loaded.last != nil {
					loaded.last = a.load
				}
				continue
			}
			if loaded.first == nil {
				page.loaded++
			}
			loaded.add(of, a.load, a.feed, a.isMeasured)
		}
		return page
	}
	alike := map[[2]int]func(*dayPage, day.Range) *dayPage{} // only pages that the same feeds owe can be shared
	return before.rewritten(a.load.Changed(), func(old *dayPage, within day.Range) *dayPage {
		owed := [2]int{a.load.owedUpTo(within.First), a.load.owedUpTo(within.Last)}
		if alike[owed] == nil {
			alike[owed] = sharingPages(rewrite)
		}
		return alike[owed](old, within)
	})
}

// daysAt returns the days as they were just after Loads[index].
func (d *Dataset) daysAt(index int) pages[dayPage] {
	after := &d.daysAfter[index]
	if after.isDropped {
		return after.from(d.daysAt(index - 1))
	}
	return after.pages
}

// dropDays is for a version before which no pin needs the data. A pin can then name an earlier load only if that was
// still the last of some day. It waits until there are many more loads to look at, as it copies their list.
func (d *Dataset) dropDays(before uint64) {
	last := d.loadsUpTo(before) - 1
	if last < 1 || d.daysAfter[last].number < d.droppedUpTo+keptEvery {
		return
	}
	oldest := d.AsOf(before)
	d.daysAfter, d.droppedUpTo = slices.Clone(d.daysAfter), d.daysAfter[last].number
	for i := 1; i < last; i++ {
		after := &d.daysAfter[i]
		if !after.isDropped && after.number%keptEvery != 0 && oldest.lastLoadAt(after.load.Version, after.load.Changed()) == nil {
			after.pages, after.isDropped = pages[dayPage]{}, true
		}
	}
}
