package catalog

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"ration/internal/day"
)

// Unless a steward has said otherwise, a named source that loads a table of events for one day is taken to owe the next lateDays.
// An answer may quote only what its pin fixes. That is who has loaded its own days, and who had loaded those before when each day came to exist.

// recentFeeds returns the feeds that have loaded one of the lateDays before a day.
func (d *Dataset) recentFeeds(before day.Day) (recent feedSet) {
	for _, loaded := range d.eachDay(day.Range{First: before - lateDays, Last: before - 1}) {
		if loaded.arrived.hasAll(recent) {
			recent = loaded.arrived
			continue
		}
		for feed := range loaded.arrived.without(recent) {
			recent = recent.with(feed)
		}
	}
	return recent
}

// lapses returns the days of a range that sources owe and have not loaded. It leaves out some feeds.
func (d *Dataset) lapses(days day.Range, stated feedSet) (gaps []Gap) {
	var before *loadedDay
	var beforeDay day.Day
	lastSeen, byFeed := map[int]day.Day{}, map[int]*Gap{} // of the feeds that have stopped
	if len(d.Sources) == 0 {
		return nil
	}
	for of, loaded := range d.eachDay(days) {
		if before != nil {
			for feed := range before.arrived.without(loaded.arrived) {
				lastSeen[feed] = beforeDay
			}
		}
		before, beforeDay = loaded, of
		maps.DeleteFunc(lastSeen, func(feed int, seen day.Day) bool { return loaded.arrived.has(feed) || of-seen > lateDays })
		if loaded.first.Rules == 0 { // an earlier release may have answered about this day
			continue
		}
		if len(lastSeen) == 0 && loaded.arrived.hasAll(loaded.first.recent) {
			continue
		}
		owing := slices.Collect(maps.Keys(lastSeen))
		if of == loaded.first.Days.Last {
			owing = slices.AppendSeq(owing, loaded.first.recent.without(loaded.arrived))
		}
		for _, feed := range slices.Compact(slices.Sorted(slices.Values(owing))) {
			if f := d.feeds[feed]; f.source != 0 && !stated.has(feed) && f.table < len(d.Schema.Tables) && d.Schema.Tables[f.table].HasEvents() {
				if byFeed[feed] == nil {
					byFeed[feed] = new(Gap)
				}
				byFeed[feed].add(&Expectation{Table: f.table, Source: d.Sources[f.source-1], tableName: d.Schema.Tables[f.table].Name}, of)
			}
		}
	}
	for _, feed := range slices.Sorted(maps.Keys(byFeed)) {
		gaps = append(gaps, *byFeed[feed])
	}
	return gaps
}

// without visits, in order, the feeds that another set lacks.
func (s feedSet) without(other feedSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range s {
			for word &^= other.word(index); word != 0; word &= word - 1 {
				if !yield(64*index + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
