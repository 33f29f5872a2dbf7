package catalog

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"ration/internal/day"
)

// Unless a steward has said otherwise, a named source that loads a table for one day is taken to owe the next lateDays.
// An answer may quote only what its pin fixes. That is who has loaded its own days, and who had loaded those before when each table first got each day.

// recentFeeds returns the feeds that have loaded one of the lateDays before a day.
func (d *dayIndex) recentFeeds(before day.Day) (recent feedSet) {
	for _, loaded := range d.eachDay(day.Range{First: before - lateDays, Last: before - 1}) {
		recent = recent.union(loaded.arrived)
	}
	return recent
}

// owedFeeds owe those of a load's new days that come before the next owedFeeds.
type owedFeeds struct {
	from  day.Day
	feeds feedSet
}

// owedOnNewDays returns, in order, what recentFeeds does for each day that a load is about to give its table.
func (d *dayIndex) owedOnNewDays(load *Load) (owed []owedFeeds) {
	var last feedSet
	for of := load.Days.First; of <= load.Days.Last && !load.CreatesNoDay(); of++ {
		if page := d.days.page(pageOf(of)); page != nil && page.days[placeInPage(of)].hasTable(load.Table) {
			continue
		}
		if feeds := d.recentFeeds(of); !slices.Equal(feeds, last) {
			owed, last = append(owed, owedFeeds{of, feeds}), feeds
		}
	}
	return owed
}

// owedOn returns the feeds that owe a day which the load has given its table.
func (l *Load) owedOn(of day.Day) feedSet {
	if count := l.owedUpTo(of); count > 0 {
		return l.owed[count-1].feeds
	}
	return nil
}

// owedUpTo counts the load's owedFeeds that begin by a day.
func (l *Load) owedUpTo(of day.Day) int {
	return sort.Search(len(l.owed), func(i int) bool { return l.owed[i].from > of })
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
		owed := loaded.owed
		if len(lastSeen) == 0 && loaded.arrived.hasAll(owed) {
			continue
		}
		owing := slices.AppendSeq(slices.Collect(maps.Keys(lastSeen)), owed.without(loaded.arrived))
		for _, feed := range slices.Compact(slices.Sorted(slices.Values(owing))) {
			if f := d.feeds[feed]; f.source != 0 && !stated.has(feed) && f.table < len(d.Schema.Tables) {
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

// union shares the memory of a set that has all of the other.
func (s feedSet) union(other feedSet) feedSet {
	if other.hasAll(s) {
		return other
	}
	for feed := range other.without(s) {
		s = s.with(feed)
	}
	return s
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
