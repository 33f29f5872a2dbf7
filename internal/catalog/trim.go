package catalog

import (
	"cmp"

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
