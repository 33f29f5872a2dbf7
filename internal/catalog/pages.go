package catalog

import (
	"ration/internal/day"
)

const (
	pageBits = 5
	pageDays = 1 << pageBits
)

// pages has something for each day, in pages of pageDays consecutive days. It is immutable. A change
// copies one page and the list of pages, so successive versions of the catalog share nearly everything.
type pages[Page any] struct {
	first int     // the number of list[0]
	list  []*Page // nil where no day has anything
}

func pageOf(of day.Day) int { return int(of) >> pageBits }

// placeInPage counts from 0, also before 1970.
func placeInPage(of day.Day) int { return int(of) & (pageDays - 1) }

func daysOfPage(number int) day.Range {
	return day.Range{First: day.Day(number << pageBits), Last: day.Day(number<<pageBits + pageDays - 1)}
}

// page returns nil if no day of that page has anything.
func (p pages[Page]) page(number int) *Page {
	if number < p.first || number >= p.first+len(p.list) {
		return nil
	}
	return p.list[number-p.first]
}

// extent returns a range outside which no day has anything.
func (p pages[Page]) extent() day.Range {
	return day.Range{First: daysOfPage(p.first).First, Last: daysOfPage(p.first+len(p.list)).First - 1}
}

// rewritten replaces each page that has one of some days. rewrite gets the old page, or nil, and those of the days that are in it.
func (p pages[Page]) rewritten(days day.Range, rewrite func(old *Page, within day.Range) *Page) pages[Page] {
	if days.Len() == 0 {
		return p
	}
	first, last := pageOf(days.First), pageOf(days.Last)
	if len(p.list) == 0 {
		p.first = first
	}
	before, after := max(0, p.first-first), max(0, last+1-p.first-len(p.list))
	next := pages[Page]{first: p.first - before, list: make([]*Page, before+len(p.list)+after)}
	copy(next.list[before:], p.list)
	for number := first; number <= last; number++ {
		next.list[number-next.first] = rewrite(p.page(number), daysOfPage(number).Intersect(days))
	}
	return next
}

// sharingPages wraps a rewrite that treats all days alike. Whole pages that were one before are one afterwards,
// so each part of a long history takes a few new pages, and not one for every month.
func sharingPages[Page any](rewrite func(*Page, day.Range) *Page) func(*Page, day.Range) *Page {
	whole := map[*Page]*Page{}
	return func(old *Page, within day.Range) *Page {
		if within.Len() < pageDays {
			return rewrite(old, within)
		}
		if whole[old] == nil {
			whole[old] = rewrite(old, within)
		}
		return whole[old]
	}
}
