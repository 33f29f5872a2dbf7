package catalog

import (
	"cmp"
	"iter"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/trim"
)

// The catalog keeps what loading trimmed from each day, and holds a load to the bound as it commits it.
// So loads that run at once can't pass the bound together.

// trimmed is what a dataset knows of its losses after one load.
type trimmed struct {
	bound  trim.Bound
	totals []trim.Total // for each of the load's days; secret
}

// unmeasured is the total of a day that was loaded before losses were counted.
var unmeasured = trim.Total{Unmeasured: true}

// totals visits the loaded days in a range, in order.
func (d *Dataset) totals(days day.Range) iter.Seq[trim.LoadedDay] {
	return func(yield func(trim.LoadedDay) bool) {
		first, end := d.overlap(days)
		for i := first; i < end; i++ {
			load, within := &d.spans[i].Load, d.spans[i].Days.Intersect(days)
			for of := within.First; of <= within.Last; of++ {
				total := &unmeasured
				if load.trimmed != nil {
					total = &load.trimmed.totals[of-load.Days.First]
				}
				if !yield(trim.LoadedDay{Day: of, Total: total}) {
					return
				}
			}
		}
	}
}

// LossBound returns the bound that held when any of some days was last loaded, or trim.Unknown if one of them
// was not measured. It follows from which loads there were and what their stewards stated, and not from rows.
//
// isCounted is false if all of the days were loaded before the dataset's first measured load. A node of
// release 0.3.0 may have computed an answer about those, so that answer must say nothing of losses.
func (d *Dataset) LossBound(days day.Range) (bound trim.Bound, isCounted bool) {
	version, _ := d.Version(days)
	last := d.LoadAt(version)
	if last == nil || last.trimmed == nil {
		return trim.Unknown, false
	}
	for total := range d.totals(days) {
		if total.Unmeasured {
			return trim.Unknown, true
		}
	}
	return last.trimmed.bound, true
}

// ExcessLoss returns the loss for which a load would be refused, or nil.
func (d *Dataset) ExcessLoss(load Load, losses apitypes.Losses) *trim.Excess {
	_, excess := d.trimmedAfter(load, losses)
	return excess
}

// trimmedAfter adds a load's tallies to the totals of its days, and checks the years around them.
func (d *Dataset) trimmedAfter(load Load, losses apitypes.Losses) (*trimmed, *trim.Excess) {
	var before trim.Bound
	if count := len(d.Loads); count > 0 && d.Loads[count-1].trimmed != nil {
		before = d.Loads[count-1].trimmed.bound
	}
	isMeasured := len(losses.Tallies) == load.Days.Len()
	if !isMeasured && before == trim.Unknown {
		return nil, nil
	}
	after := &trimmed{bound: cmp.Or(losses.MaxLoss, before, trim.Default), totals: make([]trim.Total, load.Days.Len())}
	if load.Appends {
		for stored := range d.totals(load.Days) {
			after.totals[stored.Day-load.Days.First] = *stored.Total
		}
	}
	changed := load.Days
	if after.bound < before { // a lower bound must hold for every year
		changed = day.Range{First: min(changed.First, d.spans[0].Days.First), Last: max(changed.Last, d.Newest)}
	}
	days := slices.Collect(d.totals(day.Range{First: changed.First - trim.YearDays, Last: load.Days.First - 1}))
	for i := range after.totals {
		if total := &after.totals[i]; isMeasured {
			*total = total.Add(losses.Tallies[i])
		} else {
			total.Unmeasured = true
		}
		days = append(days, trim.LoadedDay{Day: load.Days.First + day.Day(i), Total: &after.totals[i]})
	}
	days = slices.AppendSeq(days, d.totals(day.Range{First: load.Days.Last + 1, Last: changed.Last + trim.YearDays}))
	return after, after.bound.Check(days, changed)
}

func encodeTallies(tallies []trim.Tally) (encoded []*catalogpb.Tally) {
	for _, t := range tallies {
		encoded = append(encoded, &catalogpb.Tally{
			Stored: t.Stored, Repeated: t.Repeated, Dropped: t.Dropped, Clamped: t.Clamped, Sums: t.Sums, Cuts: t.Cuts, RowsHash: t.RowsHash,
		})
	}
	return encoded
}

func decodeLosses(change *catalogpb.CommitLoad) apitypes.Losses {
	losses := apitypes.Losses{MaxLoss: trim.Bound(change.MaxLoss)}
	for _, t := range change.Tallies {
		losses.Tallies = append(losses.Tallies, trim.Tally{
			Stored: t.Stored, Repeated: t.Repeated, Dropped: t.Dropped, Clamped: t.Clamped, Sums: t.Sums, Cuts: t.Cuts, RowsHash: t.RowsHash,
		})
	}
	return losses
}
