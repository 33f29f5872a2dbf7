package upload

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// A row with no key is known only by its patient, its day and its values. An update can change how a file gives the first two,
// and a stored row that is sent again would then count twice. With a key, checkReach can tell.

// earlierReadings lists the other ways in which the table's stored rows may have got their days.
func (t ticket) earlierReadings(dataset *catalog.Dataset) (readings []schema.DayReading) {
	table := t.table(dataset)
	if table.HasKey() {
		return nil
	}
	for _, then := range dataset.RevisionsUpTo(t.Begun) {
		if int(t.Table) >= len(then.Tables) {
			break
		}
		if reading := then.Tables[t.Table].DayReading(); reading != table.DayReading() && !slices.Contains(readings, reading) {
			readings = append(readings, reading)
		}
	}
	if t.Table == 0 && dataset.HasUnmeasuredRows(dataset.UnretiredDays()) {
		reading := table.DayReading()
		reading.OldZoneRules = true
		readings = append(readings, reading)
	}
	return readings
}

// hasSoundFormerDays bounds the work of checkFormerDays.
func (c *candidate) hasSoundFormerDays(dataset *catalog.Dataset) bool {
	for _, former := range c.request.FormerDays {
		for i, days := range former.Days {
			if days.From > days.To || i > 0 && days.From <= former.Days[i-1].To {
				return false
			}
		}
	}
	return len(c.request.FormerDays) <= len(dataset.RevisionsUpTo(c.Begun))
}

// possibleSenders returns the sources under which the load's rows may have been sent before.
func (t *trial) possibleSenders() []uint32 {
	sources := []uint32{t.load.Source}
	if t.load.Source == 0 {
		for source := range uint32(len(t.dataset.Sources)) {
			sources = append(sources, source+1)
		}
	} else if seesCounts(t.user) || t.mayOwnUnnamed() {
		sources = append(sources, 0)
	}
	return sources
}

// checkFormerDays refuses a row that an earlier reading puts on another day, if that day got rows by that reading, and keeps them.
func (t *trial) checkFormerDays() error {
	for _, former := range t.request.FormerDays {
		for _, source := range t.possibleSenders() {
			for _, days := range former.Days {
				for of, stored := range t.dataset.FeedDays(t.load.Table, source, days.Days().Intersect(t.dataset.UnretiredDays())) {
					if t.mayKeepRows(source, of, stored) && t.wasReadBy(former.Reading, of, stored) {
						return stopAtFormerDay(former.Reading, of)
					}
				}
			}
		}
	}
	return nil
}

// mayKeepRows reports whether a source may have rows on a day that stay after the load. For a token it goes by no stored row.
func (t *trial) mayKeepRows(source uint32, of day.Day, stored catalog.FeedDay) bool {
	if t.Days.Contains(of) && (t.Kind == bucket.ReplaceAll || t.Kind == bucket.Replace && source == t.load.Source) {
		return false
	}
	return !seesCounts(t.user) || stored.Total.Stored() > 0 || t.dataset.HasUnmeasuredRows(day.Range{First: of, Last: of})
}

func (t *trial) wasReadBy(reading schema.DayReading, of day.Day, stored catalog.FeedDay) bool {
	if reading.OldZoneRules {
		return t.dataset.HasUnmeasuredRows(day.Range{First: of, Last: of})
	}
	return slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), func(then *schema.Schema) bool { return then.DayReading() == reading })
}

func stopAtFormerDay(reading schema.DayReading, of day.Day) error {
	when := "before an update changed how days are read"
	if reading.OldZoneRules {
		when = "by an earlier release, under the time zone's former rules"
	}
	return stop(apitypes.CodeUnsureRepeats, "some of the file's rows may have been stored on %s %s, and would count twice; "+
		"load the days from then again, whole and without --append, or give --repeats keep if these rows were never sent", of, when)
}

// mayRepeatElsewhere finds one of an append's own days whose stored rows it may bring again under another day or patient. It needs no old header in the file.
func (t *trial) mayRepeatElsewhere() (_ day.Day, found bool) {
	table := t.table(t.dataset)
	if !t.addsRows || table.HasKey() {
		return 0, false
	}
	// Each append of spans covers all years, so a start that was only renamed would stop them all.
	hasMoved := func(then *schema.Schema) bool { return then.Day != table.Day || then.Unit.Source != table.Unit.Source }
	sources := []uint32{t.load.Source}
	if seesCounts(t.user) { // whose feed may have had no name before
		sources = append(sources, 0)
	}
	for _, source := range sources {
		for of, stored := range t.dataset.FeedDays(t.load.Table, source, t.Days) {
			if t.tallies[of-t.Days.First].Repeated < stored.Total.Stored() && slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), hasMoved) {
				return of, true
			}
		}
	}
	return 0, false
}

// mayHaveOldKeys is the tallies' MayHaveOldKeys, for the days that have not been replaced since the update. A row that a deletion misses may be on any of them.
func (t *trial) mayHaveOldKeys() bool {
	table := t.table(t.dataset)
	isOld := func(then *schema.Schema) bool {
		key := table.Index(table.Key)
		return !then.Columns[key].IsReadAs(&table.Columns[key])
	}
	misses := t.unfound > 0 && table.Key != ""
	if !misses && !slices.ContainsFunc(t.days, func(tally dayTally) bool { return tally.mayHaveOldKeys }) {
		return false
	}
	for _, source := range t.possibleSenders() {
		for of, stored := range t.dataset.FeedDays(t.load.Table, source, t.Days) {
			if (misses || t.days[of-t.Days.First].mayHaveOldKeys) && slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), isOld) {
				return true
			}
		}
	}
	return false
}
