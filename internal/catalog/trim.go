package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/trim"
)

// The catalog keeps what loading has trimmed from each feed's days, so that a node can hold a load to the bound on losses.

// NewestLossBound returns the bound in force, or trim.Unknown before the first load that counted its losses.
func (d *Dataset) NewestLossBound() trim.Bound {
	if len(d.Loads) == 0 {
		return trim.Unknown
	}
	return d.Loads[len(d.Loads)-1].bound
}

// totalsAfter returns what a load's feed would have on each of the load's days. It takes one tally for each day, or none.
func (d *dayIndex) totalsAfter(load Load, tallies []trim.Tally) []trim.Total {
	totals := make([]trim.Total, load.Days.Len())
	if !load.replaces() {
		for of, stored := range d.FeedDays(load.Table, load.Source, load.Days) {
			totals[of-load.Days.First] = stored.Total
		}
	}
	for i := range min(len(tallies), len(totals)) {
		totals[i] = totals[i].Add(tallies[i])
	}
	return totals
}

// ExcessLoss returns the worst loss beyond the bound that a load would leave in a year of its feed, or nil.
// A stated bound other than 0 replaces the dataset's. If it is lower, every year of every feed must meet it.
func (d *Dataset) ExcessLoss(load Load, tallies []trim.Tally, stated trim.Bound) *trim.Excess {
	bound, after := cmp.Or(stated, d.NewestLossBound(), trim.Default), *d
	after.recordFeedDays(load, 0, tallies)
	excess := after.checkYears(load.Table, load.Source, load.Days, bound)
	if bound < d.NewestLossBound() {
		for _, f := range after.feeds {
			excess = cmp.Or(excess, after.checkYears(f.table, f.source, f.days.extent(), bound))
		}
	}
	return excess
}

// ExcessOfMerge is ExcessLoss for the rows that a merge would drop. It also returns the position of that loss's table.
func ExcessOfMerge(d *Dataset, drops []bucket.MergeDrop, bound trim.Bound) (_ *trim.Excess, table int) {
	after := d.dayIndex
	after.recordDrops(drops)
	for i, f := range after.feeds {
		if f == d.feeds[i] {
			continue
		}
		changed := day.Range{First: math.MaxInt32, Last: math.MinInt32}
		for _, drop := range drops {
			if f.feedName == (feedName{drop.Table, drop.Source}) {
				changed = day.Range{First: min(changed.First, drop.Day), Last: max(changed.Last, drop.Day)}
			}
		}
		if excess := after.checkYears(f.table, f.source, changed, bound); excess != nil {
			return excess, f.table
		}
	}
	return nil, 0
}

// recordDrops counts the rows that a merge has dropped among the losses of the feeds that had sent them.
func (d *dayIndex) recordDrops(drops []bucket.MergeDrop) {
	byFeed := map[feedName]map[day.Day]int64{}
	for _, drop := range drops {
		name := feedName{drop.Table, drop.Source}
		if byFeed[name] == nil {
			byFeed[name] = map[day.Day]int64{}
		}
		byFeed[name][drop.Day] += drop.Rows
	}
	d.feeds = slices.Clone(d.feeds)
	for i, f := range d.feeds {
		if dropped := byFeed[f.feedName]; dropped != nil {
			d.feeds[i] = f.without(dropped)
		}
	}
}

func (f feed) without(dropped map[day.Day]int64) *feed {
	days := slices.Sorted(maps.Keys(dropped))
	f.days = f.days.rewritten(f.days.extent().Intersect(day.Range{First: days[0], Last: days[len(days)-1]}), func(old *[]byte, within day.Range) *[]byte {
		encodings, page := splitFeedPage(old), old
		for of := within.First; of <= within.Last; of++ {
			if encoding := &encodings[placeInPage(of)]; dropped[of] > 0 && len(*encoding) > 0 {
				stored := decodeFeedDay(*encoding)
				stored.Total = stored.Total.Drop(dropped[of])
				*encoding = stored.appendTo(nil)
				page = joinFeedPage(&encodings)
			}
		}
		return page
	})
	return &f
}

// checkYears holds a feed to a bound in every year that has one of some days.
func (d *dayIndex) checkYears(table int, source uint32, changed day.Range, bound trim.Bound) *trim.Excess {
	var days []trim.LoadedDay
	for of, stored := range d.FeedDays(table, source, day.Range{First: changed.First - trim.YearDays, Last: changed.Last + trim.YearDays}) {
		days = append(days, trim.LoadedDay{Day: of, Total: &stored.Total})
	}
	return bound.Check(days, changed)
}

func encodeTallies(tallies []trim.Tally) (encoded []*catalogpb.Tally) {
	for _, t := range tallies {
		encoded = append(encoded, &catalogpb.Tally{
			Stored: t.Stored, Repeated: t.Repeated, Dropped: t.Dropped, Clamped: t.Clamped, Displaced: t.Displaced, Sums: t.Sums, Cuts: t.Cuts, RowsHash: t.RowsHash, Drops: t.Drops,
		})
	}
	return encoded
}

func decodeTallies(encoded []*catalogpb.Tally) (tallies []trim.Tally) {
	for _, t := range encoded {
		tallies = append(tallies, trim.Tally{
			Stored: t.Stored, Repeated: t.Repeated, Dropped: t.Dropped, Clamped: t.Clamped, Displaced: t.Displaced, Sums: t.Sums, Cuts: t.Cuts, RowsHash: t.RowsHash, Drops: t.Drops,
		})
	}
	return tallies
}
